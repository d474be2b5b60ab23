package shared

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	minListingLifetime = time.Minute
	// listingLifetimeFactor is the lifetime of a listing or its error, as a multiple of its duration.
	listingLifetimeFactor = 20
	maxErrorLifetime      = 30 * time.Second
)

// listingCache holds the latest result of listLogs. Only the function that group runs accesses the other fields.
type listingCache struct {
	group      singleflight.Group
	historyKey string
	expiryTime time.Time
	listing    *logListing
	err        error
}

// PollFiles is List for a caller that repeats it. It reads the latest version of each name, but shares its listings
// of the mesh, so it finds a name or a conflict that only a returning device has brought after the listing's lifetime.
func (s *Service) PollFiles(ctx context.Context) ([]File, error) {
	return s.listFiles(ctx, s.listLogsCached)
}

func (s *Service) listLogsCached(ctx context.Context) (*logListing, error) {
	cache := &s.pollCache
	results := cache.group.DoChan("", func() (any, error) {
		if startTime, historyKey := time.Now(), s.getHistoryKey(); historyKey != cache.historyKey || !startTime.Before(cache.expiryTime) {
			cache.listing, cache.err = s.listLogs(context.WithoutCancel(ctx)) // In a large mesh the listing outlasts a request.
			lifetime := listingLifetimeFactor * time.Since(startTime)
			if cache.err == nil {
				lifetime = max(lifetime, minListingLifetime)
			} else {
				lifetime = min(lifetime, maxErrorLifetime)
			}
			cache.historyKey, cache.expiryTime = historyKey, time.Now().Add(lifetime)
		}
		return cache.listing, cache.err
	})
	select {
	case result := <-results:
		listing, _ := result.Val.(*logListing)
		return listing, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
