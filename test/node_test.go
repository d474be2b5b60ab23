//go:build linux

package test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"cepheid.example/ceres/client"
)

// spawnNode returns a function that stops the node and returns its log.
func (u user) spawnNode(arguments ...string) (stopNode func() string) {
	u.t.Helper()
	var stderr bytes.Buffer
	command := u.newCommand(executable, append([]string{"node"}, arguments...)...)
	command.Stderr = &stderr
	requireNoError(u.t, command.Start())
	stopNode = func() string {
		if command.ProcessState == nil {
			requireNoError(u.t, command.Process.Signal(syscall.SIGTERM))
			if err := command.Wait(); err != nil {
				u.t.Errorf("node: %v\n%s", err, &stderr)
			}
		}
		return stderr.String()
	}
	u.t.Cleanup(func() { stopNode() })
	return stopNode
}

// startNode is spawnNode, and waits until the node is ready.
func (u user) startNode(arguments ...string) (stopNode func() string) {
	u.t.Helper()
	stopNode = u.spawnNode(arguments...)
	u.waitUntilReady()
	return stopNode
}

func (u user) waitUntilReady() {
	u.t.Helper()
	waitUntil(u.t, "the node is ready", func() bool {
		return strings.Contains(u.runProgram(executable, "status", "--json").stdout, `"ready":true,"has_majority":true`)
	})
}

func TestInitJoinRunAndRestart(t *testing.T) {
	t.Parallel()
	founder := user{t: t, dataDirectory: filepath.Join(t.TempDir(), "founder")}
	invite := founder.runCeres(0, "init").stdout
	requireEqual(t, len(strings.Fields(invite)), 1)
	requireContains(t, founder.runCeres(2, "init").stderr, "already")

	stopFounder := founder.startNode("--workers", "0", "--log-format", "json")
	requireContains(t, founder.runCeres(1, "node").stderr, founder.dataDirectory)
	requireContains(t, founder.runCeres(6, "doctor").stdout, "no member has a worker", "--workers")
	requireContains(t, founder.withStdin(tallyInput).runCeres(0, "submit", "tally", "-", "--id", "first").stdout, "first\tsaved in epoch", "1 of 1 devices")
	requireContains(t, founder.runCeres(8, "get", "first").stderr, "--wait")

	otherInvite := user{t: t, dataDirectory: t.TempDir()}.runCeres(0, "init").stdout
	outsider := user{t: t, dataDirectory: t.TempDir(), environment: []string{"CERES_INVITE_FILE=" + writeFile(t, t.TempDir(), "invite", otherInvite)}}
	requireContains(t, outsider.runCeres(2, "node", "--peer", founder.getStatus().MeshAddress).stderr, "check the invite")

	inviteFile := writeFile(t, t.TempDir(), "invite", invite)
	joiner := user{t: t, dataDirectory: filepath.Join(t.TempDir(), "joiner"), environment: []string{
		"CERES_INVITE_FILE=" + inviteFile, "CERES_PEER=" + founder.getStatus().MeshAddress, "CERES_WORKERS=1",
	}}
	stopJoiner := joiner.startNode()
	requireEqual(t, founder.runCeres(0, "get", "first", "--wait").stdout, tallyOutput)
	deviceID := joiner.getStatus().DeviceID
	requireContains(t, founder.runCeres(0, "peers").stdout, deviceID, "this device")

	stopJoiner()
	requireContains(t, joiner.runCeres(6, "status").stderr, "no node is running")
	requireNoError(t, os.Remove(inviteFile))
	stopJoiner = joiner.startNode()
	requireEqual(t, joiner.getStatus().DeviceID, deviceID)
	requireEqual(t, joiner.runCeres(0, "get", "first").stdout, tallyOutput)
	stopJoiner()

	token, err := client.ReadToken(founder.dataDirectory)
	requireNoError(t, err)
	founderLog := stopFounder()
	requireContains(t, founderLog, `"msg":"API listening"`)
	for line := range strings.Lines(founderLog) {
		record := decodeJSON[struct{ Time, Level, Msg string }](t, line)
		if record.Time == "" || record.Level == "" || record.Msg == "" || strings.Contains(line, token) || strings.Contains(line, strings.TrimSpace(invite)) {
			t.Errorf("log line is unstructured or holds a secret: %s", line)
		}
	}
}

func TestPauseAndResume(t *testing.T) {
	t.Parallel()
	u := user{t: t, dataDirectory: t.TempDir(), stdin: tallyInput}
	u.runCeres(0, "init")
	u.startNode("--workers", "1")
	u.runCeres(0, "pause")
	requireContains(t, u.runCeres(0, "status").stdout, "paused", "ceres resume")

	nodeClient, err := client.Open(u.dataDirectory)
	requireNoError(t, err)
	u.runCeres(0, "submit", "tally", "-", "--id", "a")
	job, err := nodeClient.GetJob(t.Context(), "a", 2*time.Second)
	requireNoError(t, err)
	requireEqual(t, job.State, client.StateSaved)
	requireEqual(t, u.getStatus().Executions, 0)

	u.runCeres(0, "resume")
	requireEqual(t, u.runCeres(0, "get", "a", "--wait").stdout, tallyOutput)
	requireEqual(t, u.getStatus().Executions, 1)
}
