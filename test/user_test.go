package test

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

const (
	// testTimeout bounds every command and wait. No test depends on finishing sooner.
	testTimeout = conditionTimeout
	tallyInput  = "site,item,quantity\nCamp 7,Rice,140\nCamp 7,Rice,-40\n"
	tallyOutput = "site,item,quantity,unit\nCamp 7,Rice,100,\n"
	// memoryLimitModule is a command whose _start grows its memory by 1,000 pages and then traps.
	memoryLimitModule = "\x00asm\x01\x00\x00\x00" + "\x01\x04\x01\x60\x00\x00" + "\x03\x02\x01\x00" + "\x05\x03\x01\x00\x01" +
		"\x07\x13\x02\x06_start\x00\x00\x06memory\x02\x00" + "\x0a\x0b\x01\x09\x00\x41\xe8\x07\x40\x00\x1a\x00\x0b"
)

func writeFile(t *testing.T, directory, name, content string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// writeUnchangedFile gives every file one modification time, so that equal calls stand for one file that is sent again.
func writeUnchangedFile(t *testing.T, name, content string) string {
	t.Helper()
	path := writeFile(t, t.TempDir(), name, content)
	requireNoError(t, os.Chtimes(path, time.Time{}, time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)))
	return path
}

// user runs commands against one data directory.
type user struct {
	t             *testing.T
	dataDirectory string
	stdin         string
	environment   []string
}

func (u user) withStdin(stdin string) user {
	u.stdin = stdin
	return u
}

func (u user) newCommand(program string, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	u.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, arguments...)
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "CERES_") })
	command.Env = slices.Concat(inherited, []string{"CERES_DATA_DIR=" + u.dataDirectory, "CERES_NO_DISCOVERY=1", "CERES_LISTEN=127.0.0.1:0"}, u.environment)
	return command
}

func (u user) runProgram(program string, arguments ...string) commandResult {
	u.t.Helper()
	command := u.newCommand(program, arguments...)
	cancelProcessGroup(command)
	return runCommand(u.t, command, u.stdin)
}

func (u user) runCeres(expectedExitCode int, arguments ...string) commandResult {
	u.t.Helper()
	actual := u.runProgram(executable, arguments...)
	if actual.exitCode != expectedExitCode {
		u.t.Fatalf("ceres %.300q exited with %d; expected %d\nstdout: %.2000s\nstderr: %.2000s", arguments, actual.exitCode, expectedExitCode, actual.stdout, actual.stderr)
	}
	return actual
}

// startMesh returns a ready mesh and a user of each node.
func startMesh(t *testing.T, config harness.Config) (*harness.Cluster, []user) {
	t.Helper()
	cluster := startConfiguredCluster(t, config)
	var users []user
	for _, node := range cluster.ListNodes() {
		users = append(users, user{t: t, dataDirectory: node.DataDirectory})
	}
	return cluster, users
}

// isolateNode cuts a node off from the rest, and waits until it has noticed.
func isolateNode(t *testing.T, cluster *harness.Cluster, node *harness.Node) {
	t.Helper()
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition([]*harness.Node{node}, harness.DropBothWays, 0)))
	waitUntil(t, "the isolated node reports no majority", func() bool {
		status, err := node.GetStatus(t.Context())
		return err == nil && !status.HasMajority
	})
}

func findProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skip(err)
	}
	return path
}

// requestHTTP returns the status code and the body of a response.
func (u user) requestHTTP(method, target, body string) (int, string) {
	u.t.Helper()
	token, err := client.ReadToken(u.dataDirectory)
	requireNoError(u.t, err)
	request, err := http.NewRequestWithContext(u.t.Context(), method, u.openClient().GetBaseURL()+target, strings.NewReader(body))
	requireNoError(u.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	requireNoError(u.t, err)
	defer response.Body.Close()
	var content bytes.Buffer
	_, err = content.ReadFrom(response.Body)
	requireNoError(u.t, err)
	return response.StatusCode, content.String()
}

func (u user) openClient() *client.Client {
	u.t.Helper()
	nodeClient, err := client.Open(u.dataDirectory)
	requireNoError(u.t, err)
	u.t.Cleanup(nodeClient.Close)
	return nodeClient
}

func (u user) getStatus() client.Status {
	u.t.Helper()
	return decodeJSON[client.Status](u.t, u.runCeres(0, "status", "--json").stdout)
}
