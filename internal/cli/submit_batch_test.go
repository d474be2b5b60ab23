package cli

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/client"
)

func TestSlowUploadsAreRepeatedOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &batch{session: &session{flags: &meshFlags{Timeout: 15 * time.Second}}}
		var uploadCount atomic.Int32
		upload := func(time.Duration) (*client.Job, error) {
			uploadCount.Add(1)
			defer uploadCount.Add(-1)
			time.Sleep(30 * time.Second)
			if uploadCount.Load() == 1 {
				return &client.Job{}, nil
			}
			time.Sleep(90 * time.Second)
			return nil, &client.Error{Code: client.CodeTimeout, StatusCode: http.StatusServiceUnavailable}
		}
		var items sync.WaitGroup
		for range 8 {
			items.Go(func() { _, _ = saveItem(b, upload) })
		}
		items.Wait()
		if count := b.savedCount.Load(); count != 8 {
			t.Errorf("%d jobs are saved; expected 8", count)
		}
	})
}
