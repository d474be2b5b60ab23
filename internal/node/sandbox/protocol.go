package sandbox

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"strconv"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// The pool writes a batch of frames to an executor's stdin and reads one frame
// per started request from its stdout. A frame is a fixed-size header followed by
// byte strings whose sizes the header gives. An executor announces with a first
// response that it has started, has its memory and is confined.

// executorVariable marks a process as an executor. Its value is protocolVersion,
// because an upgrade can replace the binary under a running pool.
const (
	executorVariable = "CERES_SANDBOX_EXECUTOR"
	protocolVersion  = "7"
)

// startMarker precedes an executor's first frame. The package initializers of a
// program that embeds a node run earlier, and may have written to stdout.
const startMarker = "CERES_SANDBOX_FRAMES\n"

// executorSettings is the command line of an executor.
type executorSettings struct {
	cacheDirectory, inputDirectory, outputPath string
	memoryCap                                  int
	// isCompiler permits writes to the cache. Such an executor runs no guest.
	isCompiler bool
}

func (s *executorSettings) formatArguments() []string {
	return []string{s.cacheDirectory, s.inputDirectory, s.outputPath, strconv.Itoa(s.memoryCap), strconv.FormatBool(s.isCompiler)}
}

func parseExecutorSettings(version string, arguments []string) (*executorSettings, error) {
	if version != protocolVersion || len(arguments) != 5 {
		return nil, fmt.Errorf("%s is %q, expected %q: the binary changed, so restart the node", executorVariable, version, protocolVersion)
	}
	memoryCap, err := strconv.Atoi(arguments[3])
	return &executorSettings{arguments[0], arguments[1], arguments[2], memoryCap, arguments[4] == "true"}, err
}

type operation uint8

const (
	operationCompile          operation = iota // compile Program from Path into the cache
	operationLoad                              // load Program from Path and the cache
	operationUnload                            // release Program
	operationRun                               // run the loaded Program on Input, or on the file at Path
	operationMeasure                           // measure Speed
	operationMeasureSustained                  // measure Speed over sustainedRunTime
)

type requestHeader struct {
	Operation       operation
	HasNext         bool // another request of the batch follows
	Program         model.BlobRef
	InputRef        model.BlobRef
	PathSize        uint32
	ParametersSize  uint32
	SharedPathsSize uint32
	InlineSize      uint32
	CacheCapacity   int64
}

type status uint8

const (
	statusOK status = iota
	statusUnusableEntry
	statusInvalidModule
	statusCorruptProgram
	statusCorruptInput
	statusDeviceFailure
)

// responseHeader is followed by the inline output and then by the guest's
// stderr or, unless Status is statusOK, an error message.
type responseHeader struct {
	Status        status
	HasNext       bool // the executor starts the next request of the batch
	Limit         model.Limit
	ExitCode      uint32
	OutputRef     model.BlobRef
	PeakMemory    uint32
	FailureSource FailureSource
	Speed         uint32
	Confinement   Confinement   // only in the announcement of the start
	GuestTime     time.Duration // CPU time of this run
	ProcessTime   time.Duration // the executor's CPU clock when it replied
	InlineSize    uint32
	MessageSize   uint32
}

type executorRequest struct {
	requestHeader
	path        string
	input       []byte
	parameters  model.Parameters
	sharedPaths string // separated by NUL
}

type executorResponse struct {
	responseHeader
	output  []byte
	message []byte
}

// maxRetainedFrameSize bounds the buffer that a frameStream keeps between frames.
const maxRetainedFrameSize = 2 * model.MaxInlineSize

// frameStream is one end of the pipes.
type frameStream struct {
	reader *bufio.Reader
	writer io.Writer
	buffer []byte // the frames of one write
}

func (s *frameStream) writeRequests(requests []executorRequest) error {
	for index := range requests {
		request := &requests[index]
		request.HasNext, request.PathSize, request.InlineSize = index+1 < len(requests), uint32(len(request.path)), uint32(len(request.input))
		request.ParametersSize, request.SharedPathsSize = uint32(len(request.parameters)), uint32(len(request.sharedPaths))
		s.appendFrame(&request.requestHeader, []byte(request.path+string(request.parameters)+request.sharedPaths), request.input)
	}
	return s.flush()
}

// readRequests reads a whole batch, because the pool reads no response before it has written all of it.
func (s *frameStream) readRequests() (requests []executorRequest, err error) {
	for {
		var request executorRequest
		body, err := s.readFrame(&request.requestHeader, func() uint32 {
			return request.PathSize + request.ParametersSize + request.SharedPathsSize + request.InlineSize
		})
		if err != nil {
			return nil, err
		}
		request.path, body = string(body[:request.PathSize]), body[request.PathSize:]
		request.parameters, body = model.Parameters(body[:request.ParametersSize]), body[request.ParametersSize:]
		request.sharedPaths, request.input = string(body[:request.SharedPathsSize]), body[request.SharedPathsSize:]
		requests = append(requests, request)
		if !request.HasNext {
			return requests, nil
		}
	}
}

func (s *frameStream) writeResponse(response *executorResponse) error {
	response.InlineSize, response.MessageSize = uint32(len(response.output)), uint32(len(response.message))
	s.appendFrame(&response.responseHeader, response.output, response.message)
	return s.flush()
}

func (s *frameStream) readResponse() (response executorResponse, err error) {
	body, err := s.readFrame(&response.responseHeader, func() uint32 { return response.InlineSize + response.MessageSize })
	if err == nil && response.InlineSize > 0 {
		response.output = body[:response.InlineSize:response.InlineSize]
	}
	if err == nil && response.MessageSize > 0 {
		response.message = body[response.InlineSize:]
	}
	return response, err
}

func (s *frameStream) writeAnnouncement(announcement *executorResponse) error {
	s.buffer = append(s.buffer, startMarker...)
	return s.writeResponse(announcement)
}

// readAnnouncement discards the bytes before startMarker.
func (s *frameStream) readAnnouncement() (executorResponse, error) {
	for {
		prefix, err := s.reader.Peek(len(startMarker))
		if err != nil {
			return executorResponse{}, err
		}
		if string(prefix) == startMarker {
			_, _ = s.reader.Discard(len(startMarker)) // cannot fail for buffered bytes
			return s.readResponse()
		}
		_, _ = s.reader.Discard(1)
	}
}

func (s *frameStream) appendFrame(header any, first, second []byte) {
	s.buffer, _ = binary.Append(s.buffer, binary.LittleEndian, header) // fails only for a type without a fixed size
	s.buffer = append(append(s.buffer, first...), second...)
}

func (s *frameStream) flush() error {
	_, err := s.writer.Write(s.buffer)
	s.buffer = s.buffer[:0]
	if cap(s.buffer) > maxRetainedFrameSize {
		s.buffer = nil
	}
	return err
}

// readFrame decodes header and returns the body.
func (s *frameStream) readFrame(header any, getBodySize func() uint32) ([]byte, error) {
	if err := binary.Read(s.reader, binary.LittleEndian, header); err != nil {
		return nil, err
	}
	body := make([]byte, getBodySize())
	_, err := io.ReadFull(s.reader, body)
	return body, err
}
