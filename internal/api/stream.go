package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	strictjson "github.com/go-json-experiment/json"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxStreamLineSize holds client.MaxStreamInputSize bytes in base64, and the other fields.
	maxStreamLineSize = 48 << 10
	// streamReadTimeout outlasts the wait of every job that the stream has received.
	streamReadTimeout = maxWait + transferTimeout
	// maxQueuedAnswers bounds the refusals that wait for a client that does not read. Other answers hold a job request.
	maxQueuedAnswers = 256
)

// jobStream serves one POST /v1/job-stream. One goroutine reads lines, one per job
// waits for the device, and the handler's goroutine writes the answers.
type jobStream struct {
	server     *Server
	request    request
	controller *http.ResponseController
	jobs       sync.WaitGroup
	results    chan streamResult

	mutex   sync.Mutex
	cancels map[uint64]context.CancelFunc // by line number
}

type streamResult struct {
	line uint64
	job  *client.Job
	err  error
	// isCounted means that Server.jobRequestCount includes the job.
	isCounted bool
}

func (s *Server) postJobStream(writer http.ResponseWriter, request request) error {
	writer.Header().Set("Connection", "close")
	defer s.jobStreamCount.Add(-1)
	streamCount := int(s.jobStreamCount.Add(1))
	if streamCount > s.limits.jobStreams {
		return newError(client.CodeOverloaded, "this node already has %d job streams; retry later, or submit with PUT /v1/jobs/{id}", s.limits.jobStreams)
	}
	stream := &jobStream{
		server: s, request: request, controller: http.NewResponseController(writer),
		results: make(chan streamResult, maxQueuedAnswers), cancels: map[uint64]context.CancelFunc{},
	}
	err := stream.controller.EnableFullDuplex()
	if err != nil {
		return err
	}
	// A client that has no job to send has not stalled.
	getConnection(request.Request).isBodyIncomplete.Store(false)
	if request.Header.Get("Expect") != "" {
		writer.WriteHeader(http.StatusContinue)
	}
	writer.Header().Set("Content-Type", "application/x-ndjson")
	writer.WriteHeader(http.StatusOK)
	_ = stream.controller.Flush() // A failed write cancels the request's context.
	go func() {
		stream.readLines()
		stream.jobs.Wait()
		close(stream.results)
	}()
	stream.writeAnswers(writer)
	return nil
}

// Read reads the request's body. The timeout applies to each call, and not to the whole body.
func (s *jobStream) Read(buffer []byte) (int, error) {
	if !s.request.credential.isExpired() {
		_ = s.controller.SetReadDeadline(time.Now().Add(streamReadTimeout))
	}
	// That may have replaced the deadline with which writeAnswers interrupts the read.
	err := s.request.Context().Err()
	if err != nil {
		return 0, err
	}
	return s.request.Body.Read(buffer)
}

func (s *jobStream) readLines() {
	reader := bufio.NewReaderSize(s, maxStreamLineSize)
	var readErr error
	for line := uint64(1); readErr == nil; line++ {
		var content []byte
		var err error
		content, readErr = reader.ReadSlice('\n')
		switch {
		case errors.Is(readErr, bufio.ErrBufferFull):
			err = newError(client.CodeTooLarge, "the line exceeds %d bytes; submit an input above %d bytes with PUT /v1/jobs/{id}", maxStreamLineSize, client.MaxStreamInputSize)
		case len(bytes.TrimSpace(content)) == 0:
		case readErr == nil || errors.Is(readErr, io.EOF):
			err = s.handleLine(line, bytes.TrimPrefix(content, []byte("\ufeff")))
		default:
			err = readErr
		}
		if err != nil {
			s.results <- streamResult{line: line, err: err}
		}
		for errors.Is(readErr, bufio.ErrBufferFull) {
			_, readErr = reader.ReadSlice('\n')
		}
	}
}

func (s *jobStream) handleLine(line uint64, content []byte) error {
	var fields client.StreamRequest
	// encoding/json would replace invalid UTF-8, and so submit the job under another ID.
	err := strictjson.Unmarshal(content, &fields, strictjson.RejectUnknownMembers(true))
	switch {
	case err != nil:
		return newError(client.CodeInvalidRequest, "the line is not the expected JSON object: %.512s", err.Error())
	case fields.Cancel != 0 && (fields.ID != "" || fields.Cancel >= line):
		return newError(client.CodeInvalidRequest, "cancel is %d; expected the number of an earlier line, and no id beside it", fields.Cancel)
	case fields.Cancel != 0:
		s.cancelJob(fields.Cancel)
		return nil
	case s.request.credential.isExpired():
		return newError(client.CodeUnauthorized, "the guest token of this stream has expired")
	}
	submission, err := parseStreamRequest(&fields)
	if err != nil {
		return err
	}
	err = s.server.admitJobRequest()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(s.request.Context())
	s.mutex.Lock()
	s.cancels[line] = cancel
	s.mutex.Unlock()
	includesPhases, program, parameters := fields.IncludesPhases, fields.Program, fields.Parameters // The closure must not keep fields.Input.
	s.jobs.Go(func() {
		var job *client.Job
		err := s.server.resolveNames(ctx, &submission, program, &parameters)
		if err == nil {
			job, err = s.server.runSubmission(ctx, submission, includesPhases)
		}
		s.cancelJob(line)
		s.results <- streamResult{line: line, job: job, err: err, isCounted: true}
	})
	return nil
}

func parseStreamRequest(fields *client.StreamRequest) (node.Submission, error) {
	err := model.ValidateJobID(fields.ID)
	if err != nil {
		return node.Submission{}, newError(client.CodeInvalidRequest, "%v", err)
	}
	if len(fields.Input) > client.MaxStreamInputSize {
		return node.Submission{}, newError(client.CodeTooLarge, "input has %d bytes; submit one above %d bytes with PUT /v1/jobs/{id}", len(fields.Input), client.MaxStreamInputSize)
	}
	wait, waitErr := parseDurationText("wait", cmp.Or(fields.Wait, "0"))
	// Unlike a bytes.Reader, net.Buffers releases the input once the device has copied it.
	submission := node.Submission{ID: fields.ID, FileName: fields.FileName, Input: &net.Buffers{fields.Input}, InputSize: int64(len(fields.Input)), Wait: min(wait, maxWait)}
	return submission, cmp.Or(sheet.CheckJobID(fields.ID), waitErr)
}

func (s *jobStream) cancelJob(line uint64) {
	s.mutex.Lock()
	cancel := s.cancels[line]
	delete(s.cancels, line)
	s.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

// writeAnswers returns when the body has ended and every job has its answer.
func (s *jobStream) writeAnswers(writer io.Writer) {
	buffer := bufio.NewWriterSize(writer, maxWriteSize)
	encoder := json.NewEncoder(buffer)
	for canceled := s.request.Context().Done(); ; {
		select {
		case <-canceled:
			canceled = nil
			_ = s.controller.SetReadDeadline(time.Now())
		case result, isOpen := <-s.results:
			if !isOpen {
				return
			}
			runtime.Gosched() // Jobs that have ended together share one write.
			_ = s.controller.SetWriteDeadline(time.Now().Add(transferTimeout))
			s.encodeAnswer(encoder, result)
			for range len(s.results) {
				s.encodeAnswer(encoder, <-s.results)
			}
			// A failed write cancels the request's context, which ends all jobs.
			_ = buffer.Flush()
			_ = s.controller.Flush()
		}
	}
}

func (s *jobStream) encodeAnswer(encoder *json.Encoder, result streamResult) {
	answer := client.StreamAnswer{Line: result.line, Job: result.job}
	if result.err == nil {
		answer.StatusCode = getJobStatusCode(result.job)
	} else {
		answer.Error, answer.StatusCode = s.server.reportError(s.request, result.err)
		answer.Job = answer.Error.Job
	}
	if answer.StatusCode == http.StatusTooManyRequests {
		answer.RetryAfterSeconds = retryAfterSeconds
	}
	_ = encoder.Encode(&answer)
	if result.isCounted {
		s.server.jobRequestCount.Add(-1)
	}
}
