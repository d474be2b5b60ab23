//go:build linux

package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// The middles of the two roads of testRoads.
const (
	directPosition = "-19.8,34.81"
	detourPosition = "-19.795,34.805"
	detourFlood    = `{"type":"Feature","properties":{"flooded":true},"geometry":{"type":"Point","coordinates":[34.805,-19.795]}}`
)

// planRoute runs route on the published roads, which has no answer if both are closed.
func (u user) planRoute(expectedExitCode int, flags ...string) commandResult {
	u.t.Helper()
	return u.runCeres(expectedExitCode, slices.Concat([]string{"run", "route", "--shared", "roads", "--timeout", "1m"}, flags, []string{"--", routeStart, routeEnd})...)
}

func (u user) addClosure(expectedExitCode int, arguments ...string) string {
	u.t.Helper()
	return decodeJSON[client.Closure](u.t, u.runCeres(expectedExitCode, append([]string{"closures", "add", "--json"}, arguments...)...).stdout).ID
}

func (u user) listClosureIDs() (ids []string) {
	u.t.Helper()
	for _, report := range decodeJSON[client.ClosureList](u.t, u.runCeres(0, "closures", "list", "--json", "--timeout", "2m").stdout).Reports {
		ids = append(ids, report.ID)
	}
	return slices.Sorted(slices.Values(ids))
}

func requireSameIDs(t *testing.T, actual []string, expected ...string) {
	t.Helper()
	requireEqual(t, fmt.Sprint(actual), fmt.Sprint(slices.Sorted(slices.Values(expected))))
}

func TestRoutesAvoidTheClosuresOfAllCrews(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	first, second, driver := users[0], users[1], users[2]
	first.withStdin(testRoads).runCeres(0, "publish", "roads", "-")
	requireContains(t, driver.planRoute(0, "--id", "early").stdout, directPath)

	directID := first.addClosure(0, directPosition, "--note", "bridge <gone>")
	route := driver.planRoute(0)
	version := decodeJSON[client.ClosureList](t, second.runCeres(0, "closures", "list", "--json").stdout).Version
	requireContains(t, route.stdout, detourPath)
	requireContains(t, route.stderr, "reports: 1", version)
	requireContains(t, driver.planRoute(0, "--no-closures").stdout, directPath)
	repeated := driver.planRoute(7, "--id", "early")
	requireEqual(t, repeated.stdout, "")
	requireContains(t, repeated.stderr, "closures, which have changed since", "new ID")
	requireContains(t, driver.planRoute(0, "--id", "early", "--env", client.ClosuresVariable+"=none").stdout, directPath)
	repeatedCode, _ := second.requestHTTP("PUT", "/v1/jobs/early?program=route&shared=roads&arg="+routeStart+"&arg="+routeEnd, "")
	requireEqual(t, repeatedCode, http.StatusConflict)
	driver.planRoute(7, "--id", "early", "--no-closures")
	statusCode, body := second.requestHTTP("POST", "/v1/jobs?program=route&shared=roads&wait=1m&arg="+routeStart+"&arg="+routeEnd, "")
	job := decodeJSON[client.Job](t, body)
	requireEqual(t, statusCode, http.StatusOK)
	requireEqual(t, job.Spec.Environment[client.ClosuresVariable], version)
	requireContains(t, route.stderr, job.ID)

	detourID := second.withStdin(detourFlood).addClosure(0, "-")
	requireSameIDs(t, driver.listClosureIDs(), directID, detourID)
	requireContains(t, driver.runCeres(0, "closures").stdout, directID, detourID, "bridge <gone>")
	requireContains(t, driver.runCeres(0, "closures", "list", "--geojson").stdout, "34.81", "34.805")
	driver.planRoute(3)
	requireContains(t, driver.planRoute(0, "--env", client.ClosuresVariable+"="+version).stdout, detourPath)

	requireContains(t, driver.runCeres(5, "closures", "reopen", directID, "unknown").stderr, "nothing was reopened")
	driver.runCeres(0, "closures", "reopen", directID)
	driver.runCeres(0, "closures", "reopen", directID)
	driver.runCeres(0, "closures", "rebuild")
	requireSameIDs(t, first.listClosureIDs(), detourID)
	requireContains(t, first.planRoute(0).stdout, directPath)
	requireContains(t, first.withStdin(noFlood).runCeres(2, "closures", "add", "-").stderr, "closes nothing")
	for input, message := range map[string]string{"-19,8,34,81": "expected LATITUDE,LONGITUDE", "95,34": "expected LATITUDE,LONGITUDE", "bridge": "neither a position", "-": "no map"} {
		requireContains(t, first.withStdin("\xff\xd8\xff photo").runCeres(2, "closures", "add", input).stderr, message)
	}
}

func TestSecondCrewCannotLoseAPublishedClosure(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	first, second, driver := users[0], users[1], users[2]
	first.withStdin(testRoads).runCeres(0, "publish", "roads", "-")
	first.withStdin(testFlood).runCeres(0, "publish", "floods", "-")
	route := driver.planRoute(0)
	requireContains(t, route.stdout, detourPath)
	requireContains(t, route.stderr, "layer floods, version 1")

	digest := decodeJSON[client.SharedFileList](t, driver.runCeres(0, "shared", "floods", "--json").stdout).Files[0].Digest[len("sha256:"):][:12]
	requireContains(t, second.withStdin(detourFlood).runCeres(7, "publish", "floods", "-").stderr, "ceres closures add", "--replaces "+digest)
	for _, name := range []string{"roads", "floods"} {
		requireContains(t, first.withStdin("\xff\xd8\xff photo").runCeres(2, "publish", name, "-").stderr, "is no map")
	}
	requireContains(t, first.withStdin(testRoads).runCeres(2, "publish", "floods", "-").stderr, "only open roads")
	requireContains(t, first.withStdin(testFlood).runCeres(2, "publish", "roads", "-").stderr, "has no road")
	requireContains(t, first.withStdin(strings.Replace(testFlood, "-19.8]", "-19.81]", 1)).runCeres(2, "publish", "floods", "-").stderr, "from every road")
	requireContains(t, second.runCeres(7, "unpublish", "floods").stderr, "--replaces "+digest)
	requireContains(t, driver.planRoute(0, "--shared", "floods").stdout, detourPath)

	requireContains(t, second.withStdin(detourFlood).runCeres(0, "publish", "floods", "-", "--replaces", digest).stderr, "no longer apply")
	requireContains(t, driver.planRoute(0).stdout, directPath)
	first.withStdin(testFlood).runCeres(7, "publish", "floods", "-")
	first.runCeres(0, "shared", "floods")
	first.withStdin(testFlood).runCeres(0, "publish", "floods", "-")
	first.withStdin(detourFlood).runCeres(0, "publish", "camps", "-", "--role", "data")
	requireContains(t, first.withStdin(detourFlood).runCeres(0, "publish", "camps", "-").stderr, "no route gets it")
	first.withStdin(testRoads).runCeres(0, "publish", "district", "-")
	route = driver.planRoute(0)
	requireContains(t, route.stdout, detourPath)
	requireContains(t, route.stderr, "only they mark: district")

	// Another sender's declaration does not hide a flood.
	second.withStdin(detourFlood).runCeres(0, "publish", "camps", "-", "--replaces", client.NewProgram([]byte(detourFlood)).Digest)
	driver.planRoute(3)
	second.runCeres(0, "unpublish", "camps")
	driver.planRoute(0)
}

func TestQueuedClosurePrecedesAQueuedRoute(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	majority, isolated, isolatedNode := users[0], users[2], cluster.ListNodes()[2]
	majority.withStdin(testRoads).runCeres(0, "publish", "roads", "-")
	isolated.planRoute(0)
	isolateNode(t, cluster, isolatedNode)
	isolated.runCeres(9, "submit", "route", "--shared", "roads", "--queue", "--id", "queued", "--", routeStart, routeEnd)
	requireContains(t, isolated.runCeres(6, "closures", "add", directPosition, "--timeout", "0s").stderr, "--queue")
	id := isolated.addClosure(9, directPosition, "--queue")
	requireContains(t, isolated.runCeres(0, "outbox").stdout, id)
	requireSameIDs(t, majority.listClosureIDs())

	isolatedNode.Kill()
	requireNoError(t, cluster.StartNode(t.Context(), isolatedNode))
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the outbox has drained", func() bool { return isolated.getStatus().QueuedJobs == 0 })
	requireSameIDs(t, majority.listClosureIDs(), id)
	requireContains(t, majority.runCeres(0, "get", "queued", "--wait").stdout, detourPath)
}

func TestNamesAndClosuresOfBothSidesOutlastAFork(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 5, Workers: 1})
	base, camp := users[0], users[4]
	base.withStdin(testRoads).runCeres(0, "publish", "roads", "-")
	for _, name := range []string{"both", "camp"} {
		base.withStdin("common").runCeres(0, "publish", name, "-")
		camp.runCeres(0, "shared", name)
	}
	endedID := base.addClosure(0, detourPosition)
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(cluster.ListNodes()[3:], harness.DropBothWays, 0)))
	waitUntil(t, "the camp has no majority", func() bool { return !camp.getStatus().HasMajority })
	camp.runCeres(6, "shared", "both", "--timeout", "0s")
	camp.runCeres(0, "recover", "--abandon-missing", "--yes")

	for u, content := range map[*user]string{&base: "of the base", &camp: "of the camp"} {
		u.withStdin(content).runCeres(0, "publish", "both", "-", "--timeout", "1m")
	}
	camp.withStdin("of the camp").runCeres(0, "publish", "camp", "-")
	campID := camp.addClosure(0, directPosition)
	camp.runCeres(0, "closures", "reopen", endedID)
	baseID := base.addClosure(0, "-19.8,34.815")

	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	requireNoError(t, cluster.WaitForStatuses(t.Context(), 2*time.Minute, func(_ *harness.Node, status *client.Status) bool { return status.MemberCount == 5 }))
	requireEqual(t, base.runCeres(0, "shared", "camp", "--timeout", "2m").stdout, "of the camp")
	waitUntil(t, "the camp's index is readable", func() bool {
		_, err := base.openClient().GetClosureVersion(t.Context())
		return err == nil
	})
	requireSameIDs(t, users[1].listClosureIDs(), campID, baseID)
	requireContains(t, users[2].planRoute(0).stdout, detourPath)
	message := base.runCeres(6, "shared", "--timeout", "0s").stderr
	requireContains(t, message, client.NewProgram([]byte("of the base")).Digest, client.NewProgram([]byte("of the camp")).Digest)
	base.runCeres(6, "run", "checksum", "--shared", "both", "--timeout", "0s")
	base.withStdin("settled").runCeres(7, "publish", "both", "-")
	_, flag, _ := strings.Cut(message, "--replaces ")
	flag, _, _ = strings.Cut(flag, "`")
	base.withStdin("settled").runCeres(0, "publish", "both", "-", "--replaces", flag)
	requireEqual(t, camp.runCeres(0, "shared", "both", "--timeout", "1m").stdout, "settled")
}

// With groups of one, the lost devices take the content of most versions with them.
func TestNameOutlastsItsContentInASevereRecovery(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 5, GroupSize: 1, Workers: 1})
	names := []string{"a", "b", "c", "d", "e", "f"}
	for _, name := range names {
		for _, content := range []string{"old ", "latest "} {
			users[0].withStdin(content+name).runCeres(0, "publish", name, "-")
		}
	}
	id := users[0].addClosure(0, directPosition)
	survivor := users[4]
	survivor.runCeres(0, "shared")
	harness.KillNodes(cluster.ListNodes()[:3])
	waitUntil(t, "the survivors have no majority", func() bool { return !survivor.getStatus().HasMajority })
	survivor.runCeres(0, "recover", "--abandon-missing", "--yes")
	for _, name := range names {
		file := decodeJSON[client.SharedFileList](t, survivor.runCeres(0, "shared", name, "--json", "--timeout", "1m").stdout).Files[0]
		requireEqual(t, file.Digest, client.NewProgram([]byte("latest "+name)).Digest)
		survivor.withStdin("new "+name).runCeres(0, "publish", name, "-", "--replaces", file.Digest, "--timeout", "1m")
		requireEqual(t, users[3].runCeres(0, "shared", name).stdout, "new "+name)
	}
	// The closure is still active, or else routes fail until the rebuild.
	if list, err := survivor.openClient().GetClosureVersion(t.Context()); err == nil {
		requireEqual(t, list.ReportCount, 1)
		survivor.runCeres(0, "closures", "reopen", id)
	} else {
		requireContains(t, err.Error(), "ceres closures rebuild")
		survivor.runCeres(0, "closures", "rebuild")
	}
	requireContains(t, survivor.runCeres(0, "closures", "list").stderr, "closures: ")
}

// confirmedState is what clients have been told. Every later answer must have all of it.
type confirmedState struct {
	mutex      sync.Mutex
	counter    int
	writers    map[int]string // the request that has published each value of the counter
	closureIDs []string
	readCount  int
}

// incrementCounter reads the name through one node, and publishes its successor through others until one answers.
func (s *confirmedState) incrementCounter(ctx context.Context, pickClient func() *client.Client) error {
	s.mutex.Lock()
	minimum := s.counter
	s.mutex.Unlock()
	content, err := pickClient().ReadShared(ctx, "counter")
	if err != nil {
		return err
	}
	value, _ := strconv.Atoi(strings.Fields(string(content))[0])
	if value < minimum {
		return fmt.Errorf("a lookup returned %d after %d was confirmed", value, minimum)
	}
	requestID := client.GenerateJobID()
	publication := client.Publication{Name: "counter", Content: fmt.Append(nil, value+1, " ", requestID), RequestID: requestID, Replaces: []string{client.NewProgram(content).Digest}}
	if _, err := client.Retry(ctx, func() (*client.SharedFile, error) { return pickClient().PublishFile(ctx, publication) }); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writers[value+1] != "" {
		return fmt.Errorf("two publications have replaced version %d", value)
	}
	s.counter, s.writers[value+1] = max(s.counter, value+1), requestID
	return nil
}

func (s *confirmedState) reportClosure(ctx context.Context, pickClient func() *client.Client) error {
	report := client.ClosureReport{Position: directPosition, RadiusMetres: 100, RequestID: client.GenerateJobID()}
	added, err := client.Retry(ctx, func() (*client.Closure, error) { return pickClient().AddClosure(ctx, report) })
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.closureIDs = append(s.closureIDs, added.ID)
	}
	return err
}

func (s *confirmedState) checkClosures(ctx context.Context, pickClient func() *client.Client) error {
	s.mutex.Lock()
	expected := slices.Clone(s.closureIDs)
	s.mutex.Unlock()
	list, err := pickClient().ListClosures(ctx)
	if err != nil {
		return err
	}
	for _, id := range expected {
		if !slices.ContainsFunc(list.Reports, func(report client.Closure) bool { return report.ID == id }) {
			return fmt.Errorf("a list lacks the confirmed closure %s", id)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readCount++
	return nil
}

func (s *confirmedState) waitForProgress(t *testing.T) {
	t.Helper()
	getCounts := func() [3]int {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return [3]int{s.counter, len(s.closureIDs), s.readCount}
	}
	initial := getCounts()
	waitUntil(t, "all clients have made progress", func() bool {
		counts := getCounts()
		return t.Failed() || min(counts[0]-initial[0], counts[1]-initial[1], counts[2]-initial[2]) >= 3
	})
}

func TestConfirmedNamesAndClosuresOutlastKillsAndAPartition(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 5, GroupSize: 3, Workers: 1})
	users[0].withStdin("0").runCeres(0, "publish", "counter", "-")
	var clients []*client.Client
	for _, u := range users {
		clients = append(clients, u.openClient())
	}
	pickClient, state := func() *client.Client { return clients[rand.N(len(clients))] }, &confirmedState{writers: map[int]string{}}
	ctx, stopClients := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stopClients()
	for _, act := range slices.Repeat([]func(context.Context, func() *client.Client) error{state.incrementCounter, state.reportClosure, state.checkClosures}, 3) {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				attempt, cancel := context.WithTimeout(ctx, 3*time.Second)
				if err := act(attempt, pickClient); err != nil && attempt.Err() == nil && !client.IsRetryable(err) && !errors.Is(err, client.CodeVersionMismatch) {
					t.Error(err)
				}
				cancel()
			}
		})
	}
	for _, node := range cluster.ListNodes()[:2] {
		state.waitForProgress(t)
		node.Kill()
		state.waitForProgress(t)
		requireNoError(t, cluster.StartNode(t.Context(), node))
		requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	}
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(cluster.ListNodes()[2:3], harness.DropBothWays, 0)))
	state.waitForProgress(t)
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	harness.KillNodes(cluster.ListNodes())
	requireNoError(t, cluster.StartNodes(t.Context(), cluster.ListNodes()))
	state.waitForProgress(t)
}
