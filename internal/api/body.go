package api

import (
	"io"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// MaxBufferedBodySize bounds the bytes of request bodies that readBody holds in memory.
const MaxBufferedBodySize = 4 * model.MaxPayloadSize

// meteredReader charges bytes as they arrive, so that a stalled upload holds no more than it has sent.
type meteredReader struct {
	io.Reader
	server      *Server
	chargedSize int64
}

func (r *meteredReader) Read(buffer []byte) (int, error) {
	size, err := r.Reader.Read(buffer)
	r.chargedSize += int64(size)
	if r.server.bufferedBodySize.Add(int64(size)) > MaxBufferedBodySize {
		return size, newError(client.CodeOverloaded, "this node already holds %d MiB of uploads; wait for the Retry-After interval", MaxBufferedBodySize>>20)
	}
	return size, err
}

// readBody returns the whole body of a request. The caller calls release once it no longer needs the bytes.
func (s *Server) readBody(request request) (body []byte, release func(), err error) {
	err = checkPayloadSize(request.ContentLength)
	if err != nil {
		return nil, nil, err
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
