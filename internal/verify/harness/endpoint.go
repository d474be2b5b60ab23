package harness

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"cepheid.example/ceres/client"
)

// Endpoint is the HTTP API of one node process.
type Endpoint struct {
	NodeIndex int
	Client    *client.Client
}

// EndpointSet is a changing list of endpoints, with lock-free reads. A removal
// moves only the last endpoint, so the others keep their rank in a skewed load.
type EndpointSet struct {
	mutex     sync.Mutex
	endpoints atomic.Pointer[[]*Endpoint]
}

// List returns the current endpoints. The caller does not modify the slice.
func (s *EndpointSet) List() []*Endpoint {
	if endpoints := s.endpoints.Load(); endpoints != nil {
		return *endpoints
	}
	return nil
}

// Add appends endpoint, unless the set has it.
func (s *EndpointSet) Add(endpoint *Endpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.List(), endpoint) {
		s.endpoints.Store(new(append(slices.Clone(s.List()), endpoint)))
	}
}

// Remove removes endpoint, if the set has it.
func (s *EndpointSet) Remove(endpoint *Endpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.List(), endpoint); index >= 0 {
		endpoints := slices.Clone(s.List())
		endpoints[index] = endpoints[len(endpoints)-1]
		s.endpoints.Store(new(endpoints[:len(endpoints)-1]))
	}
}

// ReadEndpoints parses lines of the form "ADDRESS TOKEN". It skips empty lines
// and those that start with #. Nodes are indexed in the order of their lines.
func ReadEndpoints(reader io.Reader) (*EndpointSet, error) {
	var endpoints []*Endpoint
	lines := bufio.NewScanner(reader)
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		fields := strings.Fields(lines.Text())
		switch {
		case len(fields) == 0 || strings.HasPrefix(fields[0], "#"):
		case len(fields) != 2:
			return nil, fmt.Errorf("line %d has %d fields; expected an API address and a token", lineNumber, len(fields))
		case len(endpoints) == MaxNodeCount:
			return nil, fmt.Errorf("line %d exceeds the limit of %d endpoints", lineNumber, MaxNodeCount)
		default:
			endpoints = append(endpoints, &Endpoint{NodeIndex: len(endpoints), Client: client.New(fields[0], fields[1], withConnectionPool)})
		}
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	if len(endpoints) == 0 {
		return nil, fmt.Errorf("found no endpoints; expected lines of the form %q", "ADDRESS TOKEN")
	}
	set := &EndpointSet{}
	set.endpoints.Store(&endpoints)
	return set, nil
}
