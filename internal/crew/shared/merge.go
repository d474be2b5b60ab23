package shared

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path"
	"strconv"
	"strings"
	"time"

	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	mergeCheckInterval    = time.Second
	maxMergeRetryInterval = 16 * time.Second
)

// RunMerges stores the conflicts that this device brings from the losing side of a fork, until ctx ends.
// A mesh that restarted from disk images records no fork, and a superseded version is then the only evidence.
// The device may return at any time after the merge, and no lookup on another one would find its records.
func (s *Service) RunMerges(ctx context.Context) {
	initialStatus := s.device.GetStatus()
	needsListing, recordedCount, device := false, 0, initialStatus.Device
	for interval := mergeCheckInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		policy := s.device.GetView().Policy
		hasFork := len(policy.Forks) > 0
		// After a recovery the generations order the versions. The directory is cheaper to read than the status.
		if _, err := os.Stat(initialStatus.Superseded.Directory); !hasFork && (err != nil || !hasSingleHistory(&policy)) {
			continue
		}
		status := s.device.GetStatus()
		var err error
		if count := status.Superseded.Count; count != recordedCount {
			var hasVersions bool
			if hasVersions, err = s.recordSupersededVersions(ctx, status.Superseded); err == nil {
				recordedCount = count
			}
			needsListing = needsListing || hasVersions
		}
		if hasFork {
			needsListing, device = needsListing || status.HasDisputes || status.Device != device, status.Device // the losing side takes new IDs
		}
		// A dispute in a blocked shard may never end, so a ready device does not wait for it.
		if (err == nil || isBlockedShard(err)) && needsListing && status.IsReady {
			err = cmp.Or(s.mergeListing(ctx, s.listLogs), err)
			needsListing = err != nil || status.HasDisputes
		}
		unavailable, isUnavailable := errors.AsType[*sheet.UnavailableError](err)
		isMerging := isUnavailable && unavailable.Answer.Cause == model.CauseMerging // lookups resume as soon as that ends
		if err != nil && !isMerging || err == nil && status.IsReady && status.HasDisputes {
			interval = min(2*interval, maxMergeRetryInterval)
		} else {
			interval = mergeCheckInterval
		}
	}
}

// recordSupersededVersions calls recordPublication, which an earlier release omits, for the versions whose indexes the winner has used too.
func (s *Service) recordSupersededVersions(ctx context.Context, superseded node.SupersededOutcomes) (hasVersions bool, blockedErr error) {
	for id, arguments := range superseded.ReadArguments(versionLogPrefix) {
		name, suffix := path.Split(strings.TrimPrefix(id, versionLogPrefix))
		index, err := strconv.Atoi(suffix)
		if version := (entry{index: index, values: arguments}); err == nil && !version.isLost() {
			err := s.recordPublication(ctx, path.Clean(name), version)
			if isBlockedShard(err) { // No listing finds this version, so its conflict is stored directly.
				blockedErr, err = err, s.mergeHeads(ctx, path.Clean(name), findHeads([]entry{version}))
			}
			if err != nil && !isBlockedShard(err) {
				return false, err
			}
			hasVersions = true
		}
	}
	return hasVersions, blockedErr
}

// mergeListing also merges a listing that lacks blocked shards, and then returns their error.
func (s *Service) mergeListing(ctx context.Context, listLogs func(context.Context) (*logListing, error)) error {
	listing, err := listLogs(ctx)
	if listing == nil {
		return err
	}
	return cmp.Or(s.mergePublications(ctx, listing.publications), err)
}
