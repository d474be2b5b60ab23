package repair

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// maxReserveLag is how many records a shard may lag and still be updated from the disk's reserve.
	maxReserveLag = 16
	// spaceRetryPassCount separates the attempts of a shard whose records did not fit, while the disk stays low.
	spaceRetryPassCount = 8
	// recordOverhead is the estimated size of a stored record and its keys, without its ID and payloads, in bytes.
	recordOverhead = 256
	// maxNamedOffers bounds the former holders in one reply to a read.
	maxNamedOffers = 3
)

// Copying stops before the disk refuses jobs. The reserve is used only for what is small and keeps the mesh working:
// a few missed writes of a shard that this device has copied before, and a shard in which a saved job is stalled.

func (r *Repair) wasCopied(s *shard) bool { return r.GetCoverage(s.id).GetPrefixEnd() > 1 }

// LacksSpace reports whether this process is in the shard's group, and is no voter because the shard does not fit on its disk.
func (r *Repair) LacksSpace(id model.Shard) bool {
	s := r.shards[id]
	return s != nil && s.isHeld() && s.catchUp != nil && s.catchUp.lacksSpace && !r.IsVoter(id)
}

// ListOfferingDevices returns up to maxNamedOffers members outside the group that have offered their copies. LacksSpace must hold for id.
func (r *Repair) ListOfferingDevices(id model.Shard) (devices []model.DeviceID) {
	offers := r.shards[id].catchUp.offers
	for offset, first := 0, r.env.Random.IntN(max(1, len(offers))); offset < len(offers) && len(devices) < maxNamedOffers; offset++ {
		offer := offers[(first+offset)%len(offers)]
		if r.env.View.ListsProcess(offer) && r.env.View.GetGroup(id).FindDevice(offer.Device) < 0 {
			devices = append(devices, offer.Device)
		}
	}
	return devices
}

// canRequestRecords reports whether the next page of s is likely to fit, and so worth its bytes on the link.
func (r *Repair) canRequestRecords(s *shard) bool {
	c := s.catchUp
	if r.env.Host.ClaimRepairSpace(0, false) {
		c.lacksSpace = false
	} else if !c.hasStalledJob && (!r.wasCopied(s) || c.lacksSpace && c.passCount%spaceRetryPassCount != 0) {
		c.lacksSpace = true
		return false
	}
	return true
}

// claimPage returns page with only the records that this device needs, or nil if they do not fit on its disk.
func (r *Repair) claimPage(s *shard, page wire.ShardPage) *wire.ShardPage {
	page.Records = slices.DeleteFunc(slices.Clone(page.Records), func(record *model.Record) bool {
		return !r.records.NeedsRecord(model.HashJobID(record.ID), record)
	})
	size := 0
	for _, record := range page.Records {
		size += recordOverhead + len(record.ID) + len(record.Input)
		if record.IsDone() {
			size += len(record.Outcome.Output) + len(record.Outcome.Stderr)
		}
	}
	c := s.catchUp
	canUseReserve := c.hasStalledJob || r.wasCopied(s) && page.NextSequence <= r.ledger.GetNextSequence(s.id)+maxReserveLag
	c.lacksSpace = size > 0 && !r.env.Host.ClaimRepairSpace(size, canUseReserve)
	if c.lacksSpace {
		return nil
	}
	return &page
}
