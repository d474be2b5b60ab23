//go:build linux

package test

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"cepheid.example/ceres/client"
)

func TestUsageErrors(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	u := user{t: t, dataDirectory: filepath.Join(directory, "data")}
	input := writeFile(t, directory, "a.csv", tallyInput)
	for _, test := range []struct {
		arguments    []string
		expectedText string
	}{
		{[]string{"launch"}, "launch"},
		{[]string{"run", "./missing.wasm"}, "ceres programs"},
		{[]string{"run", "tally", "missing.csv"}, "missing.csv"},
		{[]string{"run", "tally", writeFile(t, directory, "large", strings.Repeat("x", 8<<20))}, "8 MiB"},
		{[]string{"run", "tally", "--id", ""}, "0 bytes"},
		{[]string{"get", strings.Repeat("x", 257)}, "257 bytes"},
		{[]string{"get", "\xff"}, "UTF-8"},
		{[]string{"submit", "tally", input, input, "--id", "a"}, "--prefix"},
		{[]string{"submit", "tally", input, input}, "once"},
		{[]string{"submit", "tally", input, "other/a.csv", "--prefix", "p/"}, "p/a.csv"},
		{[]string{"submit", "tally", "-", "--prefix", "p/"}, "--id"},
		{[]string{"submit", "tally", input, "--prefix", "p/", "--id", "a"}, "together"},
		{[]string{"check", input}, "module"},
		{[]string{"init", "--group-size", "16"}, "1 to 15"},
		{[]string{"node"}, "--invite-file"},
		{[]string{"node", "--invite-file", "missing.txt"}, "missing.txt"},
		{[]string{"node", "--invite-file", input}, "invite"},
		{[]string{"node", "--emulate-link", "delay=fast"}, "delay"},
		{[]string{"node", "--api", "7421"}, "HOST:PORT"},
		{[]string{"node", "--web", "7421"}, "HOST:PORT"},
		{[]string{"node", "--workers=-1"}, "--workers"},
	} {
		requireContains(t, u.runCeres(2, test.arguments...).stderr, test.expectedText)
	}
	requireEqual(t, decodeJSON[client.ErrorResponse](t, u.runCeres(2, "get", "--json").stdout).Error.Code, "usage")
}

func TestCommandsWithoutNode(t *testing.T) {
	t.Parallel()
	u := user{t: t, dataDirectory: t.TempDir()}
	requireContains(t, u.runCeres(6, "run", "tally").stderr, "no node is running", "ceres node")
	requireContains(t, u.runCeres(6, "doctor").stdout, "holds no device", "ceres init", "ok: the sandbox")
	u.runCeres(0, "init")
	requireContains(t, u.runCeres(6, "doctor").stdout, "holds a device", "no node is running")
}

func TestTokenSources(t *testing.T) {
	t.Parallel()
	var authorization atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/proof" {
			writer.Write([]byte(client.ComputeProof("from-directory", request.Host, request.URL.Query().Get("nonce"))))
			return
		}
		authorization.Store(request.Header.Get("Authorization"))
		writer.Write([]byte("{}"))
	}))
	defer server.Close()
	u := user{t: t, dataDirectory: t.TempDir()}
	requireContains(t, u.runCeres(2, "status", "--api", server.URL).stderr, "CERES_TOKEN")
	writeFile(t, u.dataDirectory, client.TokenFileName, "from-directory")
	writeFile(t, u.dataDirectory, client.AddressFileName, "127.0.0.1:1")
	requireContains(t, u.runCeres(2, "status", "--api", server.URL).stderr, "CERES_TOKEN")
	requireEqual(t, authorization.Load(), nil)
	writeFile(t, u.dataDirectory, client.AddressFileName, server.Listener.Addr().String())
	stalePath := writeFile(t, u.dataDirectory, client.TokenFileName, "of-a-crashed-node")
	for _, flags := range [][]string{nil, {"--api", server.URL}, {"--api", server.URL, "--token-file", stalePath}} {
		requireContains(t, u.runCeres(6, append([]string{"status"}, flags...)...).stderr, "the token was not sent")
	}
	t.Run("Python", func(t *testing.T) {
		const script = "import sys, ceres_client; ceres_client.Client.from_data_directory(sys.argv[1], retry_timeout_seconds=0).get_status()"
		u := user{t: t, dataDirectory: u.dataDirectory}
		requireContains(t, u.runPython("-c", script, u.dataDirectory).stderr, "is not the node")
	})
	requireEqual(t, authorization.Load(), nil)
	writeFile(t, u.dataDirectory, client.TokenFileName, "from-directory")
	u.runCeres(0, "status", "--api", server.URL)
	requireEqual(t, authorization.Load(), "Bearer from-directory")
	u.runCeres(0, "status", "--api", server.URL, "--token-file", writeFile(t, t.TempDir(), "token", "from-file\n"))
	requireEqual(t, authorization.Load(), "Bearer from-file")
	u.environment = []string{"CERES_API=" + server.Listener.Addr().String(), "CERES_TOKEN=from-variable"}
	u.runCeres(0, "status")
	requireEqual(t, authorization.Load(), "Bearer from-variable")
}

func TestTimeoutEndsARequestThatWaitsForAMajority(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/status" {
			<-request.Context().Done()
			return
		}
		writer.Write([]byte(`{"member": true, "has_majority": false, "problems": [{"cause": "2 of 3 are missing", "remedy": "start them"}]}`))
	}))
	defer server.Close()
	u := user{t: t, environment: []string{"CERES_API=" + server.URL, "CERES_TOKEN=token", "CERES_TIMEOUT=100ms"}}
	requireContains(t, u.runCeres(6, "run", "checksum").stderr, "2 of 3 are missing; start them", "not known to be saved")
	requireEqual(t, decodeJSON[client.ErrorResponse](t, u.runCeres(6, "get", "a", "--json").stdout).Error.Code, client.CodeNoMajority)
}

func TestBatchRetriesARefusedJobWhileOthersAreSaved(t *testing.T) {
	t.Parallel()
	// With --timeout 0s a job gets one attempt, and another only if the batch has progressed meanwhile.
	var refusalCount atomic.Int32
	firstJobArrived, thirdJobArrived := make(chan struct{}), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch name := filepath.Base(request.URL.Path); {
		case name == "status":
			writer.Write([]byte(`{"member": true, "has_majority": true}`))
		case strings.HasPrefix(name, "a-0,"):
			if refusalCount.Add(1) == 1 {
				close(firstJobArrived)
			}
			<-thirdJobArrived
			writer.WriteHeader(http.StatusTooManyRequests)
			writer.Write([]byte(`{"error": {"code": "overloaded", "message": "all workers are busy"}}`))
		case strings.HasPrefix(name, "a-2,"):
			close(thirdJobArrived)
			fallthrough
		default:
			<-firstJobArrived
			writer.Write([]byte(`{"state": "committed"}`))
		}
	}))
	defer server.Close()
	u := user{t: t, environment: []string{"CERES_API=" + server.URL, "CERES_TOKEN=token", "CERES_TIMEOUT=0s"}}
	output := u.runCeres(6, append([]string{"submit", "tally", "--prefix", "a-", "--concurrency", "2"}, writeTallyFiles(t, 3)...)...)
	requireContains(t, output.stdout, "all workers are busy")
	if count := refusalCount.Load(); count < 2 || count > 3 {
		t.Errorf("the refused job was sent %d times; expected once, and once more for at least one of the two saved jobs", count)
	}
}

func TestCheck(t *testing.T) {
	t.Parallel()
	u := user{t: t, dataDirectory: t.TempDir()}
	passed := u.withStdin(tallyInput).runCeres(0, "check", "tally", "-")
	requireEqual(t, passed.stdout, tallyOutput)
	requireContains(t, passed.stderr, "of 5000 ms of CPU", "of 16777216 bytes")

	type usage struct{ Used, Limit int }
	report := decodeJSON[struct {
		Output      []byte
		OutputBytes usage `json:"output_bytes"`
		MemoryBytes usage `json:"memory_bytes"`
	}](t, u.withStdin(tallyInput).runCeres(0, "check", "tally", "-", "--json").stdout)
	requireEqual(t, string(report.Output), tallyOutput)
	requireEqual(t, report.OutputBytes, usage{len(tallyOutput), 8 << 20})
	requireEqual(t, report.MemoryBytes.Used > 0 && report.MemoryBytes.Used < report.MemoryBytes.Limit, true)

	requireContains(t, u.withStdin("site,item,quantity\na,b,many\n").runCeres(3, "check", "tally", "-").stderr, "many", "exited with code")
	requireContains(t, u.runCeres(4, "check", writeFile(t, t.TempDir(), "grow.wasm", memoryLimitModule)).stderr, "memory limit")
}

func TestEveryBuiltinProgramRunsItsSample(t *testing.T) {
	t.Parallel()
	u := user{t: t, dataDirectory: t.TempDir()}
	builtinPrograms := decodeJSON[client.BuiltinProgramList](t, u.runCeres(0, "programs", "--json").stdout).Builtin
	requireEqual(t, len(builtinPrograms) >= 3, true)
	for _, program := range builtinPrograms {
		sample := u.runCeres(0, "programs", "--sample", program.Name).stdout
		requireEqual(t, u.withStdin(sample).runCeres(0, "check", program.Name, "-").stdout != "", true)
	}
}

func TestCompletion(t *testing.T) {
	t.Parallel()
	u := user{t: t, dataDirectory: t.TempDir()}
	requireContains(t, u.runProgram(findProgram(t, "bash"), "-c", `source <("$0" completion -c bash) && complete -p ceres`, executable).stdout, executable)
	for line, expected := range map[string]string{"ceres sub": "submit\n", "ceres submit --pre": "--prefix\n", "ceres node --log-format j": "json\n"} {
		u.environment = []string{"COMP_LINE=" + line}
		requireEqual(t, u.runCeres(0).stdout, expected)
	}
}
