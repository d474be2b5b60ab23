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

// repairLogs returns once no log has a gap from the severe recovery step of epoch, or at once for epoch 0.
// The first device that needs it lists the mesh, fills the gaps, and records that for the others.
func (s *Service) repairLogs(ctx context.Context, epoch model.Epoch) error {
	if epoch == 0 || s.repairedEpoch.Load() == uint64(epoch) {
		return nil
	}
	prefix := repairPrefix + strconv.FormatUint(uint64(epoch), 10) + "/"
	repair := s.repairs.DoChan(prefix, func() (any, error) {
		ctx := context.WithoutCancel(ctx) // In a large mesh the listing outlasts a request.
		record, err := s.readEntry(ctx, prefix, 1)
		if err == nil && record.index == 0 {
			if err = s.fillGaps(ctx); err == nil {
				_, err = s.writeEntry(ctx, prefix, 1, "")
			}
		}
		if err == nil {
			s.repairedEpoch.Store(uint64(epoch))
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

// fillGaps writes from the end of each log, so that no reader takes a written entry for the last.
func (s *Service) fillGaps(ctx context.Context) error {
	logs, err := s.listLogs(ctx)
	if err != nil {
		return err
	}
	for prefix, indexes := range logs {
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

// listLogs returns the indexes of the saved entries by the prefix of their log.
func (s *Service) listLogs(ctx context.Context) (map[string][]int, error) {
	logs := map[string][]int{}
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
			if err == nil && job.Spec.Program.Digest == copyDigest && (prefix == nameLog || strings.HasPrefix(prefix, versionLogPrefix)) {
				logs[prefix] = append(logs[prefix], index)
			}
		}
		from = page.Next
	}
	return logs, nil
}
