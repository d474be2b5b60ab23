package api

import (
	"net/http"
	"sync"
	"time"

	"cepheid.example/ceres/client"
)

// nameLifetimeFactor is how many times the duration of a reading its names are reused, because it receives two days of sheets.
const nameLifetimeFactor = 500

// nameCache has the last names that the node has read. Its mutex lets one request read at a time.
type nameCache struct {
	mutex      sync.Mutex
	names      *client.Names
	expiryTime time.Time
}

// getNames also answers while the node is cut off, from what it last read.
func (s *Server) getNames(writer http.ResponseWriter, request request) error {
	names, err := s.loadNames(request)
	if names == nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, names)
}

func (s *Server) loadNames(request request) (*client.Names, error) {
	cache := &s.names
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.names != nil && (time.Now().Before(cache.expiryTime) || !s.config.Device.GetStatus().HasMajority) {
		return cache.names, nil
	}
	if err := s.waitForSumSlot(request.Context()); err != nil {
		return cache.names, err
	}
	defer func() { <-s.sumSlot }()
	start := time.Now()
	names, err := s.sheets.ListNames(request.Context())
	if err == nil {
		cache.names = &names
		if len(names.Items) > 0 {
			cache.expiryTime = start.Add(min(nameLifetimeFactor*time.Since(start), time.Hour))
		}
	}
	return cache.names, err
}
