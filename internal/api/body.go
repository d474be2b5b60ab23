package api

import (
	"bytes"
	"io"
	"net/http"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// maxBufferedBodySize bounds the bytes of request bodies that readBody holds in memory.
const maxBufferedBodySize = 4 * model.MaxPayloadSize

// meteredReader charges bytes as they arrive, so that a stalled upload holds no more than it has sent.
type meteredReader struct {
	io.Reader
	server      *Server
	chargedSize int64
}

func (r *meteredReader) Read(buffer []byte) (int, error) {
	size, err := r.Reader.Read(buffer)
	r.chargedSize += int64(size)
	if r.server.bufferedBodySize.Add(int64(size)) > maxBufferedBodySize {
		return size, newError(client.CodeOverloaded, "this node already holds %d MiB of uploads; wait for the Retry-After interval", maxBufferedBodySize>>20)
	}
	return size, err
}

// readBody returns the whole body of a request. The caller calls release once it no longer needs the bytes.
func (s *Server) readBody(request request) (body []byte, release func(), err error) {
	err = checkPayloadSize(request.ContentLength)
	if err != nil {
		return nil, nil, err
	}
	if buffered, isBuffered := request.Body.(*bufferedBody); isBuffered {
		return buffered.content, func() {}, nil
	}
	reader := &meteredReader{Reader: io.LimitReader(request.Body, model.MaxPayloadSize+1), server: s}
	release = func() { s.bufferedBodySize.Add(-reader.chargedSize) }
	body, err = io.ReadAll(reader)
	if err == nil {
		err = checkPayloadSize(int64(len(body)))
	}
	if err != nil {
		release()
		return nil, nil, err
	}
	return body, release, nil
}

// readProgramAndInput returns the program parameter and the body of a request. The caller calls release as for readBody.
func (s *Server) readProgramAndInput(request request) (program model.Digest, input []byte, release func(), err error) {
	program, err = parseProgramDigest(request.query)
	if err != nil {
		return program, nil, nil, err
	}
	input, release, err = s.readBody(request)
	return program, input, release, err
}

// bufferedBody is a body that readBody has charged already.
type bufferedBody struct {
	io.Reader
	content []byte
}

// deriveJobID gives a request the job ID of its program and body.
func (s *Server) deriveJobID(handle handler) handler {
	return func(writer http.ResponseWriter, request request) error {
		program, input, release, err := s.readProgramAndInput(request)
		if err != nil {
			return err
		}
		defer release()
		request.jobID, request.Body = client.DeriveJobID(program.String(), input), &bufferedBody{bytes.NewReader(input), input}
		return handle(writer, request)
	}
}
