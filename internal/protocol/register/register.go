package register

import (
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/barrier"
	"cepheid.example/ceres/internal/protocol/congestion"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/presence"
	"cepheid.example/ceres/internal/protocol/restore"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Coverage tells the acceptor in which shards it may vote.
type Coverage interface {
	IsVoter(shard model.Shard) bool
	// IsCatchingUp reports whether this group member needs only its sources to become a voter.
	IsCatchingUp(shard model.Shard) bool
	// LacksSpace reports whether this group member is no voter because the shard does not fit on its disk.
	LacksSpace(shard model.Shard) bool
	// ListOfferingDevices returns a few members outside the group that have offered their copies of a shard for which LacksSpace holds.
	ListOfferingDevices(shard model.Shard) []model.DeviceID
	// CanServe reports whether a stored committed record is known to have survived any recovery (C7).
	CanServe(key model.JobKey, record *model.Record) bool
	// ReportReplaced receives a record with the saved flag that one with another spec replaces (C7).
	ReportReplaced(record *model.Record)
	// ListAwaitedDevices returns the devices that a blocked shard waits for, or nil.
	ListAwaitedDevices(shard model.Shard) []model.DeviceID
}

// Listener receives the events that concern no single proposal or read.
type Listener interface {
	// OnCommitted may be called any number of times for a job. Source, which may be nil, has its output.
	OnCommitted(key model.JobKey, record *model.Record, source *model.Peer)
	// OnLeaseLapsed reports an uncommitted record on this device that nobody drives. It is repeated.
	OnLeaseLapsed(key model.JobKey, record *model.Record)
}

// Register is one device's part in the registers of all jobs.
type Register struct {
	// Congestion receives the loss and delay of this device's requests.
	Congestion *congestion.Monitor
	// Restorer fetches the blobs that the stored records lack.
	Restorer *restore.Restorer

	env      *machine.Env
	ledger   *ledger.Ledger
	barrier  *barrier.Client
	presence *presence.Presence
	coverage Coverage
	listener Listener

	// entries holds the acceptor state of the jobs that are not committed here.
	entries      map[model.JobKey]*entry
	pendingCount int
	// promiseFloors holds, per shard, the highest promise of an entry that has expired.
	promiseFloors map[model.Shard]model.Ballot

	// relayedPrograms holds the programs that RelayProgram is fetching.
	relayedPrograms []model.BlobRef

	proposals map[model.JobKey]*Proposal
	reads     map[model.JobKey]*Read
	// lastRound is a logical clock over all jobs, so a ballot is never reused and is usually high enough at the first attempt.
	lastRound uint64
	// acceptLatencies estimates the response time to small and to large records.
	acceptLatencies [2]machine.Estimator
	// suspects holds the members that missed a write and have not replied since.
	suspects map[model.DeviceID]struct{}
	// missedBlobAt holds when each member last missed a blob write of this device.
	missedBlobAt    map[model.DeviceID]time.Duration
	viewInstalledAt time.Duration
	// takeovers holds the latest changes of lease holder, oldest first.
	takeovers []takeover
}

// New returns a register that does nothing until Start.
func New(env *machine.Env, store *ledger.Ledger, barriers *barrier.Client, polls *presence.Presence, monitor *congestion.Monitor) *Register {
	r := &Register{
		env: env, ledger: store, barrier: barriers, presence: polls, Congestion: monitor,
		entries: make(map[model.JobKey]*entry), promiseFloors: make(map[model.Shard]model.Ballot),
		proposals: make(map[model.JobKey]*Proposal), reads: make(map[model.JobKey]*Read), suspects: make(map[model.DeviceID]struct{}),
		missedBlobAt: make(map[model.DeviceID]time.Duration),
	}
	r.Restorer = restore.New(env, store, r)
	return r
}

// Start loads the uncommitted records, and resumes the fetches of missing blobs.
func (r *Register) Start(coverage Coverage, listener Listener) {
	r.coverage, r.listener = coverage, listener
	r.ledger.LoadPending(func(key model.JobKey, record *model.Record) {
		e := r.addEntry(key)
		e.record, e.promised = record, record.Ballot
		r.pendingCount++
		r.extendLease(e, r.env.Tuning.LeaseDuration)
	})
	r.Restorer.Start()
}

// GetPendingCount returns the number of uncommitted records on this device.
func (r *Register) GetPendingCount() int { return r.pendingCount }

// GetReadCount returns the number of reads in progress.
func (r *Register) GetReadCount() int { return len(r.reads) }

// GetBarrierDelay returns how long the oldest barrier request of this device has waited.
func (r *Register) GetBarrierDelay() time.Duration { return r.barrier.GetOldestWait() }

// GetCommitted returns this device's committed record of key, or nil.
func (r *Register) GetCommitted(key model.JobKey) *model.Record {
	if r.entries[key] != nil {
		return nil
	}
	if record := r.ledger.GetCommitted(key); record != nil && r.coverage.CanServe(key, record) {
		return record
	}
	return nil
}

func (r *Register) observeRound(round uint64) { r.lastRound = max(r.lastRound, round) }

func (r *Register) allocateRound() uint64 {
	r.lastRound++
	return r.lastRound
}

func (r *Register) addSuspect(device model.DeviceID) { r.suspects[device] = struct{}{} }

func (r *Register) sendMessage(to *model.Peer, message wire.Message, isRedundant bool) {
	if isRedundant {
		r.env.SendRedundantly(to, message)
	} else {
		r.env.Send(to, message)
	}
}

// includesOthers reports whether positions holds a member of group other than this device.
func (r *Register) includesOthers(group *placement.Group, positions model.GroupMask) bool {
	if own := group.FindDevice(r.env.Self.Device); own >= 0 {
		positions &^= 1 << own
	}
	return positions != 0
}

// listMatchingKeys returns the keys of the matching values in order, because map order would break determinism.
func listMatchingKeys[T any](values map[model.JobKey]T, matches func(T) bool) []model.JobKey {
	var keys []model.JobKey
	for key, value := range values {
		if matches(value) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, model.JobKey.Compare)
	return keys
}

// OnViewInstalled restarts the proposals and reads whose interval has ended (J6).
func (r *Register) OnViewInstalled() {
	r.viewInstalledAt = r.env.Now()
	for device := range r.suspects {
		if index, _ := r.env.View.FindMember(device); index < 0 {
			delete(r.suspects, device)
		}
	}
	maps.DeleteFunc(r.missedBlobAt, func(_ model.DeviceID, missedAt time.Duration) bool { return r.env.Now()-missedAt >= missedBlobLifetime })
	for _, p := range r.proposals {
		p.outdated = nil
	}
	for _, key := range listMatchingKeys(r.proposals, (*Proposal).isOutdated) {
		r.proposals[key].restartInNewInterval()
	}
	r.checkWrites()
	for _, key := range listMatchingKeys(r.reads, (*Read).isOutdated) {
		r.reads[key].restart()
	}
	r.Restorer.OnViewInstalled()
}

// checkWrites confirms the writes that new device marks have completed.
func (r *Register) checkWrites() {
	for _, key := range listMatchingKeys(r.proposals, func(p *Proposal) bool { return p.job != nil }) {
		if p := r.proposals[key]; p != nil {
			p.checkWrites()
		}
	}
}

// HandleMessage processes a message whose view is installed, and reports whether it belongs to the register.
func (r *Register) HandleMessage(from *model.Peer, senderEpoch model.Epoch, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.SiteMarks:
		r.checkWrites()
	case *wire.Prepare:
		r.Congestion.AdoptSignal(message.Congestion)
		r.handlePrepare(from, message)
	case *wire.Accept:
		r.handleAccept(from, message)
	case *wire.Release:
		r.handleRelease(message)
	case *wire.Confirm:
		r.handleConfirm(from, message)
	case *wire.Committed:
		r.Congestion.CountReply(from)
		r.learnCommitted(model.HashJobID(message.Record.ID), message.Record, from)
	case *wire.RelayRequest:
		r.handleRelayRequest(message)
	case *wire.ReadRequest:
		r.handleReadRequest(from, senderEpoch, message)
	case *wire.ReadReply:
		r.Congestion.CountReply(from)
		if read := r.reads[message.Key]; read != nil {
			read.handleReply(from, message)
		}
		r.handleSavedQueryReply(from, message)
	case *wire.Promise:
		r.Congestion.AdoptSignal(message.Congestion)
		if p, position := r.findProposal(from, message.Key, message.Tag); p != nil {
			p.recordReply(position, !message.IsRepeat)
			p.handlePromise(position, message)
		}
	case *wire.Accepted:
		if p, position := r.findProposal(from, message.Key, message.Tag); p != nil {
			p.recordReply(position, false)
			p.acceptedEpoch = max(p.acceptedEpoch, senderEpoch)
			p.handleAccepted(position, message)
		} else if p := r.proposals[message.Key]; p != nil {
			p.addOutdatedAcceptance(from, message)
		}
	case *wire.WitnessReply:
		if p := r.proposals[message.Key]; p != nil {
			p.handleWitnessReply(from, message)
		}
	case *wire.Refusal:
		if p, position := r.findProposal(from, message.Key, message.Tag); p != nil {
			p.responded |= 1 << position
			p.handleRefusal(position, message)
		}
	default:
		return false
	}
	return true
}

// findProposal returns the proposal that a reply answers and the sender's position in its group, or nil.
func (r *Register) findProposal(from *model.Peer, key model.JobKey, tag uint64) (*Proposal, int) {
	delete(r.suspects, from.Device)
	p := r.proposals[key]
	if p == nil || p.group == nil || p.ballot.GetTag() != tag {
		return nil, 0
	}
	position := p.group.FindProcess(from)
	if position < 0 {
		return nil, 0
	}
	return p, position
}
