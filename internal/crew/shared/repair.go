package shared

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// lostValue is the only value of an entry that takes the place of a lost one. It is no valid name.
const lostValue = model.LostEntryValue

func (e *entry) isLost() bool { return e.joinValues() == lostValue }

// repairLogs returns once no log has a gap from the latest recovery, and the conflicts of the latest fork are in the logs.
// Each process looks for those itself, because a device that returned late may have stopped before RunMerges had stored them.
// A repair that ends with errPartialRepair has done what the blocked shards allow, and a later call repeats it.
func (s *Service) repairLogs(ctx context.Context, policy *model.Policy) error {
	if epoch := sheet.GetRecoveryEpoch(*policy); epoch > 0 {
		prefix := formatRecoveryPrefix(epoch)
		if err := s.runRepairOnce(ctx, prefix, func(ctx context.Context) error { return s.fillGapsOnce(ctx, prefix, policy) }); err != nil {
			return err
		}
	}
	if len(policy.Forks) == 0 {
		return nil
	}
	return s.runRepairOnce(ctx, formatHistoryKey(policy), func(ctx context.Context) error { return s.mergeFork(ctx, policy) })
}

func formatRecoveryPrefix(epoch model.Epoch) string {
	return repairPrefix + strconv.FormatUint(uint64(epoch), 10) + "/"
}

// maxProbedGap is how many indexes checkLogEnd skips after the last version of which an entry or a record is known.
const maxProbedGap = 4

// isRepairPartial reports whether a log may have a gap that repairLogs could not see, because of a blocked shard.
func (s *Service) isRepairPartial(policy *model.Policy) bool {
	_, isFinished := s.finishedRepairs.Load(formatRecoveryPrefix(sheet.GetRecoveryEpoch(*policy)))
	return !isFinished && endsWithMildStep(policy)
}

// checkLogEnd fails if the log may continue in a blocked shard, beyond a gap. If it continues in a shard
// that has returned since the cached listing, it fills the gap, and the caller must read the log again.
func (s *Service) checkLogEnd(ctx context.Context, prefix string, length int) (isEnd bool, err error) {
	listing, err := s.listLogsCached(ctx)
	if listing == nil {
		return false, err
	}
	lastIndex := length
	for _, version := range listing.publications[path.Base(prefix)] {
		lastIndex = max(lastIndex, version.index)
	}
	entries, err := s.readEntries(ctx, prefix, length+1, lastIndex+1+maxProbedGap)
	entries = slices.DeleteFunc(entries, func(probed entry) bool { return probed.index == 0 })
	if err != nil || len(entries) == 0 {
		return err == nil, err
	}
	for index := entries[len(entries)-1].index - 1; index > length && err == nil; index-- {
		_, err = s.writeEntry(ctx, prefix, index, "", lostValue) // An existing entry stays.
	}
	return false, err
}

// errPartialRepair fails no lookup.
var errPartialRepair = errors.New("a blocked shard has left the repair incomplete")

func isBlockedShard(err error) bool {
	unavailable, isUnavailable := errors.AsType[*sheet.UnavailableError](err)
	return isUnavailable && unavailable.Answer.Cause == model.CauseShardBlocked
}

// endsWithMildStep reports whether the latest recovery was the mild step, whose bare majority usually leaves blocked shards.
func endsWithMildStep(policy *model.Policy) bool {
	return sheet.GetRecoveryEpoch(*policy) > policy.AbandonedBefore
}

// mergeFork needs every shard until one device has recorded a complete listing after the latest fork.
func (s *Service) mergeFork(ctx context.Context, policy *model.Policy) error {
	fork := policy.Forks[len(policy.Forks)-1] // Its rank differs between the sides.
	prefix := repairPrefix + "fork-" + hashTexts(fmt.Sprint(fork.ID, fork.Epoch, fork.Rank)) + "/"
	listing, err := s.listLogsCached(ctx)
	isPartial := listing != nil && err != nil
	if isPartial {
		if record, _ := s.readEntry(ctx, prefix, 1); record.index > 0 { // otherwise err remains
			err = nil
		}
	}
	if err == nil {
		err = s.mergePublications(ctx, listing.publications)
	}
	if err != nil {
		return err
	}
	if isPartial {
		return errPartialRepair
	}
	return s.recordRepair(ctx, prefix)
}

// recordRepair tells other processes of a finished repair. Without disk space for that entry, each repeats the repair itself.
func (s *Service) recordRepair(ctx context.Context, prefix string) error {
	_, err := s.writeEntry(ctx, prefix, 1, "")
	if unavailable, isUnavailable := errors.AsType[*sheet.UnavailableError](err); errors.Is(err, node.ErrDiskFull) ||
		isUnavailable && (unavailable.Answer.Cause == model.CauseGroupFull || unavailable.Answer.Cause == model.CauseDiskFull) {
		return nil
	}
	return err
}

// runRepairOnce calls repairMesh unless this process has finished the repair with key.
func (s *Service) runRepairOnce(ctx context.Context, key string, repairMesh func(context.Context) error) error {
	if _, isFinished := s.finishedRepairs.Load(key); isFinished {
		return nil
	}
	repair := s.repairs.DoChan(key, func() (any, error) {
		err := repairMesh(context.WithoutCancel(ctx)) // In a large mesh the listing outlasts a request.
		if err == nil {
			s.finishedRepairs.Store(key, true)
		} else if errors.Is(err, errPartialRepair) {
			err = nil
		}
		return nil, err
	})
	select {
	case result := <-repair:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// fillGapsOnce calls fillGaps unless a device has recorded that in the log with prefix, and records it for the others.
func (s *Service) fillGapsOnce(ctx context.Context, prefix string, policy *model.Policy) error {
	record, err := s.readEntry(ctx, prefix, 1)
	if record.index > 0 || err != nil && !isBlockedShard(err) {
		return err
	}
	listing, err := s.listLogsCached(ctx)
	if listing != nil {
		err = cmp.Or(s.fillGaps(ctx, listing), err)
	}
	if err == nil {
		err = s.recordRepair(ctx, prefix)
	}
	if listing != nil && isBlockedShard(err) && endsWithMildStep(policy) {
		return errPartialRepair
	}
	return err
}

// fillGaps writes from the end of each log, so that no reader takes a written entry for the last.
// It skips an index in a blocked shard, at which a lookup fails, and then returns that error.
func (s *Service) fillGaps(ctx context.Context, listing *logListing) (blockedErr error) {
	for prefix, indexes := range listing.indexes {
		indexes = slices.Sorted(slices.Values(indexes)) // the listing is shared
		for index := indexes[len(indexes)-1]; index > 0; index-- {
			if _, exists := slices.BinarySearch(indexes, index); exists {
				continue
			}
			if _, err := s.writeEntry(ctx, prefix, index, "", lostValue); isBlockedShard(err) {
				blockedErr = err
			} else if err != nil {
				return err
			}
		}
	}
	return blockedErr
}

type logListing struct {
	indexes      map[string][]int   // of the saved entries, by the prefix of their log
	publications map[string][]entry // the recorded versions, by name
}

// listLogs needs every shard, and fails during a merge. If only blocked shards have failed, it returns the listing of the others with the error.
func (s *Service) listLogs(ctx context.Context) (_ *logListing, shardErr error) {
	listing := &logListing{indexes: map[string][]int{}, publications: map[string][]entry{}}
	for from, hasMore := (model.JobKey{}), true; hasMore; hasMore = from != (model.JobKey{}) {
		page, err := s.device.ListPage(ctx, model.ListFilter{Prefix: sheet.SharedFilePrefix}, from)
		switch {
		case err != nil:
			return nil, err
		case page.Cause != model.CauseNone:
			return nil, &sheet.UnavailableError{Answer: model.Answer{Cause: page.Cause}}
		}
		for _, failure := range page.Failures {
			shardErr = &sheet.UnavailableError{Answer: model.Answer{Cause: failure.Cause, AwaitedDevices: failure.AwaitedDevices}}
			if !isBlockedShard(shardErr) {
				return nil, shardErr
			}
		}
		for _, job := range page.Jobs {
			prefix, suffix := path.Split(job.ID)
			index, err := strconv.Atoi(suffix)
			switch {
			case err != nil || job.Spec.Program.Digest != copyDigest:
			case prefix == nameLog || strings.HasPrefix(prefix, versionLogPrefix):
				listing.indexes[prefix] = append(listing.indexes[prefix], index)
			case strings.HasPrefix(prefix, publicationPrefix):
				name, _, _ := strings.Cut(strings.TrimPrefix(prefix, publicationPrefix), "/")
				listing.publications[name] = append(listing.publications[name], entry{index: index, values: job.Spec.Parameters.Decode().Arguments})
			}
		}
		from = page.Next
	}
	return listing, shardErr
}
