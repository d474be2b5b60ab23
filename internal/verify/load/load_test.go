package load

import (
	"cmp"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
)

// mockMesh commits checksum jobs at once. Its hooks make it misbehave.
type mockMesh struct {
	mutex        sync.Mutex
	jobs         map[string]client.Job
	requestCount int
	// intercept may answer a request in place of the mesh.
	intercept func(writer http.ResponseWriter, requestCount int) bool
	// corrupt modifies a copy of each answer.
	corrupt func(job *client.Job, requestCount int)
}

func writeError(writer http.ResponseWriter, statusCode int, code client.Code, job *client.Job) {
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(client.ErrorResponse{Error: &client.Error{Code: code}, Job: job})
}

func (m *mockMesh) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	input, _ := io.ReadAll(request.Body)
	id := strings.TrimPrefix(request.URL.Path, "/v1/jobs/")
	spec := client.Spec{Program: request.URL.Query().Get("program"), InputSHA256: formatSHA256(input), InputSize: len(input)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestCount++
	if m.intercept != nil && m.intercept(writer, m.requestCount) {
		return
	}
	job, isFound := m.jobs[id]
	isSubmit := request.Method == http.MethodPut
	if !isFound && !isSubmit {
		writeError(writer, http.StatusNotFound, client.CodeNotFound, nil)
		return
	}
	if !isFound {
		output := programs.ComputeChecksumOutput(input)
		job = client.Job{ID: id, State: client.StateCommitted, Spec: spec, Outcome: &client.Outcome{
			Kind: client.KindResult, Output: output, OutputSize: len(output), OutputSHA256: formatSHA256(output), ExecutionID: id,
		}}
		m.jobs[id] = job
	}
	job.Outcome = new(*job.Outcome)
	if m.corrupt != nil {
		m.corrupt(&job, m.requestCount)
	}
	if isSubmit && !spec.Equal(job.Spec) {
		writeError(writer, http.StatusConflict, client.CodeSpecMismatch, &job)
		return
	}
	_ = json.NewEncoder(writer).Encode(job)
}

// startMockDriver serves mesh on two endpoints, and returns the first one's server.
func startMockDriver(t *testing.T, mesh *mockMesh) (*Driver, *httptest.Server) {
	t.Helper()
	mesh.jobs = map[string]client.Job{}
	endpoints := &harness.EndpointSet{}
	servers := []*httptest.Server{httptest.NewServer(mesh), httptest.NewServer(mesh)}
	for index, server := range servers {
		t.Cleanup(server.Close)
		endpoints.Add(&harness.Endpoint{NodeIndex: index, Client: client.New(server.URL, "token")})
	}
	driver, err := NewDriver(endpoints, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	return driver, servers[0]
}

const testTimeout = time.Minute

func runTestLoad(t *testing.T, driver *Driver, mix Mix) (Samples, Verdict) {
	t.Helper()
	config := Config{Rate: 1000, Workload: SmallJobs, Mix: mix, Timeout: testTimeout}
	samples := driver.Start(t.Context(), config, driver.Recorder.Now()+200*time.Millisecond).Wait()
	readBack := driver.ReadBack(t.Context(), math.MaxInt, 0)
	report := history.Check(&history.History{Operations: driver.Recorder.ListOperations()}, history.Options{})
	return samples, Verdict{History: report, Defects: driver.Recorder.GetDefects(), ReadBack: readBack}
}

func TestCorrectMeshPassesUnderAdversarialClients(t *testing.T) {
	driver, _ := startMockDriver(t, &mockMesh{})
	samples, verdict := runTestLoad(t, driver, AdversarialMix)
	if err := verdict.GetError(); err != nil || samples.Summarize(testTimeout).MissedCount > 0 {
		t.Fatalf("error %v, latency %+v\n%v", err, samples.Summarize(testTimeout), &verdict)
	}
	hasMismatch := slices.ContainsFunc(driver.Recorder.ListOperations(), func(operation history.Operation) bool { return operation.IsMismatch })
	if !hasMismatch || verdict.ReadBack.ReadCount != len(samples) {
		t.Errorf("mismatch seen: %v; read back %d of %d jobs", hasMismatch, verdict.ReadBack.ReadCount, len(samples))
	}
}

func TestEveryCorruptedFieldIsAViolation(t *testing.T) {
	for name, corrupt := range map[string]func(*client.Job, int){
		"output":        func(job *client.Job, _ int) { job.Outcome.Output = []byte("0000000000000000\n") },
		"output digest": func(job *client.Job, _ int) { job.Outcome.OutputSHA256 = "" },
		"exit code":     func(job *client.Job, _ int) { job.Outcome.ExitCode = 1 },
		"false limit":   func(job *client.Job, _ int) { job.Outcome.Kind = client.KindLimitExceeded },
		"execution ID":  func(job *client.Job, count int) { job.Outcome.ExecutionID = strconv.Itoa(count) },
		"worker":        func(job *client.Job, count int) { job.Outcome.Worker = strconv.Itoa(count) },
		"stderr":        func(job *client.Job, count int) { job.Outcome.Stderr = strconv.Itoa(count) },
		"CPU time":      func(job *client.Job, count int) { job.Outcome.CPUMillis = uint32(count) },
		"job ID": func(job *client.Job, count int) {
			if count == 1 {
				job.ID = "other"
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			driver, _ := startMockDriver(t, &mockMesh{corrupt: corrupt})
			if _, verdict := runTestLoad(t, driver, Mix{}); verdict.CountViolations() == 0 {
				t.Errorf("expected a violation:\n%v", &verdict)
			}
		})
	}
}

func TestErrorTellsRefusedReadsFromLostJobs(t *testing.T) {
	mesh := &mockMesh{}
	driver, _ := startMockDriver(t, mesh)
	_, verdict := runTestLoad(t, driver, Mix{})
	mesh.mutex.Lock()
	mesh.intercept = func(writer http.ResponseWriter, _ int) bool {
		writeError(writer, http.StatusTooManyRequests, client.CodeOverloaded, nil)
		return true
	}
	mesh.mutex.Unlock()
	verdict.ReadBack = driver.ReadBack(t.Context(), 3, 0)
	if err := verdict.GetError(); err == nil || !strings.Contains(err.Error(), "still refused 3 ") {
		t.Errorf("error is %v; expected it to count 3 refusals", err)
	}
}

func TestErrorDescribesTheViolation(t *testing.T) {
	driver, _ := startMockDriver(t, &mockMesh{corrupt: func(job *client.Job, _ int) {
		job.Outcome.Kind, job.Outcome.Limit, job.Outcome.CPUMillis, job.Outcome.Worker = client.KindLimitExceeded, "time", 5200, "pi"
	}})
	_, verdict := runTestLoad(t, driver, Mix{})
	violation := verdict.History.ListViolations()[0]
	for _, expected := range []string{string(violation.Rule), violation.JobID, `limit "time"`, "5200 ms of CPU time on pi"} {
		if err := verdict.GetError(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected it to contain %q", err, expected)
		}
	}
}

func TestRefusalIsAMissAndServerErrorADefect(t *testing.T) {
	driver, _ := startMockDriver(t, &mockMesh{intercept: func(writer http.ResponseWriter, requestCount int) bool {
		if requestCount <= 3 {
			writeError(writer, []int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusInternalServerError}[requestCount-1], "code", nil)
		}
		return requestCount <= 3
	}})
	samples, verdict := runTestLoad(t, driver, Mix{})
	if latency := samples.Summarize(testTimeout); latency.MissedCount != 2 || latency.MaxMillis != 60000 || verdict.Defects.Count != 1 {
		t.Errorf("latency %+v and %d defects; expected 2 misses at the timeout and 1 defect", latency, verdict.Defects.Count)
	}
}

func TestClientsOfADeadNodeRetryThroughAnother(t *testing.T) {
	driver, server := startMockDriver(t, &mockMesh{})
	server.Close()
	samples, verdict := runTestLoad(t, driver, Mix{})
	retried := samples.Filter(func(sample *Sample) bool { return sample.Node == 0 })
	if err := verdict.GetError(); err != nil || len(retried) == 0 || samples.Summarize(testTimeout).MissedCount > 0 {
		t.Errorf("error %v; %d jobs began on the dead node; latency %+v", err, len(retried), samples.Summarize(testTimeout))
	}
}

func TestOpenLoopKeepsItsScheduleWhileTheMeshStalls(t *testing.T) {
	const stallTime = 500 * time.Millisecond
	driver, _ := startMockDriver(t, &mockMesh{intercept: func(_ http.ResponseWriter, requestCount int) bool {
		if requestCount == 1 {
			time.Sleep(stallTime)
		}
		return false
	}})
	samples, _ := runTestLoad(t, driver, Mix{})
	fastest := slices.MinFunc(samples, func(a, b Sample) int { return cmp.Compare(a.End-a.Start, b.End-b.Start) })
	if len(samples) < 100 || fastest.End-fastest.Start < stallTime/2 {
		t.Errorf("%d jobs were sent and the fastest is %+v; expected about 200, all delayed by the stall", len(samples), fastest)
	}
}

func TestZipfRanksFollowTheDistribution(t *testing.T) {
	const rankCount, drawCount = 1000, 1_000_000
	var counts [rankCount]float64
	for range drawCount {
		counts[drawZipfRank(rankCount, 0.5)]++
	}
	totalWeight := 0.0
	for rank := range rankCount {
		totalWeight += 1 / math.Sqrt(float64(rank+1))
	}
	for _, rank := range []int{0, 1, 9, 99, rankCount - 1} {
		expected := drawCount / math.Sqrt(float64(rank+1)) / totalWeight
		if tolerance := 0.04*expected + 6*math.Sqrt(expected); math.Abs(counts[rank]-expected) > tolerance {
			t.Errorf("rank %d was drawn %g times; expected %.0f", rank, counts[rank], expected)
		}
	}
}

func TestSummarizeUsesNearestRanks(t *testing.T) {
	samples := Samples{{Result: ResultAbandoned}, {Result: ResultRefused}}
	for millis := range 99 {
		samples = append(samples, Sample{Start: time.Second, End: time.Second + time.Duration(millis+1)*time.Millisecond})
	}
	expected := Latency{JobCount: 100, MissedCount: 1, P50Millis: 50, P90Millis: 90, P99Millis: 99, P999Millis: 5000, MaxMillis: 5000}
	if latency := samples.Summarize(5 * time.Second); latency != expected {
		t.Errorf("latency is %+v; expected %+v", latency, expected)
	}
}
