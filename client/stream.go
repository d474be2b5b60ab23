package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync"
	"time"

	fastjson "github.com/segmentio/encoding/json"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// MaxStreamInputSize is the largest input in a job stream. A larger one would delay the jobs behind it.
	MaxStreamInputSize = model.MaxInlineSize
	// maxUnsentSize bounds the lines that wait for the connection of a job stream.
	maxUnsentSize = 4 << 20
	// streamIdleTimeout is the least time without a new line after which a job stream ends.
	streamIdleTimeout = 5 * time.Second
	answerBufferSize  = 64 << 10
)

// StreamRequest is a line of the body of POST /v1/job-stream: a submission, or only Cancel.
type StreamRequest struct {
	ID             string `json:"id,omitempty"`
	Program        string `json:"program,omitempty"` // sha256:HEX
	Input          []byte `json:"input,omitempty"`
	Wait           string `json:"wait,omitempty"`
	IncludesPhases bool   `json:"phases,omitempty"`
	Parameters
	FileName string `json:"file,omitempty"`
	// Cancel is the number of an earlier line whose client no longer waits.
	Cancel uint64 `json:"cancel,omitempty"`
}

// StreamAnswer is a line of the response to POST /v1/job-stream: what a PUT of that job would have returned.
type StreamAnswer struct {
	Line              uint64 `json:"line"` // of the request, counting from 1
	StatusCode        int    `json:"status"`
	Job               *Job   `json:"job,omitempty"`
	Error             *Error `json:"error,omitempty"`
	RetryAfterSeconds int    `json:"retry_after,omitempty"`
}

func (a *StreamAnswer) getResult() (*Job, error) {
	if a.Error == nil {
		return a.Job, nil
	}
	a.Error.StatusCode, a.Error.Job, a.Error.RetryAfter = a.StatusCode, a.Job, time.Duration(a.RetryAfterSeconds)*time.Second
	return nil, a.Error
}

type streamState int

const (
	// streamOpening lasts until the response begins, which a proxy that buffers requests never lets happen.
	streamOpening streamState = iota
	streamOpen
	// streamDraining accepts no submission, and ends with the last answer.
	streamDraining
)

// jobStream is one POST /v1/job-stream, and the body of that request.
type jobStream struct {
	cancelRequest context.CancelFunc

	mutex       sync.Mutex
	readable    sync.Cond
	state       streamState
	unsent      bytes.Buffer
	lineCount   uint64
	answerCount uint64
	calls       map[uint64]*streamCall // by line number
}

// streamCall is a submission that awaits its answer.
type streamCall struct {
	line               uint64
	initialAnswerCount uint64
	done               chan struct{} // closed when job or err is set
	job                *Job
	err                error
}

// findOpenStream returns nil if no stream is open. With shouldOpen it then opens one in the background, for later submissions.
func (c *Client) findOpenStream(shouldOpen bool) *jobStream {
	current, state := c.stream.Load(), streamDraining
	if current != nil {
		state = current.getState()
	}
	if state == streamOpen {
		return current
	}
	if state == streamDraining && shouldOpen {
		ctx, cancel := context.WithCancel(context.Background())
		next := &jobStream{cancelRequest: cancel, calls: map[uint64]*streamCall{}}
		next.readable.L = &next.mutex
		if c.stream.CompareAndSwap(current, next) {
			next.scheduleIdleCheck(0)
			go c.runStream(ctx, next)
		}
	}
	return nil
}

// runStream leaves a refused stream in streamOpening, so that its idle timeout delays the next attempt.
func (c *Client) runStream(ctx context.Context, s *jobStream) {
	response, err := c.openResponse(ctx, http.MethodPost, "/v1/job-stream", s)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return
	}
	s.mutex.Lock()
	s.state = max(s.state, streamOpen)
	s.mutex.Unlock()

	err = s.readAnswers(response.Body)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, call := range s.calls {
		s.finishCallLocked(call, nil, &ConnectionError{Err: err})
	}
	s.drainLocked()
}

func (s *jobStream) readAnswers(body io.Reader) error {
	scanner := bufio.NewScanner(body)
	scanner.Buffer(make([]byte, answerBufferSize), maxResponseSize)
	for scanner.Scan() {
		var answer StreamAnswer
		err := fastjson.Unmarshal(scanner.Bytes(), &answer)
		if err != nil || answer.Job == nil && answer.Error == nil {
			return fmt.Errorf("the job stream has the line %.80q; expected an answer", scanner.Bytes())
		}
		job, err := answer.getResult()
		s.mutex.Lock()
		s.answerCount++
		if call := s.calls[answer.Line]; call != nil {
			s.finishCallLocked(call, job, err)
		}
		s.mutex.Unlock()
	}
	return cmp.Or(scanner.Err(), io.ErrUnexpectedEOF)
}

// Read returns the lines that have accumulated during the previous write. No timer holds a line back.
func (s *jobStream) Read(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.unsent.Len() == 0 && !s.hasEndedLocked() {
		s.readable.Wait()
		// Submitters that are already runnable add their lines to this write.
		s.mutex.Unlock()
		runtime.Gosched()
		s.mutex.Lock()
	}
	return s.unsent.Read(buffer)
}

// startCall returns nil if the stream cannot take the submission.
func (s *jobStream) startCall(request *StreamRequest) *streamCall {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state != streamOpen || s.unsent.Len() >= maxUnsentSize {
		return nil
	}
	s.writeLineLocked(request)
	call := &streamCall{line: s.lineCount, initialAnswerCount: s.answerCount, done: make(chan struct{})}
	s.calls[call.line] = call
	return call
}

func (s *jobStream) writeLineLocked(request *StreamRequest) {
	line, _ := fastjson.Append(s.unsent.AvailableBuffer(), request, 0) // No value of this type fails.
	s.unsent.Write(append(line, '\n'))
	s.lineCount++
	s.readable.Signal()
}

func (s *jobStream) awaitAnswer(ctx context.Context, call *streamCall) (*Job, error) {
	select {
	case <-call.done:
	case <-ctx.Done():
		s.cancelCall(call, ctx.Err())
	}
	return call.job, call.err
}

func (s *jobStream) cancelCall(call *streamCall, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.calls[call.line] == nil {
		return
	}
	s.writeLineLocked(&StreamRequest{Cancel: call.line})
	s.finishCallLocked(call, nil, &ConnectionError{Err: cause})
	// A connection that was silent throughout the call may be broken, so a retry must not use it.
	if s.answerCount == call.initialAnswerCount {
		s.drainLocked()
	}
}

func (s *jobStream) finishCallLocked(call *streamCall, job *Job, err error) {
	call.job, call.err = job, err
	close(call.done)
	delete(s.calls, call.line)
	if s.state == streamDraining {
		s.drainLocked()
	}
}

func (s *jobStream) drainLocked() {
	s.state = streamDraining
	if s.hasEndedLocked() {
		s.cancelRequest()
		s.readable.Signal()
	}
}

func (s *jobStream) hasEndedLocked() bool { return s.state == streamDraining && len(s.calls) == 0 }

func (s *jobStream) drainCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drainLocked()
}

func (s *jobStream) getState() streamState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

func (s *jobStream) scheduleIdleCheck(lineCount uint64) {
	time.AfterFunc(streamIdleTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.lineCount == lineCount && len(s.calls) == 0 {
			s.drainLocked()
		} else {
			s.scheduleIdleCheck(s.lineCount)
		}
	})
}
