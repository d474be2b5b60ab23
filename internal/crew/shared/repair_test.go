package shared

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// blockedMesh has a blocked shard, which holds only hiddenID, while isBlocked is set.
type blockedMesh struct {
	*sheettest.SharedMesh
	isBlocked       bool
	hiddenID        string
	listingDuration time.Duration
}

func (m *blockedMesh) ListPage(ctx context.Context, filter model.ListFilter, from model.JobKey) (model.ListPage, error) {
	time.Sleep(m.listingDuration)
	page, err := m.SharedMesh.ListPage(ctx, filter, from)
	if m.isBlocked {
		page.Jobs = slices.DeleteFunc(page.Jobs, func(job model.ListedJob) bool { return job.ID == m.hiddenID })
		page.Failures = []model.ShardFailure{{Cause: model.CauseShardBlocked}}
	}
	return page, err
}

func TestBlockedShardStopsNoLookupAfterTheMildStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := &blockedMesh{SharedMesh: newMesh(), hiddenID: formatVersionLog(testName) + "5"}
		publishVersions(t, NewService(mesh), "1", "2", "3", "4", "5")
		mesh.DeleteJob(formatVersionLog(testName) + "2")
		mesh.DeleteJob(formatVersionLog(testName) + "4")
		mesh.Policy, mesh.isBlocked = model.Policy{TrustedBefore: 9}, true
		service := NewService(mesh)
		requireContent(t, "5", service) // Only the listing lacks it.
		_, err := service.List(t.Context())
		requireNoError(t, err)
		mesh.isBlocked = false
		time.Sleep(maxErrorLifetime)
		requireContent(t, "5", service, NewService(mesh))
		if service.isRepairPartial(&mesh.Policy) {
			t.Error("the repair is partial after a complete listing; expected it to be finished")
		}
	})
}

// The cached listing still lacks the returned shard.
func TestVersionBeyondAGapIsReadOnceItsShardReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prefix := formatVersionLog(testName)
		mesh := &blockedMesh{SharedMesh: newMesh(), hiddenID: prefix + "4", listingDuration: time.Second}
		publishVersions(t, NewService(mesh), "1", "2", "3", "4")
		mesh.DeleteJob(prefix + "2")
		mesh.DeleteJob(prefix + "3")
		mesh.Policy, mesh.isBlocked, mesh.BlockedPrefix = model.Policy{TrustedBefore: 9}, true, mesh.hiddenID
		service := NewService(mesh)
		if _, err := service.findFile(t.Context(), testName); !isBlockedShard(err) {
			t.Fatalf("the first lookup returned %v; expected a blocked shard", err)
		}
		mesh.isBlocked, mesh.BlockedPrefix = false, ""
		requireContent(t, "4", service)
	})
}

func TestBlockedShardStopsLookupsOnlyUntilAForkIsChecked(t *testing.T) {
	winner, _ := forkMesh(t, []string{"a"}, nil)
	mesh := &blockedMesh{SharedMesh: winner, isBlocked: true}
	if _, err := NewService(mesh).findFile(t.Context(), testName); !isBlockedShard(err) {
		t.Fatalf("the first lookup after the fork returned %v; expected a blocked shard", err)
	}
	requireContent(t, "a", NewService(winner))
	requireContent(t, "a", NewService(mesh))
}

// checkBlockedVersion looks up a name whose latest version is in a blocked shard, after gapLength lost ones.
// Unless hasRecords is set, no version has the record of its publication, as under an earlier release.
func checkBlockedVersion(t *testing.T, gapLength int, hasRecords bool) error {
	t.Helper()
	prefix := formatVersionLog(testName)
	mesh := &blockedMesh{SharedMesh: newMesh(), hiddenID: prefix + strconv.Itoa(gapLength+2)}
	for index := range gapLength + 2 {
		publishVersions(t, NewService(mesh), strconv.Itoa(index+1))
	}
	listing, err := NewService(mesh).listLogs(t.Context())
	requireNoError(t, err)
	for _, version := range listing.publications[testName] {
		if !hasRecords {
			mesh.DeleteJob(fmt.Sprintf("%s%s/%s/%d", publicationPrefix, testName, version.computeHash(), version.index))
		}
	}
	for index := range gapLength {
		mesh.DeleteJob(prefix + strconv.Itoa(index+2))
	}
	mesh.Policy, mesh.isBlocked, mesh.BlockedPrefix = model.Policy{TrustedBefore: 9}, true, mesh.hiddenID
	if file, err := NewService(mesh).findFile(t.Context(), testName); !isBlockedShard(err) {
		return errors.Join(fmt.Errorf("the lookup returned version %d; expected a blocked shard", file.Version), err)
	}
	return nil
}

func TestBlockedVersionAfterAGapStopsItsLookup(t *testing.T) {
	for gapLength := range maxProbedGap + 1 {
		requireNoError(t, checkBlockedVersion(t, gapLength, false))
		requireNoError(t, checkBlockedVersion(t, gapLength, true))
	}
}

func TestBlockedVersionAfterALongGapStopsItsLookup(t *testing.T) {
	requireNoError(t, checkBlockedVersion(t, maxProbedGap+2, true))
	requireNoError(t, checkBlockedVersion(t, 10*maxProbedGap, true))
}

func TestUnrecordedVersionAfterALongGapStopsItsLookup(t *testing.T) {
	knownbug.Expect(t, checkBlockedVersion(t, maxProbedGap+2, false))
}
