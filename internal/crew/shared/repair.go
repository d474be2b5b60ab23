package shared

import (
	"context"
	"path"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/protocol/model"
)

// lostValue is the only value of an entry that takes the place of a lost one. It is no valid name.
const lostValue = "?"

func (e *entry) isLost() bool { return e.joinValues() == lostValue }

// repairLogs returns once no log has a gap from the latest recovery, and the conflicts of the latest fork are in the logs.
// Each process looks for those itself, because a device that returned late may have stopped before RunMerges had stored them.
func (s *Service) repairLogs(ctx context.Context, policy *model.Policy) error {
	if epoch := sheet.GetRecoveryEpoch(*policy); epoch > 0 {
		prefix := repairPrefix + strconv.FormatUint(uint64(epoch), 10) + "/"
		if err := s.runRepairOnce(ctx, prefix, func(ctx context.Context) error { return s.fillGapsOnce(ctx, prefix) }); err != nil {
			return err
		}
	}
	if len(policy.Forks) == 0 {
		return nil
	}
	return s.runRepairOnce(ctx, formatHistoryKey(policy), func(ctx context.Context) error { return s.mergeListing(ctx, s.listLogsCached) })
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
func (s *Service) fillGapsOnce(ctx context.Context, prefix string) error {
	record, err := s.readEntry(ctx, prefix, 1)
	if err == nil && record.index == 0 {
		if err = s.fillGaps(ctx); err == nil {
			_, err = s.writeEntry(ctx, prefix, 1, "")
		}
	}
	return err
}

// fillGaps writes from the end of each log, so that no reader takes a written entry for the last.
func (s *Service) fillGaps(ctx context.Context) error {
	listing, err := s.listLogs(ctx)
	if err != nil {
		return err
	}
	for prefix, indexes := range listing.indexes {
		slices.Sort(indexes)
		for index := indexes[len(indexes)-1]; index > 0; index-- {
			if _, exists := slices.BinarySearch(indexes, index); exists {
				continue
			}
			if _, err := s.writeEntry(ctx, prefix, index, "", lostValue); err != nil {
				return err
			}
		}
	}
	return nil
}

type logListing struct {
	indexes      map[string][]int   // of the saved entries, by the prefix of their log
	publications map[string][]entry // the recorded versions, by name
}

// listLogs needs every shard, and fails during a merge.
func (s *Service) listLogs(ctx context.Context) (*logListing, error) {
	listing := &logListing{indexes: map[string][]int{}, publications: map[string][]entry{}}
	for from, hasMore := (model.JobKey{}), true; hasMore; hasMore = from != (model.JobKey{}) {
		page, err := s.device.ListPage(ctx, model.ListFilter{Prefix: sheet.SharedFilePrefix}, from)
		switch {
		case err != nil:
			return nil, err
		case page.Cause != model.CauseNone:
			return nil, &sheet.UnavailableError{Answer: model.Answer{Cause: page.Cause}}
		case len(page.Failures) > 0:
			return nil, &sheet.UnavailableError{Answer: model.Answer{Cause: page.Failures[0].Cause, AwaitedDevices: page.Failures[0].AwaitedDevices}}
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
	return listing, nil
}
