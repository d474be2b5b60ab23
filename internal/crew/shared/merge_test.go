package shared

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// returnedDevice is a device of the losing side that has joined the winner.
type returnedDevice struct {
	*sheettest.SharedMesh
	superseded  node.SupersededOutcomes
	hasDisputes atomic.Bool
}

func (d *returnedDevice) GetStatus() node.Status {
	status := d.SharedMesh.GetStatus()
	status.Superseded, status.HasDisputes, status.IsReady = d.superseded, d.hasDisputes.Load(), !d.hasDisputes.Load()
	return status
}

// newSupersededDevice returns a device whose second version the winner has replaced.
func newSupersededDevice(t *testing.T, winner *sheettest.SharedMesh, version entry) *returnedDevice {
	t.Helper()
	device := &returnedDevice{SharedMesh: winner, superseded: node.SupersededOutcomes{Directory: t.TempDir(), Count: 1}}
	description, err := json.Marshal(map[string]any{"id": formatVersionLog(testName) + "2", "arguments": version.values})
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(device.superseded.Directory, "job.json"), description, 0o600))
	return device
}

func waitForMergeCheck() {
	time.Sleep(mergeCheckInterval)
	synctest.Wait()
}

func TestLookupFindsConflictOfLateDevice(t *testing.T) {
	winner, loser := forkMesh(t, []string{"a"}, []string{"b"})
	requireContent(t, "a", NewService(winner))
	copyJobs(t, loser, winner)
	requireNoError(t, checkLookupIsRefused(t, winner))
	if _, err := NewService(winner).List(t.Context()); err == nil {
		t.Error("List succeeded; expected a conflict")
	}
}

func TestLateDeviceStoresItsConflictForRunningDevices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		winner, loser := forkMesh(t, []string{"a"}, []string{"b"})
		running, device := NewService(winner), &returnedDevice{SharedMesh: winner}
		requireContent(t, "a", running)
		device.hasDisputes.Store(true)
		go NewService(device).RunMerges(t.Context())
		waitForMergeCheck()
		copyJobs(t, loser, winner)
		device.hasDisputes.Store(false)
		waitForMergeCheck()
		if file, err := running.findFile(t.Context(), testName); err == nil {
			t.Errorf("the lookup returned version %d; expected a conflict", file.Version)
		}
	})
}

func TestMergeFindsConflictOfEarlierRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		winner, loser := forkMesh(t, []string{"a"}, nil)
		digest := model.MakeBlobRef([]byte("b")).Digest.String()
		version, err := NewService(loser).writeEntry(t.Context(), formatVersionLog(testName), 2, "", string(client.SharedInput), digest, "1")
		requireNoError(t, err)
		copyJobs(t, loser, winner)
		device := newSupersededDevice(t, winner, version)
		go NewService(device).RunMerges(t.Context())
		waitForMergeCheck()
		if err := checkLookupIsRefused(t, winner); err != nil {
			t.Fatal(err)
		}
		if _, err := NewService(winner).findFile(t.Context(), testName); !strings.Contains(err.Error(), digest) {
			t.Errorf("the error is %q; expected it to name %s", err, digest)
		}

		publishVersions(t, NewService(winner), "c")
		go NewService(device).RunMerges(t.Context()) // as after a restart
		waitForMergeCheck()
		requireContent(t, "c", NewService(winner))
	})
}

func TestConflictOfManyVersionsNamesTheLatestOfEachSide(t *testing.T) {
	winner, _ := forkMesh(t, []string{"a"}, nil)
	winner.Policy.Forks = nil
	var digest string
	for index := 2; index < 200; index++ {
		digest = model.MakeBlobRef([]byte{byte(index), 0}).Digest.String()
		requireNoError(t, NewService(winner).recordPublication(t.Context(), testName, entry{index: index, values: []string{string(client.SharedInput), digest, "2"}}))
	}
	winner.Policy.Forks = []model.ForkRecord{{ID: 1, Epoch: 12}}
	file, err := NewService(winner).readLatestVersion(t.Context(), testName)
	requireNoError(t, err)
	requireNoError(t, (&model.ParameterValues{Arguments: []string{file.conflict}}).Validate())
	if !strings.HasPrefix(file.conflict, model.MakeBlobRef([]byte("a")).Digest.String()) || !strings.HasSuffix(file.conflict, digest) {
		t.Errorf("the conflict is %q; expected it to start with the winner's digest and end with %s", file.conflict, digest)
	}
}

func TestOriginalThatReturnsToImagesReplacesNoPublication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		images, original := forkMesh(t, []string{"new"}, []string{"old 2", "old 3"})
		images.Policy.Forks = nil
		version, err := NewService(original).readEntry(t.Context(), formatVersionLog(testName), 2)
		requireNoError(t, err)
		copyJobs(t, original, images)
		go NewService(newSupersededDevice(t, images, version)).RunMerges(t.Context())
		waitForMergeCheck()
		requireNoError(t, checkLookupIsRefused(t, images))
		publishVersions(t, NewService(images), "new")
		requireContent(t, "new", NewService(images))
	})
}

func TestKnownBugLookupPrecedesTheConflictOfAReturningDevice(t *testing.T) {
	winner, loser := forkMesh(t, []string{"a"}, []string{"b"})
	running := NewService(winner)
	requireContent(t, "a", running)
	copyJobs(t, loser, winner)
	var violation error
	if file, err := running.findFile(t.Context(), testName); err == nil {
		violation = fmt.Errorf("a lookup before the next check of RunMerges returns version %d; expected a conflict", file.Version)
	}
	knownbug.Expect(t, violation)
}

// blockedReturnedDevice is a returnedDevice in a mesh with a blocked shard, which holds the IDs with BlockedPrefix.
type blockedReturnedDevice struct{ *returnedDevice }

func (d blockedReturnedDevice) ListPage(ctx context.Context, filter model.ListFilter, from model.JobKey) (model.ListPage, error) {
	page, err := d.SharedMesh.ListPage(ctx, filter, from)
	page.Jobs = slices.DeleteFunc(page.Jobs, func(job model.ListedJob) bool { return strings.HasPrefix(job.ID, d.BlockedPrefix) })
	page.Failures = []model.ShardFailure{{Cause: model.CauseShardBlocked}}
	return page, err
}

func (d blockedReturnedDevice) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	if strings.HasPrefix(submission.ID, d.BlockedPrefix) {
		return model.Answer{Cause: model.CauseShardBlocked}, model.Spec{}, nil
	}
	return d.SharedMesh.Submit(ctx, submission)
}

func TestLateDeviceStoresItsConflictBesideABlockedShard(t *testing.T) {
	for _, blocksPublication := range []bool{false, true} {
		t.Run(fmt.Sprint("blocksPublication=", blocksPublication), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				winner, loser := forkMesh(t, []string{"a"}, []string{"b"})
				running := NewService(winner)
				requireContent(t, "a", running)
				version, err := NewService(loser).readEntry(t.Context(), formatVersionLog(testName), 2)
				requireNoError(t, err)
				if winner.BlockedPrefix = "other/"; blocksPublication {
					winner.BlockedPrefix = publicationPrefix + testName + "/" + version.computeHash()
				}
				go NewService(blockedReturnedDevice{newSupersededDevice(t, winner, version)}).RunMerges(t.Context())
				waitForMergeCheck()
				if file, err := running.findFile(t.Context(), testName); !errors.Is(err, node.ErrOutputUnavailable) {
					t.Errorf("the lookup returned version %d and error %v; expected a conflict", file.Version, err)
				}
			})
		})
	}
}
