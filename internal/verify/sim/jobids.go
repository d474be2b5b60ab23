package sim

import (
	"strconv"
	"sync"

	"cepheid.example/ceres/internal/protocol/model"
)

// jobNumbers holds, by shard count, the ascending numbers n for which the ID "jn"
// hashes into a managed shard. With one shard each takes 4,096 hashes to find,
// which would be most of a short run, so all runs share them.
var jobNumbers = struct {
	sync.Mutex
	byShardCount map[int][]int
}{byShardCount: map[int][]int{}}

func formatJobID(number int) string { return "j" + strconv.Itoa(number) }

// findJobID returns the ID at index in the sequence of IDs whose shard is below shardCount.
func findJobID(shardCount, index int) string {
	jobNumbers.Lock()
	defer jobNumbers.Unlock()
	numbers, number := jobNumbers.byShardCount[shardCount], 0
	if len(numbers) > 0 {
		number = numbers[len(numbers)-1]
	}
	for len(numbers) <= index {
		number++
		if int(model.HashJobID(formatJobID(number)).GetShard()) < shardCount {
			numbers = append(numbers, number)
		}
	}
	jobNumbers.byShardCount[shardCount] = numbers
	return formatJobID(numbers[index])
}

// createJob returns an unused ID.
func (s *simulation) createJob() *trackedJob {
	id := findJobID(s.tuning.ShardCount, len(s.jobsByKey))
	job := &trackedJob{id: id, key: model.HashJobID(id)}
	s.jobs, s.jobsByKey[job.key] = append(s.jobs, job), job
	return job
}
