package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// growAfterCommits commits jobCount outputs of 512 KiB on three founders at 4 Mbit/s, and then adds joinerCount devices.
func (s *simulation) growAfterCommits(jobCount, joinerCount, diskCapacity int) (joiners []*device, refs []model.BlobRef) {
	s.link.bitsPerSecond, s.executor.blobOutputThreshold, s.executor.blobSize = 4e6, 255, 512<<10
	s.formMesh(3)
	for range jobCount {
		s.commitNewJob(clientWait)
	}
	s.runFor(10 * time.Second)
	founders := s.listDevices()
	refs = s.listOutputs(founders[0])
	s.addMembers(joinerCount, diskCapacity)
	return removeDevices(s.listDevices(), founders...), refs
}

// The founders' uplinks need 100 s to carry each output once.
func TestRarestOutputsAreCopiedFirstAfterGrowth(t *testing.T) {
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 256, 7
		joiners, refs := s.growAfterCommits(270, 27, 0)
		s.runFor(135 * time.Second)
		refs = slices.DeleteFunc(refs, func(ref model.BlobRef) bool {
			return slices.ContainsFunc(joiners, func(d *device) bool { return d.hasBlob(ref) })
		})
		if len(refs) > 15 {
			s.fail("no-progress", "%d outputs are only on the founders; expected at most 15", len(refs))
		}
	})
}

func (s *simulation) growWithSmallDisks() (joiners []*device, refs []model.BlobRef) {
	s.tuning.ShardCount, s.groupSize = 64, 3
	joiners, refs = s.growAfterCommits(60, 6, 4<<20)
	s.runFor(5 * time.Minute)
	return joiners, refs
}

// requireReadableOutputs looks for each output where a node does: in its group, and on the holders that the group names.
func (s *simulation) requireReadableOutputs(reader *process, refs []model.BlobRef) {
	for index, ref := range refs {
		shard := s.jobs[index].key.GetShard()
		var sources []model.Peer
		s.callCore(reader, func(done func()) {
			reader.core.FindFormerHolders(shard, func(holders []model.Peer) {
				sources = holders
				done()
			})
		})
		for _, member := range s.latestView.GetGroup(shard).Members {
			sources = append(sources, member.Peer)
		}
		if reader.findBlobSource(ref, sources) == nil {
			s.fail("no-progress", "none of %d sources has the output of %s", len(sources), s.jobs[index].id)
		}
	}
}

func TestReaderFindsOutputsThatOnlyFormerHoldersHave(t *testing.T) {
	runOnSeedCount(t, 3, func(s *simulation) {
		joiners, refs := s.growWithSmallDisks()
		s.requireReadableOutputs(joiners[0].process, refs)
	})
}
