package listing

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/barrier"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// windowGrowth is the number of shards that a page may open for each one that it has read. Starting
// with one shard wastes no transfer on large shards, and reaches all 4,096 small ones in four steps.
const windowGrowth = 16

// page reads consecutive shards in parallel until they are exhausted or maxSize is reached.
type page struct {
	bypassesLoadLimits bool

	env     *machine.Env
	barrier *barrier.Client
	reader  Reader

	id         uint64
	filter     model.ListFilter
	from       model.JobKey
	maxSize    int
	onFinished func(model.ListPage)
	// unmergedJobs is that of the page's start. A job may commit after its shard was read.
	unmergedJobs model.UnmergedJobs

	shards []*shard // consecutive, from the shard of from
	size   int      // of all shards
	// readCount and readSize describe the shards that have ended their reading, repeats included.
	readCount, readSize int
	unfinishedCount     int
	isClosed            bool // opens no more shards

	links
	stallTimer, retryTimer machine.Timer
}

func (p *page) start() {
	p.byDevice, p.unmergedJobs = make(map[model.DeviceID]*link), p.env.Merge.UnmergedJobs
	p.recordProgress()
	p.advance()
}

func (p *page) recordProgress() {
	p.env.StartTimer(&p.stallTimer, p.env.Tuning.RequestTimeout, p.handleStall)
}

func (p *page) getNextShardID() int { return int(p.from.GetShard()) + len(p.shards) }

// advance opens the shards that are expected to fit, and finishes the page if all are finished.
func (p *page) advance() {
	limit := 1
	if p.readCount > 0 {
		limit = int(min(int64(windowGrowth*p.readCount), int64(p.maxSize)*int64(p.readCount)/int64(max(1, p.readSize))))
	}
	for !p.isClosed && len(p.shards) < limit && p.getNextShardID() < p.env.Tuning.ShardCount {
		p.shards = append(p.shards, p.openShard(model.Shard(p.getNextShardID())))
	}
	if p.unfinishedCount == 0 {
		p.finish(p.assembleResult())
	}
}

// truncateShards closes a full page. It discards shards from its end until the rest fits, but keeps the first one that is still being read.
// A source may send its entries long before a majority has answered, so few shards need have been read by then.
func (p *page) truncateShards() {
	p.isClosed = true
	firstIndex := slices.IndexFunc(p.shards, func(s *shard) bool { return s.isReading })
	for firstIndex >= 0 && len(p.shards) > firstIndex+1 && p.size >= p.maxSize {
		p.shards[len(p.shards)-1].discard()
		p.shards = p.shards[:len(p.shards)-1]
	}
}

func (p *page) restartOutdatedShards() {
	for _, s := range p.shards {
		if (s.isReading || s.pendingRequest != nil) && p.env.View.GetGroup(s.id).IntervalStart != s.group.IntervalStart {
			s.restart()
		}
	}
}

// handleStall fails the unfinished shards after a request timeout in which none has advanced.
func (p *page) handleStall() {
	if cause := p.env.FindMeshFailure(); cause != model.CauseNone {
		p.finish(model.ListPage{Cause: cause})
		return
	}
	for _, s := range p.shards {
		if !s.isFinished {
			s.fail(model.CauseTimeout, s.listSilentDevices())
		}
	}
	p.isClosed = true
	p.advance()
}

func (p *page) assembleResult() model.ListPage {
	var result model.ListPage
	if next := p.getNextShardID(); next < p.env.Tuning.ShardCount {
		result.Next = model.Shard(next).GetFirstKey()
	}
	unmergedJobs := p.unmergedJobs.Union(p.env.Merge.UnmergedJobs)
	for _, s := range p.shards {
		if s.failure != nil {
			result.Failures = append(result.Failures, *s.failure)
			continue
		}
		// The jobs that the group has are still listed, so that an export keeps them.
		if unmergedJobs.ContainsShard(s.id) && unmergedJobs.MayMatchFilter(&p.filter) {
			result.Failures = append(result.Failures, model.ShardFailure{Shard: s.id, Cause: model.CauseMerging})
		}
		for _, job := range s.jobs {
			if job.ID != "" && p.filter.SelectsOutcome(job.Outcome) {
				result.Jobs = append(result.Jobs, job)
			}
		}
		if s.next != (model.JobKey{}) {
			result.Next = s.next
			break
		}
	}
	return result
}

func (p *page) finish(result model.ListPage) {
	for _, s := range p.shards {
		s.discard()
	}
	p.stopLinks()
	p.stallTimer.Stop()
	p.retryTimer.Stop()
	p.onFinished(result)
}
