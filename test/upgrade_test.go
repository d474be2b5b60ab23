package test

import (
	"cmp"
	"encoding/json"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

// sourceInsertion adds text after each occurrence of anchor in a file below internal/.
type sourceInsertion struct{ path, anchor, text string }

const (
	addedFieldInitializer = "Extensions: model.AddedField,"
	nextVersion           = "next"
)

// nextReleaseInsertions add a message type, and a field to each envelope and to the values that the device creates.
var nextReleaseInsertions = []sourceInsertion{
	{"protocol/model/extensions.go", "type Extensions string\n", `var AddedField = ExtensionFields{1000: "added"}.Encode()`},
	{"protocol/wire/envelope.go", "type Message interface{ code(c *coder) }\n", "type AddedMessage struct{ Ping }"},
	{"protocol/wire/envelope.go", "numbers := make(map[reflect.Type]uint16)\n", "messagePrototypes = append(messagePrototypes, &AddedMessage{})\n"},
	{"node/host.go", "Send(to *model.Peer, envelope wire.Envelope) {\n", `
		envelope.Extensions = model.AddedField
		if _, isPrepare := envelope.Message.(*wire.Prepare); isPrepare {
			added := envelope
			added.Message = &wire.AddedMessage{}
			h.Send(to, added)
		}
	`},
	{"node/step.go", "handleMessages(messages []transport.Message) {\n", "observeMessages(messages)\n"},
	{"node/driver.go", ":= model.Member{", addedFieldInitializer},
	{"node/jobs.go", "&model.Job{", addedFieldInitializer},
	{"node/execute.go", "&model.Outcome{", addedFieldInitializer},
	{"protocol/register/proposal.go", "&model.Record{", addedFieldInitializer},
	{"protocol/membership/compose.go", "&model.ViewChange{", addedFieldInitializer},
	{"protocol/membership/voter.go", ":= wire.Findings{", addedFieldInitializer},
	{"protocol/tree/round.go", "call.Congestion = env.Congestion\n", "call.Extensions = model.AddedField\n"},
}

// buildNextRelease compiles the source with nextReleaseInsertions and testdata/added_field.go.
func buildNextRelease(t *testing.T) (executablePath string) {
	directory := t.TempDir()
	replacements := map[string]string{"../internal/node/added_field.go": "testdata/added_field.go"}
	for _, insertion := range nextReleaseInsertions {
		original := filepath.Join("../internal", insertion.path)
		source, err := os.ReadFile(cmp.Or(replacements[original], original))
		requireNoError(t, err)
		if !strings.Contains(string(source), insertion.anchor) {
			t.Fatalf("%s does not contain %q; update nextReleaseInsertions", original, insertion.anchor)
		}
		replacements[original] = filepath.Join(directory, strings.ReplaceAll(insertion.path, "/", "_"))
		edited := strings.ReplaceAll(string(source), insertion.anchor, insertion.anchor+insertion.text)
		requireNoError(t, os.WriteFile(replacements[original], []byte(edited), 0o600))
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replacements})
	requireNoError(t, err)
	overlayPath, executablePath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "ceres")
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath,
		"-ldflags=-X cepheid.example/ceres/internal/version.release="+nextVersion, "-o", executablePath, "../cmd/ceres").CombinedOutput()
	if err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return executablePath
}

func countUpgradedMembers(t *testing.T, node *harness.Node) (count int) {
	nodeClient, err := client.Open(node.DataDirectory)
	requireNoError(t, err)
	defer nodeClient.Close()
	view, err := nodeClient.GetView(t.Context())
	requireNoError(t, err)
	for _, peer := range slices.Concat(view.Peers, view.AbsentPeers) {
		if peer.Version == nextVersion {
			count++
		}
	}
	return count
}

func TestRollingUpgrade(t *testing.T) { runRollingUpgrade(t, true) }

func TestRollingUpgradeOfTheLeaderLast(t *testing.T) { runRollingUpgrade(t, false) }

func runRollingUpgrade(t *testing.T, isLeaderFirst bool) {
	t.Helper()
	requireLinux(t)
	const nodeCount, clientTimeout = 18, 30 * time.Second // Rounds have relays above 16 members.
	nextRelease, installed, observationDirectory := buildNextRelease(t), filepath.Join(t.TempDir(), "ceres"), t.TempDir()
	requireNoError(t, os.Symlink(executable, installed))
	origin := time.Now()
	cluster := startConfiguredCluster(t, harness.Config{
		NodeCount: nodeCount, Workers: 1, Executable: installed, NodeEnvironment: []string{"OBSERVATION_DIRECTORY=" + observationDirectory},
	})
	driver, err := load.NewDriver(cluster.GetEndpoints(), origin)
	requireNoError(t, err)
	config := load.MakePersistentConfig(clientTimeout)
	config.Rate, config.Workload, config.Mix = 30, load.SmallJobs, load.AdversarialMix
	running := driver.Start(t.Context(), config, math.MaxInt64)

	requireNoError(t, os.Remove(installed))
	requireNoError(t, os.Symlink(nextRelease, installed))
	for oldNodes := cluster.ListNodes(); len(oldNodes) > 0; {
		index := max(0, slices.IndexFunc(oldNodes, func(node *harness.Node) bool {
			status, err := node.GetStatus(t.Context())
			requireNoError(t, err)
			return status.Leader == isLeaderFirst
		}))
		node := oldNodes[index]
		oldNodes = slices.Concat(oldNodes[:index], oldNodes[index+1:])
		cluster.GetEndpoints().Remove(node.GetEndpoint()) // A device that has left refuses its own clients.
		requireNoError(t, node.Shutdown())
		requireNoError(t, cluster.StartNode(t.Context(), node))
		requireNoError(t, cluster.WaitUntilReady(t.Context()))
		upgradedCount := countUpgradedMembers(t, node)
		if upgradedCount != nodeCount-len(oldNodes) {
			t.Errorf("%d members have version %q; expected %d", upgradedCount, nextVersion, nodeCount-len(oldNodes))
		}
	}

	samples := running.Stop()
	latency := samples.Summarize(clientTimeout)
	t.Logf("%+v", latency)
	if latency.JobCount == 0 || latency.MissedCount > 0 {
		t.Errorf("%d of %d jobs were refused or timed out; expected none", latency.MissedCount, latency.JobCount)
		for _, sample := range samples.Filter(func(sample *load.Sample) bool { return sample.Result != load.ResultCommitted }) {
			t.Logf("%+v", sample)
		}
	}
	verdict := driver.Judge(t.Context(), &history.History{HasFaults: true}, cluster, load.ReadBackTimeout)
	requireNoError(t, verdict.GetError())
	if count, isCounted := cluster.MeasureUsage(t.Context()).Counters["malformed_messages"]; !isCounted || count > 0 {
		t.Errorf("malformed_messages is %v (reported: %v); expected 0", count, isCounted)
	}
	// The old build creates no value with the field, so one that it sends has passed through it.
	observations := []string{"Envelope from new", "AddedMessage from new", "Member from old", "Job from old", "Outcome from old", "Record from old"}
	if isLeaderFirst { // Only an upgraded leader starts rounds and view changes with the field.
		observations = append(observations, "ViewChange from old", "Call from old", "Findings from old")
	}
	for _, observation := range observations {
		_, err := os.Stat(filepath.Join(observationDirectory, observation))
		if err != nil {
			t.Errorf("no upgraded device has observed %q: %v", observation, err)
		}
	}
}
