package client

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

const (
	// proofTimeout bounds the wait for a proof, because http.Transport does not cancel a dial with its request.
	proofTimeout = time.Minute
	// maxProofResponseSize bounds the headers and body of a proof.
	maxProofResponseSize = 4 << 10
)

// ErrUnverifiedNode reports a server that did not prove that it is the node of the data
// directory. It is wrapped in a [ConnectionError], and the server has received no token.
var ErrUnverifiedNode = errors.New("the server is not the node of this data directory, so the token was not sent; start or restart the node")

// dialFunc opens a connection to address.
type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// ComputeProof returns the body of GET /v1/proof?nonce=NONCE on the node with token that
// has published address. The address keeps the owner of a former port from relaying the request.
func ComputeProof(token, address, nonce string) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte("proof " + address + " " + nonce))
	return hex.EncodeToString(mac.Sum(nil))
}

// makeVerifyingDialer returns a dialFunc whose connections lead to a holder of token. The
// proof and the later requests share one connection, which a crash of the node closes.
func makeVerifyingDialer(token string) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, proofTimeout)
		defer cancel()
		socket, err := newDialer().DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		stopWatchingContext := context.AfterFunc(ctx, func() { _ = socket.Close() })
		err = verifyServer(socket, address, token)
		if !stopWatchingContext() {
			err = ctx.Err()
		}
		if err != nil {
			_ = socket.Close()
			return nil, fmt.Errorf("verify %s: %w", address, err)
		}
		return socket, nil
	}
}

func verifyServer(socket net.Conn, address, token string) error {
	nonce := rand.Text()
	if _, err := fmt.Fprintf(socket, "GET /v1/proof?nonce=%s HTTP/1.1\r\nHost: %s\r\n\r\n", nonce, address); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(socket, maxProofResponseSize)), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	proof, err := io.ReadAll(response.Body)
	if err != nil || !hmac.Equal(proof, []byte(ComputeProof(token, address, nonce))) {
		return ErrUnverifiedNode
	}
	return nil
}
