package harness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/store"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

const (
	// historyOutputSize makes a stored record about 300 bytes long.
	historyOutputSize = 104
	recordsPerFlush   = 4096
	// preloadParallelism bounds the stores that are written at once.
	preloadParallelism = 8
	// historySampleSize is how many preloaded jobs VerifyHistory reads.
	historySampleSize  = 2000
	historyReadTimeout = time.Minute
)

// History describes the committed jobs that a cluster holds from its start.
type History struct {
	// OutcomesPerNode is the mean number that each initial member stores.
	OutcomesPerNode int
	// ShardCount, unless it is 0, puts all of them in that many shards. A small mesh
	// then has the shard size of a large one.
	ShardCount int
}

func formatHistoryJobID(number uint32) string {
	return "history-" + strconv.FormatUint(1<<32+uint64(number), 10)
}

// makeHistoryRecord returns the same incompressible record for a number on every node.
func makeHistoryRecord(number uint32, sequence int) *model.Record {
	random := rand.NewPCG(uint64(number), 0)
	data := make([]byte, 0, historyOutputSize+64)
	for len(data) < cap(data) {
		data = binary.LittleEndian.AppendUint64(data, random.Uint64())
	}
	output, rest := data[:historyOutputSize], data[historyOutputSize:]
	worker := model.DeviceID(rest[32:48])
	return &model.Record{
		Job: model.Job{ID: formatHistoryJobID(number), Spec: model.Spec{
			Program: model.BlobRef{Digest: model.Digest{1}, Size: 1 << 10}, Input: model.BlobRef{Digest: model.Digest(rest[:32]), Size: 8 << 10},
		}},
		Ballot: model.Ballot{Epoch: 1, Round: uint64(number), Device: worker, Incarnation: model.Incarnation(random.Uint64())},
		Outcome: &model.Outcome{
			OutputRef: model.MakeBlobRef(output), Output: output, CPUMillis: 1, Worker: worker, ExecutionID: [16]byte(rest[48:64]), Sequence: uint64(sequence),
		},
		IsCommitted: true,
	}
}

// listHistoryJobs returns the numbers of jobCount jobs, by shard.
func listHistoryJobs(jobCount, shardCount int) [][]uint32 {
	numbers := make([][]uint32, shardCount)
	for number := uint32(0); jobCount > 0; number++ {
		if shard := int(model.HashJobID(formatHistoryJobID(number)).GetShard()); shard < shardCount {
			numbers[shard] = append(numbers[shard], number)
			jobCount--
		}
	}
	return numbers
}

// preloadHistory stops the members, writes each job to the stores of its group, and restarts them.
func (c *Cluster) preloadHistory(ctx context.Context) error {
	if err := c.WaitUntilReplicated(ctx); err != nil {
		return err
	}
	nodes, history := c.ListRunningMembers(), c.config.History
	KillNodes(nodes)
	devices := map[*Node]model.DeviceID{}
	for _, stopped := range nodes {
		device, err := hex.DecodeString(stopped.GetDeviceID())
		if err != nil {
			return err
		}
		devices[stopped] = model.DeviceID(device)
	}
	view, err := readView(nodes[0], cmp.Or(history.ShardCount, model.ShardCount))
	if err != nil {
		return fmt.Errorf("preload the history: %w", err)
	}
	c.historyJobs = listHistoryJobs(history.OutcomesPerNode*len(nodes)/min(view.GroupSize, len(nodes)), view.GetShardCount())
	var writers errgroup.Group
	writers.SetLimit(min(preloadParallelism, runtime.GOMAXPROCS(0)))
	for _, stopped := range nodes {
		writers.Go(func() error { return c.writeHistory(ctx, stopped, view, devices[stopped]) })
	}
	if err := writers.Wait(); err != nil {
		return fmt.Errorf("preload the history: %w", err)
	}
	if err := c.StartNodes(ctx, nodes); err != nil {
		return err
	}
	return c.WaitUntilReplicated(ctx)
}

// readView returns the view that a stopped node has installed.
func readView(stopped *Node, shardCount int) (*placement.View, error) {
	storage, err := store.OpenReadOnly(filepath.Join(stopped.DataDirectory, node.StorePath))
	if err != nil {
		return nil, err
	}
	views := ledger.New(storage)
	view := placement.BuildView(views.GetCheckpoint(), shardCount)
	for decision := views.GetDecision(view.Epoch); decision != nil; decision = views.GetDecision(view.Epoch) {
		view = view.ApplyChange(decision.Change)
	}
	return view, storage.Close()
}

func (c *Cluster) writeHistory(ctx context.Context, stopped *Node, view *placement.View, device model.DeviceID) (err error) {
	storage, err := store.Open(filepath.Join(stopped.DataDirectory, node.StorePath), store.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, storage.Close()) }()
	records, recordCount := ledger.New(storage), 0
	for shard, numbers := range c.historyJobs {
		if view.GetGroup(model.Shard(shard)).FindDevice(device) < 0 {
			continue
		}
		for sequence, number := range numbers {
			record := makeHistoryRecord(number, sequence)
			records.PutCommitted(model.HashJobID(record.ID), record)
			recordCount++
			if recordCount%recordsPerFlush == 0 {
				if err := errors.Join(ctx.Err(), storage.Flush()); err != nil {
					return err
				}
			}
		}
	}
	return storage.Flush()
}

// VerifyHistory reads random preloaded jobs through random nodes, and fails unless each has its outcome.
func (c *Cluster) VerifyHistory(ctx context.Context) error {
	numbers := slices.Concat(c.historyJobs...)
	var readers errgroup.Group
	readers.SetLimit(maxParallelism)
	ctx, cancel := context.WithTimeout(ctx, historyReadTimeout)
	defer cancel()
	for range min(historySampleSize, len(numbers)) {
		readers.Go(func() error { return c.verifyRecord(ctx, makeHistoryRecord(numbers[rand.IntN(len(numbers))], 0)) })
	}
	return readers.Wait()
}

func (c *Cluster) verifyRecord(ctx context.Context, expected *model.Record) error {
	var job *client.Job
	err := errors.New("no node is ready")
	_ = pollUntil(ctx, func() bool { // err describes the last attempt.
		if endpoints := c.endpoints.List(); len(endpoints) > 0 {
			job, err = endpoints[rand.IntN(len(endpoints))].Client.GetJob(ctx, expected.ID, 0)
			return !client.IsRetryable(err)
		}
		return false
	})
	if err != nil {
		return fmt.Errorf("read preloaded job %q: %w", expected.ID, err)
	}
	if job.Outcome == nil || !bytes.Equal(job.Outcome.Output, expected.Outcome.Output) {
		return fmt.Errorf("preloaded job %q has outcome %+v; expected output %x", expected.ID, job.Outcome, expected.Outcome.Output)
	}
	return nil
}
