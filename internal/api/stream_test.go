package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// blockingDevice holds each submission of the ID "slow" until its context ends.
type blockingDevice struct {
	Device
	started, canceled chan struct{}
}

func (d *blockingDevice) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	if submission.ID != "slow" {
		return d.Device.Submit(ctx, submission)
	}
	_, _ = io.Copy(io.Discard, submission.Input)
	d.started <- struct{}{}
	<-ctx.Done()
	d.canceled <- struct{}{}
	return model.Answer{}, model.Spec{}, ctx.Err()
}

func newBlockingFixture(t *testing.T) (*fixture, *blockingDevice) {
	device := &blockingDevice{started: make(chan struct{}, 16), canceled: make(chan struct{}, 16)}
	return newFixture(t, func(config *Config) { device.Device, config.Device = config.Device, device }), device
}

func formatStreamLine(id, input, wait string) string {
	line, _ := json.Marshal(client.StreamRequest{ID: id, Program: testProgram.Digest, Input: []byte(input), Wait: wait})
	return string(line)
}

type testStream struct {
	testing.TB
	lines   *io.PipeWriter
	answers *json.Decoder
	body    io.Closer
}

func (f *fixture) openStream() *testStream {
	f.Helper()
	reader, writer := io.Pipe()
	request, err := http.NewRequestWithContext(f.Context(), http.MethodPost, f.client.GetBaseURL()+"/v1/job-stream", reader)
	requireNoError(f, err)
	request.Header.Set("Authorization", "Bearer "+f.token)
	request.Header.Set("Expect", "100-continue")              // as curl sends
	response, err := http.DefaultTransport.RoundTrip(request) //nolint:bodyclose // The end of the test cancels the request.
	requireNoError(f, err)
	f.Cleanup(func() { writer.Close() })
	if response.StatusCode != http.StatusOK {
		f.Fatalf("status is %d; expected 200", response.StatusCode)
	}
	return &testStream{TB: f, lines: writer, answers: json.NewDecoder(response.Body), body: response.Body}
}

func (s *testStream) writeLine(line string) {
	s.Helper()
	_, err := io.WriteString(s.lines, line+"\n")
	requireNoError(s, err)
}

func (s *testStream) requireAnswer(line uint64, statusCode int) (answer client.StreamAnswer) {
	s.Helper()
	requireNoError(s, s.answers.Decode(&answer))
	if answer.Line != line || answer.StatusCode != statusCode {
		s.Fatalf("answer is %+v; expected line %d with status %d", answer, line, statusCode)
	}
	return answer
}

func (f *fixture) waitForJobRequestCount(expected int32) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); f.server.jobRequestCount.Load() != expected; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("%d job requests are in progress; expected %d", f.server.jobRequestCount.Load(), expected)
		}
	}
}

var errPutRefused = errors.New("the test's transport refuses PUT")

type putRefuser struct {
	*http.Transport
	isRefusing atomic.Bool
}

func (r *putRefuser) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPut && r.isRefusing.Load() {
		return nil, errPutRefused
	}
	return r.Transport.RoundTrip(request)
}

// openStreamingClient returns a client whose stream is open, and whose jobs fail unless they use it.
func (f *fixture) openStreamingClient(device *blockingDevice) *client.Client {
	refuser := &putRefuser{}
	nodeClient := client.New(f.server.GetAddress(), f.token, client.WithRoundTripper(func(base *http.Transport) http.RoundTripper {
		refuser.Transport = base
		return refuser
	}))
	f.Cleanup(nodeClient.Close)
	ctx, cancel := context.WithCancel(f.Context())
	go func() { _, _ = nodeClient.Submit(ctx, client.Submission{ID: "slow", Program: testProgram}) }()
	<-device.started
	refuser.isRefusing.Store(true)
	err := errPutRefused
	for deadline := time.Now().Add(time.Minute); errors.Is(err, errPutRefused) && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		_, err = nodeClient.Submit(ctx, client.Submission{ID: "overlapping", Program: testProgram})
	}
	cancel()
	<-device.canceled
	requireNoError(f, err)
	return nodeClient
}

func TestStreamAnswersEachLineByItself(t *testing.T) {
	f := newFixture(t)
	putBody := f.sendRequest("PUT", formatSubmitTarget("used")+"&wait=1s", "<first>", 200).body
	valid := formatStreamLine("a", "input", "")
	cases := []struct {
		line       string
		statusCode int // 0 for no answer
		text       string
	}{
		{"\ufeff" + valid + "\r", 202, `"stored_by"`},
		{" ", 0, ""},
		{formatStreamLine("used", "<first>", "1s"), 200, strings.TrimSpace(string(putBody))},
		{formatStreamLine("used", "second", "1s"), 409, strings.TrimSpace(string(putBody))},
		{formatStreamLine(strings.Repeat("\x01", 256), strings.Repeat("x", client.MaxStreamInputSize), "1s"), 200, `"output_size":32768`},
		{formatStreamLine("b", strings.Repeat("x", client.MaxStreamInputSize+1), ""), 413, "input has 32769 bytes"},
		{formatStreamLine("b", strings.Repeat("x", 1<<20), ""), 413, "the line exceeds"},
		{formatStreamLine("", "", ""), 400, "ID"},
		{formatStreamLine("b", "", "-1s"), 400, "parameter wait"},
		{`{"id":"b","program":"sha256:0"}`, 400, "parameter program"},
		{`{"id":"b","program":"sha256:` + strings.Repeat("0", 64) + `"}`, 422, "program_missing"},
		{strings.Replace(valid, `"a"`, "\"\xff\"", 1), 400, "UTF-8"},
		{strings.Replace(valid, `"a"`, `"\ud800"`, 1), 400, "surrogate"},
		{strings.Replace(valid, `"input"`, `"Input"`, 1), 400, "Input"},
		{`{"id":"b","id":"c"}`, 400, "duplicate"},
		{`{"id":"b","input":"?"}`, 400, "base64"},
		{valid + valid, 400, "JSON"},
		{`{"cancel":1000}`, 400, "earlier line"},
		{`{"cancel":2}`, 0, ""},
		{valid, 202, `"id":"a"`}, // without a final newline
	}
	var lines []string
	for _, test := range cases {
		lines = append(lines, test.line)
	}
	description, err := loadDescription()
	requireNoError(t, err)
	schema := description.Components.Schemas["StreamAnswer"].Value
	answers := make([]string, len(cases))
	for line := range bytes.Lines(f.sendRequest("POST", "/v1/job-stream", strings.Join(lines, "\n"), 200).body) {
		var answer map[string]any
		requireNoError(t, json.Unmarshal(line, &answer))
		requireNoError(t, schema.VisitJSON(answer))
		requireDescribedFields(t, schema, answer)
		answers[int(answer["line"].(float64))-1] += string(line)
	}
	for index, test := range cases {
		answer := answers[index]
		isExpected := strings.Count(answer, "\n") == 1 && strings.Contains(answer, fmt.Sprintf(`"status":%d`, test.statusCode)) && strings.Contains(answer, test.text)
		if test.statusCode == 0 && answer != "" || test.statusCode != 0 && !isExpected {
			t.Errorf("line %.80q has the answer %.400q; expected status %d and %q", test.line, answer, test.statusCode, test.text)
		}
	}
	f.waitForJobRequestCount(0)
}

func TestStreamRefusesReservedIDs(t *testing.T) {
	stream := newFixture(t).openStream()
	stream.writeLine(formatStreamLine("ceres/a", "", ""))
	if message := stream.requireAnswer(1, 400).Error.Message; !strings.Contains(message, "reserved") {
		t.Errorf("message is %q; expected a reserved ID", message)
	}
}

func TestSlowJobDelaysNoOtherAndEndsWithItsClient(t *testing.T) {
	f, device := newBlockingFixture(t)
	stream := f.openStream()
	for range 2 {
		stream.writeLine(formatStreamLine("slow", "", "1m"))
		<-device.started
	}
	f.server.connections.closeStalledConnections(time.Now().Add(time.Hour)) // must spare a stream without new lines
	stream.writeLine(formatStreamLine("a", "", "1m"))
	stream.requireAnswer(3, 200)
	stream.writeLine(`{"cancel":2}`)
	stream.requireAnswer(2, 503)
	f.waitForJobRequestCount(2) // the stream and its first job
	stream.body.Close()
	f.waitForJobRequestCount(0)
}

func TestStreamsAndTheirJobsAreBounded(t *testing.T) {
	f, device := newBlockingFixture(t)
	f.server.jobStreamCount.Store(int32(f.server.limits.jobStreams) - 1)
	stream := f.openStream()
	f.sendRequest("POST", "/v1/job-stream", "", 429)
	f.server.jobRequestCount.Store(int32(f.server.limits.jobRequests) - 1)
	stream.writeLine(formatStreamLine("slow", "", ""))
	<-device.started
	stream.writeLine(formatStreamLine("a", "", ""))
	if answer := stream.requireAnswer(2, 429); answer.RetryAfterSeconds != retryAfterSeconds {
		t.Errorf("retry_after is %d; expected %d", answer.RetryAfterSeconds, retryAfterSeconds)
	}
	stream.writeLine(`{"cancel":1}`)
	stream.requireAnswer(1, 503)
	stream.writeLine(formatStreamLine("a", "", ""))
	stream.requireAnswer(4, 202)
}

func TestUnreadStreamYieldsItsJobRequests(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	connection := f.openRequest(false, "POST /v1/job-stream HTTP/1.1\r\nHost: x\r\nTOKEN\r\nContent-Length: 999999999999\r\n\r\n")
	line := formatStreamLine("a", strings.Repeat("x", client.MaxStreamInputSize), "1s") + "\n"
	var err error
	for size := 0; err == nil; size += len(line) {
		if size > 1<<30 {
			t.Fatal("the node reads without bound from a client that reads nothing")
		}
		requireNoError(t, connection.SetWriteDeadline(time.Now().Add(stallTimeout+time.Second)))
		_, err = io.WriteString(connection, line)
	}
	f.server.connections.closeStalledConnections(time.Now().Add(time.Hour))
	f.waitForJobRequestCount(0)
}

func TestStreamDoesNotOutliveAGuestToken(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	expiresAt := time.Now().Add(4 * time.Second)
	f.token = signGuestToken(f.token, expiresAt)
	stream := f.openStream()
	time.Sleep(time.Until(expiresAt))
	stream.writeLine(formatStreamLine("a", "", ""))
	stream.requireAnswer(1, 401)
}

func TestCloseAnswersTheJobsOfAStream(t *testing.T) {
	f, device := newBlockingFixture(t)
	stream := f.openStream()
	stream.writeLine(formatStreamLine("slow", "", ""))
	<-device.started
	requireNoError(t, f.server.Close())
	if code := stream.requireAnswer(1, 503).Error.Code; code != client.CodeShuttingDown {
		t.Errorf("code is %s; expected shutting_down", code)
	}
	if _, err := stream.answers.Token(); !errors.Is(err, io.EOF) {
		t.Errorf("the response ends with %v; expected EOF", err)
	}
}

func TestClientGivesEachStreamedJobItsOwnResult(t *testing.T) {
	f, device := newBlockingFixture(t)
	nodeClient := f.openStreamingClient(device)
	ctx, cancel := context.WithCancel(t.Context())
	slowErrors := make(chan error)
	for _, ctx := range []context.Context{ctx, t.Context()} {
		go func() {
			_, err := nodeClient.Submit(ctx, client.Submission{ID: "slow", Program: testProgram})
			slowErrors <- err
		}()
		<-device.started
	}

	missingProgram := client.NewProgram([]byte("\x00asm another module"))
	var group errgroup.Group
	for index := range 500 {
		group.Go(func() error {
			id := fmt.Sprintf("\"é\\\n<%d>", index)
			job, err := nodeClient.Submit(t.Context(), client.Submission{ID: id, Program: missingProgram, Input: []byte(id), Wait: time.Minute})
			if err == nil && (job.ID != id || string(job.Outcome.Output) != id) {
				return fmt.Errorf("job %q has the answer %+v", id, job)
			}
			return err
		})
	}
	requireNoError(t, group.Wait())

	_, err := nodeClient.Submit(t.Context(), client.Submission{ID: "overlapping", Program: testProgram, Input: []byte("other")})
	if mismatch, isResponse := errors.AsType[*client.Error](err); !isResponse || mismatch.StatusCode != http.StatusConflict || mismatch.Job.ID != "overlapping" {
		t.Errorf("another input returned %v; expected a 409 with the job", err)
	}
	f.device.update(func() { f.device.forcedAnswer = &model.Answer{Cause: model.CauseOverloaded} })
	_, err = nodeClient.Submit(t.Context(), client.Submission{ID: "a", Program: testProgram})
	if refusal, isResponse := errors.AsType[*client.Error](err); !isResponse || !client.IsRetryable(err) || refusal.RetryAfter != time.Second {
		t.Errorf("an overloaded device returned %v; expected a retryable refusal with RetryAfter", err)
	}

	cancel()
	<-device.canceled
	if err := <-slowErrors; !errors.Is(err, context.Canceled) || !client.IsRetryable(err) {
		t.Errorf("the canceled job returned %v; expected a connection error with context.Canceled", err)
	}
	f.waitForJobRequestCount(2) // the stream and the other slow job
	requireNoError(t, f.server.httpServer.Close())
	if err := <-slowErrors; !client.IsRetryable(err) {
		t.Errorf("the job on a closed connection returned %v; expected a retryable error", err)
	}
}
