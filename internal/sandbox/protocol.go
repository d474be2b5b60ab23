package sandbox

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"cepheid.example/ceres/internal/model"
)

// The pool writes one frame to an executor's stdin and reads one from its
// stdout. A frame is a fixed-size header followed by byte strings whose sizes
// the header gives.

// executorVariable marks a process as an executor. Its value is protocolVersion,
// because an upgrade can replace the binary under a running pool.
const (
	executorVariable = "CERES_SANDBOX_EXECUTOR"
	protocolVersion  = "1"
)

type operation uint8

const (
	operationCompile operation = iota // compile Program from Path into the cache
	operationLoad                     // load Program from Path and the cache
	operationUnload                   // release Program
	operationRun                      // run the loaded Program on Input, or on the file at Path
)

type requestHeader struct {
	Operation     operation
	Program       model.BlobRef
	InputRef      model.BlobRef
	PathSize      uint32
	InlineSize    uint32
	CacheCapacity int64
}

type status uint8

const (
	statusOK status = iota
	statusCacheMiss
	statusInvalidModule
	statusCorruptProgram
	statusCorruptInput
	statusDeviceFailure
)

// responseHeader is followed by the inline output and then by the guest's
// stderr or, unless Status is statusOK, an error message.
type responseHeader struct {
	Status      status
	Limit       model.Limit
	ExitCode    uint32
	OutputRef   model.BlobRef
	PeakMemory  uint32
	GuestTime   time.Duration // CPU time of this run
	ProcessTime time.Duration // the executor's CPU clock when it replied
	InlineSize  uint32
	MessageSize uint32
}

type executorRequest struct {
	requestHeader
	path  string
	input []byte
}

type executorResponse struct {
	responseHeader
	output  []byte
	message []byte
}

// maxRetainedFrameSize bounds the buffer that a frameStream keeps between frames.
const maxRetainedFrameSize = 2 * model.MaxInlineSize

// frameStream is one end of the pipes. A frame that fits in the pipe costs one
// write and one read.
type frameStream struct {
	reader io.Reader
	writer io.Writer
	buffer []byte
}

func (s *frameStream) writeRequest(request *executorRequest) error {
	request.PathSize, request.InlineSize = uint32(len(request.path)), uint32(len(request.input))
	return s.writeFrame(&request.requestHeader, []byte(request.path), request.input)
}

// readRequest returns a request whose input is valid until the next call on s.
func (s *frameStream) readRequest() (request executorRequest, err error) {
	body, err := s.readFrame(&request.requestHeader, func() uint32 { return request.PathSize + request.InlineSize })
	if err == nil {
		request.path, request.input = string(body[:request.PathSize]), body[request.PathSize:]
	}
	return request, err
}

func (s *frameStream) writeResponse(response *executorResponse) error {
	response.InlineSize, response.MessageSize = uint32(len(response.output)), uint32(len(response.message))
	return s.writeFrame(&response.responseHeader, response.output, response.message)
}

func (s *frameStream) readResponse() (response executorResponse, err error) {
	body, err := s.readFrame(&response.responseHeader, func() uint32 { return response.InlineSize + response.MessageSize })
	if err == nil {
		response.output = append([]byte(nil), body[:response.InlineSize]...)
		response.message = append([]byte(nil), body[response.InlineSize:]...)
	}
	return response, err
}

func (s *frameStream) writeFrame(header any, first, second []byte) error {
	frame, err := binary.Append(s.buffer[:0], binary.LittleEndian, header)
	if err != nil {
		return err
	}
	frame = append(append(frame, first...), second...)
	s.retainBuffer(frame)
	_, err = s.writer.Write(frame)
	return err
}

// readFrame decodes header and returns the body. The peers alternate, so the
// pipe never holds bytes of a later frame.
func (s *frameStream) readFrame(header any, getBodySize func() uint32) ([]byte, error) {
	headerSize := binary.Size(header)
	frame := slices.Grow(s.buffer[:0], 4<<10)
	receivedSize, err := io.ReadAtLeast(s.reader, frame[:cap(frame)], headerSize)
	if err != nil {
		return nil, err
	}
	frame = frame[:receivedSize]
	if _, err := binary.Decode(frame, binary.LittleEndian, header); err != nil {
		return nil, err
	}
	frameSize := headerSize + int(getBodySize())
	frame = slices.Grow(frame, frameSize-receivedSize)[:frameSize]
	s.retainBuffer(frame)
	_, err = io.ReadFull(s.reader, frame[receivedSize:])
	return frame[headerSize:], err
}

func (s *frameStream) retainBuffer(frame []byte) {
	if cap(frame) <= maxRetainedFrameSize {
		s.buffer = frame
	}
}
