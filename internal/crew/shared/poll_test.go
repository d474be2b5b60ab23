package shared

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/protocol/model"
)

type listingCounter struct {
	*sheettest.SharedMesh
	listingCount int
}

func (c *listingCounter) ListPage(ctx context.Context, filter model.ListFilter, from model.JobKey) (model.ListPage, error) {
	if from == (model.JobKey{}) {
		c.listingCount++
	}
	return c.SharedMesh.ListPage(ctx, filter, from)
}

func TestPollsAfterAForkShareOneListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		winner, loser := forkMesh(t, []string{"a"}, []string{"b"})
		counter := &listingCounter{SharedMesh: winner}
		service := NewService(counter)
		for _, content := range []string{"c", "d", "e"} {
			publishVersions(t, NewService(winner), content)
			files, err := service.PollFiles(t.Context())
			if err != nil || len(files) != 1 || files[0].Content != model.MakeBlobRef([]byte(content)) || counter.listingCount != 1 {
				t.Fatalf("PollFiles returned %v, %v after %d listings; expected the content %q after 1", files, err, counter.listingCount, content)
			}
		}
		copyJobs(t, loser, winner)
		time.Sleep(minListingLifetime)
		if _, err := service.PollFiles(t.Context()); err == nil {
			t.Error("PollFiles succeeded after minListingLifetime; expected the conflict of the returned device")
		}
	})
}
