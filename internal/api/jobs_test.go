package api

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

var specialJobIDs = []string{
	"/", "//", ".", "..", "../status", "a/../b", "%", "%2F", "%252F", "output", "a/output", "/output", "a/", "?", "a?wait=1s", "#", "+", " ", "a b+c",
	"\x00", "\n", "é", "e\u0301", "洪水/7", "A", "a", "{id}", "<script>", ";", "\\", strings.Repeat("é", 128),
}

func requireJobIDRoundTrip(f *fixture, id string) error {
	input := []byte("input of " + id)
	if _, err := f.client.Submit(f.Context(), client.Submission{ID: id, Program: testProgram, Input: input, Wait: time.Second}); err != nil {
		return err
	}
	job, err := f.client.GetJob(f.Context(), id, 0)
	if err != nil {
		return err
	}
	output, err := f.client.GetOutput(f.Context(), id, 0)
	var isStored bool
	f.device.update(func() { _, isStored = f.device.answers[id] })
	if err == nil && (job.ID != id || !isStored || !bytes.Equal(output, input)) {
		return fmt.Errorf("read back ID %q and output %q; stored under the same ID: %t", job.ID, output, isStored)
	}
	return err
}

func TestJobIDsRoundTrip(t *testing.T) {
	f := newFixture(t)
	for _, id := range specialJobIDs {
		if err := requireJobIDRoundTrip(f, id); err != nil {
			t.Errorf("job ID %q: %v", id, err)
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		if err := requireJobIDRoundTrip(f, rapid.StringN(1, -1, model.MaxJobIDSize).Draw(t, "id")); err != nil {
			t.Fatal(err)
		}
	})
}

func TestEquivalentEscapesNameOneJob(t *testing.T) {
	f := newFixture(t)
	for escapedID, expectedID := range map[string]string{".": ".", "..": "..", "%2e%2E": "..", "é%2fx": "é/x", "a+b": "a+b", "%61": "a"} {
		var job client.Job
		requireNoError(t, json.Unmarshal(f.sendRequest("PUT", formatSubmitTarget(escapedID), "", 202).body, &job))
		if job.ID != expectedID {
			t.Errorf("path segment %q names job %q; expected %q", escapedID, job.ID, expectedID)
		}
	}
}

func TestParseJobID(t *testing.T) {
	// curl -T appends its file name to a path that ends in a slash, as in the last case.
	for target, expected := range map[string]string{"/v1/jobs/a%2Fb": "a/b", "/v1/jobs/?id=..": "..", "/v1/jobs//output?id=a%2Bb": "a+b", "/v1/jobs/": "", "/v1/jobs/stock.csv?id=..": ""} {
		parsed, err := url.ParseRequestURI(target)
		requireNoError(t, err)
		_, escapedID := splitPath(getEscapedPath(parsed))
		if id, err := parseJobID(parsed.Query(), escapedID); id != expected || (err != nil) != (expected == "") {
			t.Errorf("%s has the job ID %q, error %v; expected %q", target, id, err, expected)
		}
	}
}

func FuzzSplitPath(f *testing.F) {
	for _, id := range specialJobIDs {
		f.Add(id)
	}
	f.Fuzz(func(t *testing.T, id string) {
		splitPath(id)
		for _, suffix := range []string{"", "/output"} {
			target, err := url.ParseRequestURI("/v1/jobs/" + url.PathEscape(id) + suffix)
			requireNoError(t, err)
			pattern, escapedID := splitPath(getEscapedPath(target))
			if decoded, err := url.PathUnescape(escapedID); err != nil || decoded != id || pattern != "/v1/jobs/{id}"+suffix {
				t.Errorf("ID %q yields pattern %q and ID %q, error %v", id, pattern, decoded, err)
			}
		}
	})
}

func TestInvalidRequests(t *testing.T) {
	f := newFixture(t)
	oversized := strings.Repeat("x", model.MaxPayloadSize+1)
	for _, test := range []struct {
		method, target, body string
		expectedCode         client.Code
		expectedText         string
	}{
		{"PUT", formatSubmitTarget(""), "", client.CodeInvalidRequest, "0 bytes"},
		{"PUT", formatSubmitTarget(strings.Repeat("x", 257)), "", client.CodeInvalidRequest, "257 bytes"},
		{"GET", "/v1/jobs/%FF", "", client.CodeInvalidRequest, "UTF-8"},
		{"GET", "/v1/jobs/a/b", "", client.CodeInvalidRequest, "%2F"},
		{"GET", "/v1/jobs/a?wait=30", "", client.CodeInvalidRequest, "wait"},
		{"GET", "/v1/jobs/a?wait=-1s", "", client.CodeInvalidRequest, "wait"},
		{"PUT", "/v1/jobs/a", "", client.CodeInvalidRequest, "program"},
		{"PUT", formatSubmitTarget("a") + "00", "", client.CodeInvalidRequest, "program"},
		{"PUT", "/v1/jobs/a?program=sha256:" + strings.Repeat("z", 64), "", client.CodeInvalidRequest, "program"},
		{"PUT", "/v1/jobs/a?program=sha256:" + strings.Repeat("0", 64), "", client.CodeProgramMissing, "POST /v1/programs"},
		{"PUT", formatSubmitTarget("a"), oversized, client.CodeTooLarge, "8388608"},
		{"POST", "/v1/programs", oversized, client.CodeTooLarge, "8388608"},
		{"POST", "/v1/programs", "text", client.CodeInvalidProgram, "module"},
		{"POST", "/v1/programs?builtin=missing", "", client.CodeInvalidProgram, "missing"},
		{"GET", "/v1/jobs/a", "", client.CodeNotFound, "never saved"},
		{"GET", "/v1/jobs/a/output", "", client.CodeNotFound, "never saved"},
		{"DELETE", "/v1/outbox/a", "", client.CodeNotFound, "outbox"},
		{"DELETE", "/v1/jobs/a", "", client.CodeMethodNotAllowed, "GET, PUT"},
		{"GET", "/v2", "", client.CodeUnknownPath, "/v2"},
		{"PUT", "/v1/execution", `{"pause":true}`, client.CodeInvalidRequest, "pause"},
		{"POST", "/v1/sign-ins?lifetime=9999h", "", client.CodeInvalidRequest, "lifetime"},
		{"PUT", "/v1/faults/drop-filter", `{"destinations":[]}`, client.CodeForbidden, "--emulate-link"},
	} {
		actual := f.sendRequest(test.method, test.target, test.body, statusCodes[test.expectedCode]).getError()
		if actual.Code != test.expectedCode || !strings.Contains(actual.Message, test.expectedText) {
			t.Errorf("%s %s: %s %q; expected %s with %q", test.method, test.target, actual.Code, actual.Message, test.expectedCode, test.expectedText)
		}
	}
}

// Simple clients, such as Python's, read nothing until they have sent the whole body.
func TestErrorReachesClientThatIsStillSending(t *testing.T) {
	f := newFixture(t)
	const declaredSize = 3 * model.MaxPayloadSize
	for _, sentSize := range []int{0, declaredSize} {
		connection, err := net.Dial("tcp", f.server.GetAddress())
		requireNoError(t, err)
		defer connection.Close()
		_, err = fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
			formatSubmitTarget("a"), f.token, declaredSize, make([]byte, sentSize))
		requireNoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireNoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusRequestEntityTooLarge {
			t.Errorf("after %d body bytes: status %d; expected 413", sentSize, response.StatusCode)
		}
	}
}

func TestSavedJobHasReceiptAndNoOutput(t *testing.T) {
	f := newFixture(t)
	var job client.Job
	requireNoError(t, json.Unmarshal(f.sendRequest("PUT", formatSubmitTarget("a"), "input", 202).body, &job))
	ids := formatDeviceIDs(testReceipt.Group)
	if expected := (&client.Receipt{Epoch: 412, Group: ids, StoredBy: []string{ids[0], ids[2]}}); !reflect.DeepEqual(job.Receipt, expected) {
		t.Errorf("receipt is %+v; expected %+v", job.Receipt, expected)
	}
	f.sendRequest("GET", "/v1/jobs/a", "", 202)
	if _, err := f.client.GetOutput(t.Context(), "a", 0); !errors.Is(err, client.ErrPending) {
		t.Errorf("output of a saved job: %v; expected ErrPending", err)
	}
	f.device.update(func() { f.device.forcedAnswer = &model.Answer{State: model.StateSaved} })
	f.sendRequest("PUT", formatSubmitTarget("no-receipt"), "input", 503)
}

func TestSpecMismatchShowsExistingJob(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		wait          time.Duration
		expectedState client.State
	}{{0, client.StateSaved}, {time.Second, client.StateCommitted}} {
		original, err := f.client.Submit(t.Context(), client.Submission{ID: "a", Program: testProgram, Input: []byte("first"), Wait: test.wait})
		requireNoError(t, err)
		f.sendRequest("PUT", formatSubmitTarget("a"), "second", 409)
		_, err = f.client.Submit(t.Context(), client.Submission{ID: "a", Program: client.NewProgram([]byte("\x00asm other")), Input: []byte("first")})
		mismatch, _ := errors.AsType[*client.Error](err)
		if !errors.Is(err, client.CodeSpecMismatch) || !reflect.DeepEqual(mismatch.Job, original) || original.State != test.expectedState || !strings.Contains(mismatch.Message, "different program") {
			t.Errorf("error is %+v; expected a program mismatch with %s job %+v", err, test.expectedState, original)
		}
	}
}

func TestUnavailableCauses(t *testing.T) {
	f := newFixture(t)
	awaited := model.DeviceID{9}
	for _, test := range []struct {
		cause          model.Cause
		expectedStatus int
		expectedCode   client.Code
		expectedText   string
	}{
		{model.CauseSlowWorker, 503, client.CodeTimeout, "slow device"},
		{model.CauseOverloaded, 429, client.CodeOverloaded, "Retry-After"},
		{model.CauseNotMember, 503, client.CodeNotMember, "ceres doctor"},
		{model.CauseNoMajority, 503, client.CodeNoMajority, awaited.String()},
		{model.CauseShardBlocked, 503, client.CodeShardBlocked, awaited.String()},
		{model.CauseTimeout, 503, client.CodeTimeout, "in time"},
		{model.CauseDiskFull, 503, client.CodeDiskFull, "free disk space"},
	} {
		f.device.update(func() {
			f.device.forcedAnswer = &model.Answer{Cause: test.cause, AwaitedDevices: []model.DeviceID{awaited}}
		})
		for _, method := range []string{"PUT", "GET"} {
			actual := f.sendRequest(method, formatSubmitTarget("a"), "", test.expectedStatus).getError()
			if actual.Code != test.expectedCode || !strings.Contains(actual.Message, test.expectedText) || len(actual.AwaitedDevices) != 1 {
				t.Errorf("%s with cause %d: %+v; expected %s with %q", method, test.cause, actual, test.expectedCode, test.expectedText)
			}
		}
	}
}

func TestRefusalNamesItsReason(t *testing.T) {
	f, refusal := newFixture(t), model.MakeRefusal(model.RefusalRateLimit)
	f.device.update(func() { f.device.forcedAnswer = &refusal })
	for _, method := range []string{"PUT", "GET"} {
		const expectedText = "(rate_limit): the network is congested"
		actual := f.sendRequest(method, formatSubmitTarget("a"), "", 429).getError()
		if actual.Code != client.CodeOverloaded || !strings.Contains(actual.Message, expectedText) {
			t.Errorf("%s: %+v; expected %s with %q", method, actual, client.CodeOverloaded, expectedText)
		}
	}
}

// These bytes must never change: clients compare outcomes across devices and releases.
func TestOutcomeEncodingIsFixed(t *testing.T) {
	f := newFixture(t)
	const identifiers = `"worker":"01000000000000000000000000000000","execution_id":"02000000000000000000000000000000"`
	const emptyOutput = `"output":"","output_size":0,"output_sha256":"e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"`
	for _, test := range []struct {
		outcome         model.Outcome
		expectedJSON    string
		expectedHeaders string
	}{
		{
			model.Outcome{ExitCode: 3, Output: []byte("abc"), Stderr: []byte("<é\xff\n"), CPUMillis: 7},
			`{"kind":"result","exit_code":3,"output":"YWJj","output_size":3,"output_sha256":"ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad",` +
				`"stderr":"\u003cé\ufffd\n",` + identifiers + `,"cpu_ms":7}`, "result,3,",
		},
		{model.Outcome{Output: nil}, `{"kind":"result","exit_code":0,` + emptyOutput + `,"stderr":"",` + identifiers + `,"cpu_ms":0}`, "result,0,"},
		{model.Outcome{Output: []byte{}}, `{"kind":"result","exit_code":0,` + emptyOutput + `,"stderr":"",` + identifiers + `,"cpu_ms":0}`, "result,0,"},
		{model.Outcome{Limit: model.LimitMemory}, `{"kind":"limit_exceeded","limit":"memory","exit_code":0,` + emptyOutput + `,"stderr":"",` + identifiers + `,"cpu_ms":0}`, "limit_exceeded,0,memory"},
	} {
		test.outcome.OutputRef, test.outcome.Worker, test.outcome.ExecutionID = model.MakeBlobRef(test.outcome.Output), model.DeviceID{1}, [16]byte{2}
		f.device.update(func() { f.device.forcedAnswer = &model.Answer{State: model.StateCommitted, Outcome: &test.outcome} })
		var job struct{ Outcome json.RawMessage }
		requireNoError(t, json.Unmarshal(f.sendRequest("GET", "/v1/jobs/a", "", 200).body, &job))
		if string(job.Outcome) != test.expectedJSON {
			t.Errorf("outcome is\n%s\nexpected\n%s", job.Outcome, test.expectedJSON)
		}
		output := f.sendRequest("GET", "/v1/jobs/a/output", "", 200)
		headers := output.header.Get(client.HeaderKind) + "," + output.header.Get(client.HeaderExitCode) + "," + output.header.Get(client.HeaderLimit)
		if headers != test.expectedHeaders || !bytes.Equal(output.body, test.outcome.Output) {
			t.Errorf("output %q with headers %s; expected %q with %s", output.body, headers, test.outcome.Output, test.expectedHeaders)
		}
	}
}

func TestOutputIsEmbeddedUpTo64KiB(t *testing.T) {
	f := newFixture(t)
	for size, isEmbedded := range map[int]bool{model.MaxInlineSize: true, model.MaxInlineSize + 1: true, 64 << 10: true, 64<<10 + 1: false} {
		input := bytes.Repeat([]byte{7}, size)
		job, err := f.client.Run(t.Context(), client.Submission{ID: fmt.Sprint(size), Program: testProgram, Input: input})
		requireNoError(t, err)
		output, err := f.client.ReadOutput(t.Context(), job)
		if (job.Outcome.Output != nil) != isEmbedded || err != nil || !bytes.Equal(output, input) {
			t.Errorf("size %d: %d bytes embedded, %d read, error %v", size, len(job.Outcome.Output), len(output), err)
		}
	}
	// An outcome without its embedded output would differ from earlier reads.
	f.device.update(func() { clear(f.device.outputs) })
	if actual := f.sendRequest("GET", "/v1/jobs/65536", "", 503).getError(); actual.Code != client.CodeOutputUnavailable {
		t.Errorf("error is %+v; expected output_unavailable", actual)
	}
}

func TestConcurrentJobRequestsAreBounded(t *testing.T) {
	f := newFixture(t)
	f.server.jobRequestCount.Store(int32(f.server.limits.jobRequests) - 1)
	f.sendRequest("PUT", formatSubmitTarget("a"), "", 202)
	f.server.jobRequestCount.Add(1)
	f.sendRequest("PUT", formatSubmitTarget("a"), "", 429)
	f.sendRequest("GET", "/v1/status", "", 200)
}

func TestCloseAnswersWaitingRequests(t *testing.T) {
	f := newFixture(t)
	f.device.blockedReads = make(chan struct{})
	go func() {
		<-f.device.blockedReads
		f.server.Close()
	}()
	if actual := f.sendRequest("GET", "/v1/jobs/a?wait=1m", "", 503).getError(); actual.Code != client.CodeShuttingDown {
		t.Errorf("error is %+v; expected shutting_down", actual)
	}
}

// BenchmarkSubmit measures the client and the server together, with a device that does no work.
func BenchmarkSubmit(b *testing.B) {
	f := newFixture(b)
	submission := client.Submission{ID: "a", Program: testProgram, Input: make([]byte, 1024), Wait: time.Second}
	f.device.forcedAnswer = &model.Answer{
		State:   model.StateCommitted,
		Spec:    model.Spec{Program: model.BlobRef{Digest: model.MakeBlobRef(testModule).Digest}, Input: model.MakeBlobRef(submission.Input)},
		Outcome: &model.Outcome{Output: make([]byte, 16), OutputRef: model.BlobRef{Size: 16}},
	}
	b.ReportAllocs()
	b.SetParallelism(16)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if _, err := f.client.Submit(b.Context(), submission); err != nil {
				b.Error(err)
			}
		}
	})
}
