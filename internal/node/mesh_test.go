package node

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/sandbox"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

const testTimeout = 60 * time.Second

// sharedCompileCache avoids a compilation per test device.
var sharedCompileCache string

func TestMain(m *testing.M) {
	sandbox.RunExecutorIfRequested()
	// The tests mostly wait for protocol timers, so many fit on few cores. The command line overrides this.
	err := flag.Set("test.parallel", "16")
	if err != nil {
		panic(err)
	}
	sharedCompileCache, err = os.MkdirTemp("", "ceres-compiled-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(sharedCompileCache)
	m.Run()
}

// testMesh is a set of devices in this process, on loopback.
type testMesh struct {
	t      testing.TB
	root   string
	invite string
	nodes  []*Node
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startMesh returns once nodeCount devices are ready.
func startMesh(t testing.TB, nodeCount int) *testMesh {
	t.Helper()
	mesh := &testMesh{t: t, root: t.TempDir()}
	var err error
	mesh.invite, err = Init(filepath.Join(mesh.root, "node0"), 0, "")
	requireNoError(t, err)
	for index := range nodeCount {
		mesh.nodes = append(mesh.nodes, mesh.startNode(mesh.makeConfig(fmt.Sprint("node", index))))
	}
	mesh.waitUntilReady()
	return mesh
}

var allocatedPortCount atomic.Int64

// allocateAddress returns a port below the ephemeral range, so that no other socket takes it while its node restarts.
func allocateAddress() string {
	const firstPort, portCount, portsPerProcess = 8000, 2000, 250
	return fmt.Sprint("127.0.0.1:", firstPort+(int64(os.Getpid())*portsPerProcess+allocatedPortCount.Add(1))%portCount)
}

// makeConfig returns the settings of a first start through the first device.
func (m *testMesh) makeConfig(name string) Config {
	config := Config{
		DataDirectory: filepath.Join(m.root, name), Invite: m.invite, ListenAddress: allocateAddress(), DisableDiscovery: true,
		Workers: 2, CompileCacheDirectory: sharedCompileCache,
		Logger: slog.New(slog.NewTextHandler(m.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", name),
	}
	if len(m.nodes) > 0 {
		config.Peers = []string{m.nodes[0].GetStatus().Address}
	}
	return config
}

func (m *testMesh) startNode(config Config) *Node {
	m.t.Helper()
	node, err := Start(config)
	requireNoError(m.t, err)
	m.t.Cleanup(func() { _ = node.Close() }) // Tests that expect a fatal error check it themselves.
	return node
}

// stopNode closes a device without leaving, and returns the settings that
// restart it on the same port with neither an invite nor a peer.
func (m *testMesh) stopNode(index int) Config {
	m.t.Helper()
	config := m.nodes[index].config
	config.ListenAddress, config.Invite, config.Peers = m.nodes[index].GetStatus().Address, "", nil
	requireNoError(m.t, m.nodes[index].Close())
	return config
}

// waitUntil polls getProblem until it returns "".
func waitUntil(t testing.TB, getProblem func() string) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(20 * time.Millisecond) {
		problem := getProblem()
		if problem == "" {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %s", testTimeout, problem)
		}
	}
}

// waitUntilReady waits until the view of every device lists exactly m.nodes.
func (m *testMesh) waitUntilReady() {
	m.t.Helper()
	waitUntil(m.t, func() string {
		var statuses []Status
		for _, node := range m.nodes {
			statuses = append(statuses, node.GetStatus())
		}
		for index, status := range statuses {
			if !status.IsReady || !status.HasMajority || status.MemberCount != len(m.nodes) || status.Epoch != statuses[0].Epoch {
				return fmt.Sprintf("device %d is not ready: %+v", index, status)
			}
		}
		return ""
	})
}

func putProgram(t testing.TB, node *Node, name string) model.Digest {
	t.Helper()
	module, err := programs.Load(name)
	requireNoError(t, err)
	program, err := node.PutProgram(t.Context(), bytes.NewReader(module))
	requireNoError(t, err)
	return program.Digest
}

func makeSubmission(id string, program model.Digest, input []byte) Submission {
	return Submission{ID: id, Program: program, Input: bytes.NewReader(input), InputSize: int64(len(input)), Wait: testTimeout}
}

func readOutput(t testing.TB, node *Node, answer model.Answer) []byte {
	t.Helper()
	if answer.State != model.StateCommitted {
		t.Fatalf("answer is %+v; expected a committed one", answer)
	}
	reader, err := node.OpenOutput(t.Context(), &answer)
	requireNoError(t, err)
	defer reader.Close()
	output, err := io.ReadAll(reader)
	requireNoError(t, err)
	return output
}

// commitJobs runs jobCount checksum jobs through node and returns their outcomes by ID.
func commitJobs(t testing.TB, node *Node, prefix string, jobCount int) map[string]*model.Outcome {
	t.Helper()
	program, outcomes := putProgram(t, node, "checksum"), map[string]*model.Outcome{}
	for index := range jobCount {
		id := fmt.Sprint(prefix, index)
		answer, _, err := node.Submit(t.Context(), makeSubmission(id, program, []byte(id)))
		requireNoError(t, err)
		if output := readOutput(t, node, answer); !bytes.Equal(output, programs.ComputeChecksumOutput([]byte(id))) {
			t.Fatalf("job %s has the output %q", id, output)
		}
		outcomes[id] = answer.Outcome
	}
	return outcomes
}

// checkOutcomes demands that every device reads the same outcomes.
func (m *testMesh) checkOutcomes(outcomes map[string]*model.Outcome) {
	m.t.Helper()
	for index, node := range m.nodes {
		for id, expected := range outcomes {
			answer, err := node.Get(m.t.Context(), id, testTimeout)
			requireNoError(m.t, err)
			if output := readOutput(m.t, node, answer); answer.Outcome.ExecutionID != expected.ExecutionID || model.MakeBlobRef(output) != expected.OutputRef {
				m.t.Fatalf("device %d reads job %s as %+v; expected %+v", index, id, answer.Outcome, expected)
			}
		}
	}
}

func TestJobsCommitOnceAndAreReadEverywhere(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 3)
	outcomes := commitJobs(t, mesh.nodes[1], "job", 20)
	mesh.checkOutcomes(outcomes)

	answer, spec, err := mesh.nodes[2].Submit(t.Context(), makeSubmission("job0", putProgram(t, mesh.nodes[2], "checksum"), []byte("other")))
	requireNoError(t, err)
	if answer.State != model.StateCommitted || answer.Spec == spec || answer.Outcome.ExecutionID != outcomes["job0"].ExecutionID {
		t.Errorf("resubmission with another input: %+v; expected the first outcome", answer)
	}
	if answer, err := mesh.nodes[0].Get(t.Context(), "absent", 0); err != nil || answer.State != model.StateNotFound {
		t.Errorf("Get of an unknown ID = %+v, %v", answer, err)
	}
}

// zeroWriterModule writes zeroWriterSize zero bytes to stdout with one fd_write.
const (
	zeroWriterSize   = 100_000
	zeroWriterModule = "\x00asm\x01\x00\x00\x00" +
		"\x01\x0c\x02\x60\x04\x7f\x7f\x7f\x7f\x01\x7f\x60\x00\x00" + // types
		"\x02\x23\x01\x16wasi_snapshot_preview1\x08fd_write\x00\x00" + // imports
		"\x03\x02\x01\x01\x05\x03\x01\x00\x02" + // one function, two pages of memory
		"\x07\x13\x02\x06memory\x02\x00\x06_start\x00\x01" + // exports
		"\x0a\x0f\x01\x0d\x00\x41\x01\x41\x00\x41\x01\x41\x08\x10\x00\x1a\x0b" + // fd_write(1, 0, 1, 8)
		"\x0b\x0e\x01\x00\x41\x00\x0b\x08\x10\x00\x00\x00\xa0\x86\x01\x00" // the iovec {16, 100000}
)

func TestLargeInputAndOutputCrossDevices(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 9) // Two devices are outside each group.
	submitter := mesh.nodes[0]
	requireNoError(t, submitter.SetAcceptingJobs(false))

	input := bytes.Repeat([]byte("0123456789"), 100_000)
	submission := makeSubmission("input", putProgram(t, submitter, "checksum"), input)
	submission.InputSize = -1
	answer, _, err := submitter.Submit(t.Context(), submission)
	requireNoError(t, err)
	if output := readOutput(t, submitter, answer); !bytes.Equal(output, programs.ComputeChecksumOutput(input)) {
		t.Errorf("output for the large input is %q", output)
	}

	program, err := submitter.PutProgram(t.Context(), bytes.NewReader([]byte(zeroWriterModule)))
	requireNoError(t, err)
	answer, _, err = submitter.Submit(t.Context(), makeSubmission("output", program.Digest, nil))
	requireNoError(t, err)
	if output := readOutput(t, submitter, answer); !bytes.Equal(output, make([]byte, zeroWriterSize)) {
		t.Errorf("large output has %d bytes; expected %d zeros", len(output), zeroWriterSize)
	}
	mesh.checkOutcomes(map[string]*model.Outcome{"output": answer.Outcome})
	if count := submitter.GetStatus().Executions; count != 0 {
		t.Errorf("the device that accepts no jobs ran %d", count)
	}
}

func TestMeshSurvivesARestartOfAllDevices(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 3)
	outcomes := commitJobs(t, mesh.nodes[0], "before", 10)
	var configs []Config
	var devices []model.DeviceID
	for index, node := range mesh.nodes {
		devices = append(devices, node.GetStatus().Device)
		configs = append(configs, mesh.stopNode(index))
	}
	for index, config := range configs {
		mesh.nodes[index] = mesh.startNode(config)
		if mesh.nodes[index].GetStatus().Device != devices[index] {
			t.Errorf("device %d changed its ID", index)
		}
	}
	mesh.waitUntilReady()
	mesh.checkOutcomes(outcomes)
	mesh.checkOutcomes(commitJobs(t, mesh.nodes[2], "after", 3))
}

func TestFounderLeaves(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 4)
	outcomes := commitJobs(t, mesh.nodes[0], "job", 10)
	requireNoError(t, mesh.nodes[0].Leave(t.Context()))
	mesh.stopNode(0)
	mesh.nodes = mesh.nodes[1:]
	mesh.waitUntilReady()
	mesh.checkOutcomes(outcomes)
}

func TestDropFilterIsolatesADevice(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 3)
	all := slices.Clone(mesh.nodes)
	isolated := all[2]
	program := putProgram(t, isolated, "checksum")
	requireNoError(t, isolated.SetDropFilter(DropFilter{Outgoing: []string{all[0].GetStatus().Address, all[1].GetStatus().Address}}))
	mesh.nodes = all[:2]
	mesh.waitUntilReady()
	outcomes := commitJobs(t, all[0], "majority", 3)
	submission := makeSubmission("minority", program, nil)
	submission.Wait = 0
	if answer, _, err := isolated.Submit(t.Context(), submission); err != nil || answer.State != model.StateUnavailable {
		t.Errorf("the isolated device answered %+v, %v", answer, err)
	}
	requireNoError(t, isolated.SetDropFilter(DropFilter{}))
	mesh.nodes = all
	mesh.waitUntilReady()
	mesh.checkOutcomes(outcomes)
}

func TestRevokedDeviceIsRemoved(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 4)
	revoked := mesh.nodes[3]
	device := revoked.GetStatus().Device
	requireNoError(t, mesh.nodes[1].Amend(t.Context(), membership.Amendment{Revoked: []model.DeviceID{device}}))
	mesh.nodes = mesh.nodes[:3]
	mesh.waitUntilReady()
	if policy := mesh.nodes[0].GetView().Policy; !policy.IsRevoked(device) {
		t.Errorf("policy is %+v; expected the revoked key", policy)
	}
	commitJobs(t, mesh.nodes[0], "job", 1)
	if answer, err := revoked.Get(t.Context(), "job0", 0); err != nil || answer.State != model.StateUnavailable {
		t.Errorf("the revoked device answered %+v, %v", answer, err)
	}
}
