package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/store"
	"cepheid.example/ceres/internal/outbox"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// MaxConcurrentOutputs bounds the outputs that an export reads and writes at once.
const MaxConcurrentOutputs = 16

// replica is what one store proves.
type replica struct {
	node.ReplicaPaths
	ledger *ledger.Ledger
	// The other fields are zero for a store that was set aside or has no view.
	device  model.DeviceID // also zero if the store may lack the device's latest writes
	history model.History
	// isSealed means that the device has accepted a successor of its view (V3).
	isSealed bool
	shards   map[model.Shard]*wire.ShardState
	// incarnation is the last one of the device that the store's view knows, or 0.
	incarnation model.Incarnation
	missing     model.MissingDevices
}

// Directories reads the data directories of one mesh, without changing them.
type Directories struct {
	replicas []*replica
	stores   []*store.ReadOnlyStore
	// blobDirectories include those of stores that cannot be read.
	blobDirectories []string
	meshPaths       map[identity.MeshID]string
	// view is the latest one, or nil. recoveryEpoch is the latest Policy.GetVerificationEpoch.
	view          *placement.View
	recoveryEpoch model.Epoch
	// previousView is the latest one before view, or nil.
	previousView *placement.View
	// outboxes has the devices of which a directory may have an unsent sheet.
	outboxes      map[model.DeviceID]bool
	problems      []string
	gaps          []Gap // the result of Export
	sheets        *sheet.Records
	resolveSheets func() *resolver.Resolution
}

// OpenDirectories fails if a path is no data directory, or the paths belong to several meshes.
// A store that cannot be read is a problem of the export.
func OpenDirectories(paths []string) (*Directories, error) {
	d := &Directories{meshPaths: map[identity.MeshID]string{}, outboxes: map[model.DeviceID]bool{}, sheets: sheet.NewRecords(false)}
	d.resolveSheets = sync.OnceValue(func() *resolver.Resolution { return d.sheets.Resolve("") })
	for _, path := range slices.Compact(slices.Sorted(slices.Values(paths))) {
		err := d.addDirectory(path)
		if err != nil {
			d.Close()
			return nil, err
		}
	}
	if len(d.meshPaths) > 1 {
		d.Close()
		examples := slices.Sorted(maps.Values(d.meshPaths))
		return nil, fmt.Errorf("%s belong to different meshes; export each mesh by itself", strings.Join(examples, " and "))
	}
	if d.view != nil {
		d.mergeMissingDevices()
	}
	return d, nil
}

// Close closes the stores.
func (d *Directories) Close() {
	for _, storage := range d.stores {
		_ = storage.Close() // Nothing was written.
	}
}

func (d *Directories) addProblem(format string, arguments ...any) {
	d.problems = append(d.problems, fmt.Sprintf(format, arguments...))
}

func (d *Directories) addDirectory(path string) error {
	replicas := node.ListReplicas(path)
	_, storeErr := os.Stat(replicas[0].Store)
	_, keyErr := os.Stat(filepath.Join(path, identity.DeviceFileName))
	if len(replicas) == 1 && storeErr != nil && keyErr != nil {
		return fmt.Errorf("%s is not a data directory: %w", path, storeErr)
	}
	mayHaveSheets := d.readOutbox(path)
	for _, paths := range replicas {
		d.blobDirectories = append(d.blobDirectories, paths.Blobs)
		if paths.IsAttached {
			continue
		}
		err := node.CatchReadFailure(func() error { return d.addReplica(path, paths, mayHaveSheets) })
		if err != nil {
			d.addProblem("read %s: %v", paths.Store, err)
		}
	}
	if superseded := node.ListSupersededOutcomes(path); superseded.Count > 0 {
		d.addProblem("%s holds %d outcomes that the mesh replaced after a recovery or a fork", superseded.Directory, superseded.Count)
	}
	return nil
}

// readOutbox precedes the opening of the store, because the node may be running.
func (d *Directories) readOutbox(path string) (mayHaveSheets bool) {
	entries, err := outbox.ReadStoredEntries(path)
	if err != nil {
		d.addProblem("read the outbox of %s: %v", path, err)
		return true
	}
	if len(entries) > 0 {
		d.addProblem("the outbox of %s holds %d jobs that may not be saved", path, len(entries))
	}
	return slices.ContainsFunc(entries, func(entry outbox.Entry) bool { return entry.IsUnsentSheet() })
}

func (d *Directories) addReplica(dataDirectory string, paths node.ReplicaPaths, mayHaveSheets bool) error {
	storage, err := store.OpenReadOnly(paths.Store)
	if err != nil {
		return err
	}
	r := &replica{ReplicaPaths: paths, ledger: ledger.New(storage), shards: map[model.Shard]*wire.ShardState{}}
	d.stores, d.replicas = append(d.stores, storage), append(d.replicas, r)
	if paths.IsSetAside {
		return nil
	}
	var view *placement.View
	if checkpoint := r.ledger.GetCheckpoint(); checkpoint != nil {
		view = placement.BuildView(checkpoint, model.ShardCount)
		for decision := r.ledger.GetDecision(view.Epoch); decision != nil; decision = r.ledger.GetDecision(view.Epoch) {
			view = view.ApplyChange(decision.Change)
		}
		vote := r.ledger.GetVote()
		r.history, r.isSealed = view.GetHistory(), vote != nil && vote.Promised.Epoch == view.Epoch && vote.Change != nil
		r.ledger.LoadShardStates(func(shard model.Shard, state *wire.ShardState) { r.shards[shard] = state })
		r.missing = view.Missing
		d.recoveryEpoch = max(d.recoveryEpoch, view.Policy.GetVerificationEpoch())
		if d.view == nil || view.Epoch > d.view.Epoch {
			d.view, d.previousView = view, d.view
		} else if view.Epoch < d.view.Epoch && (d.previousView == nil || view.Epoch > d.previousView.Epoch) {
			d.previousView = view
		}
	}
	mesh, device, err := node.ReadIdentity(dataDirectory, storage)
	if err != nil {
		return err
	}
	d.meshPaths[mesh] = dataDirectory
	if mayHaveSheets {
		d.outboxes[device] = true
	}
	if view != nil {
		r.incarnation = view.FindLastIncarnation(device)
	}
	if storage.MayLackCommits {
		d.addProblem("%s lacks its latest writes, because a *.log file is missing or truncated; copy the whole directory again from the stopped device", paths.Store)
	} else if !paths.IsKnownCopy {
		r.device = device
	}
	return nil
}

// Export adds every job under prefix to writer. It returns what the directories may lack: gaps and other problems.
func (d *Directories) Export(ctx context.Context, prefix string, writer *Writer) ([]Gap, []string, error) {
	proof := newProof(d.view, d.recoveryEpoch, d.replicas)
	if d.previousView != nil && d.previousView.Epoch+1 == d.view.Epoch {
		proof.previousView = d.previousView
	}
	for _, r := range proof.forkedReplicas {
		d.addProblem("%s has another history than the latest view, of epoch %d (a fork)", r.Store, d.view.Epoch)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(MaxConcurrentOutputs)
	for shard := range model.Shard(model.ShardCount) {
		if groupContext.Err() != nil {
			break
		}
		copies, readReplicas := d.readShard(shard, prefix, proof)
		proof.checkShard(shard, readReplicas)
		for _, jobCopies := range copies {
			group.Go(func() error { return d.exportJob(jobCopies, prefix, writer) })
		}
	}
	err := cmp.Or(group.Wait(), ctx.Err())
	d.gaps = proof.gaps.ListGaps()
	return d.gaps, d.problems, err
}

// addResolverInput keeps a job that a sum depends on. With a nil outcome that sum is incomplete.
func (d *Directories) addResolverInput(merged mergedRecord, outcome *model.Outcome, output []byte) {
	if sheet.IsResolverInput(merged.ID, merged.Spec.Program) {
		if outcome != nil {
			outcome = new(*outcome)
			outcome.Output = output
		}
		d.sheets.AddJob(&event.Job{ID: merged.ID, Spec: merged.spec, Origin: merged.origin, Outcome: outcome})
	}
}

// exportJob writes a job under prefix. Sums use only a committed outcome.
func (d *Directories) exportJob(copies []recordCopy, prefix string, writer *Writer) error {
	records := mergeCopies(copies)
	if !slices.ContainsFunc(records, func(merged mergedRecord) bool { return merged.State == client.StateCommitted }) {
		d.addResolverInput(records[0], nil, nil)
	}
	for _, merged := range records {
		entry, output := d.readOutput(merged)
		if entry.State == client.StateCommitted && entry.Error != "" {
			d.addResolverInput(merged, nil, nil)
		} else if entry.State == client.StateCommitted {
			d.addResolverInput(merged, merged.outcome, output)
		}
		if !strings.HasPrefix(entry.ID, prefix) || entry.State != StateConflict && sheet.IsHidden(entry.ID, merged.spec, prefix) {
			continue
		}
		err := writer.Add(entry, output)
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeMissingDevices completes view.Missing, which starts empty on a device that had its snapshot from an earlier release.
func (d *Directories) mergeMissingDevices() {
	proof := newProof(d.view, d.recoveryEpoch, d.replicas)
	for _, r := range d.replicas {
		if !proof.isRecent(r) {
			continue // Its missing devices may have left or been given up since.
		}
		d.view.Missing.IsPartial = d.view.Missing.IsPartial || r.missing.IsPartial
		for _, missing := range r.missing.Devices {
			_, isListed := d.view.SearchMember(missing.Device)
			isKnown := slices.ContainsFunc(d.view.Missing.Devices, func(known model.MissingDevice) bool { return known.Device == missing.Device })
			if !isListed && !isKnown && !d.view.Policy.IsRevoked(missing.Device) {
				d.view.Missing.Devices = append(d.view.Missing.Devices, missing)
			}
		}
	}
}

// collectOutboxStates takes an empty outbox as evidence only if its directory is no evident backup.
func (d *Directories) collectOutboxStates() map[model.DeviceID]bool {
	states, proof := map[model.DeviceID]bool{}, newProof(d.view, d.recoveryEpoch, d.replicas)
	for _, r := range d.replicas {
		if proof.isLatest(r) {
			states[r.device] = false
		}
	}
	maps.Copy(states, d.outboxes)
	return states
}

// SumDay returns a day's sum over the jobs that Export has read. Only a device's own directory shows that it has no unsent sheet.
func (d *Directories) SumDay(_ context.Context, day string) (*client.Sum, error) {
	conditions := sheet.MakeConditions(nil, nil, model.Policy{}, d.outboxes)
	if d.view != nil {
		conditions = sheet.MakeConditions(d.view.Members, d.view.Missing.Devices, d.view.Policy, d.collectOutboxStates())
	}
	sum, err := d.resolveSheets().SumDay(day, conditions)
	if err != nil {
		return nil, err
	}
	// A missing shard may hold a committed sheet, which no acceptance of unreachable devices covers.
	for _, gap := range d.gaps {
		sum.Complete = false
		for _, shard := range gap.Shards {
			sum.FailedShards = append(sum.FailedShards, client.ShardFailure{Shard: shard, Code: client.CodeShardBlocked, AwaitedDevices: []string{}, IsMerging: gap.Cause == CauseFork})
		}
	}
	return sum, nil
}

// readShard returns the copies of each job, and the replicas whose records of shard were all read.
func (d *Directories) readShard(shard model.Shard, prefix string, proof *proof) (copies map[string][]recordCopy, readReplicas []*replica) {
	copies = map[string][]recordCopy{}
	for _, r := range d.replicas {
		addRecord := func(record *model.Record, isDisputed bool) bool {
			if strings.HasPrefix(record.ID, prefix) || sheet.IsResolverInput(record.ID, record.Spec.Program.Digest.String()) {
				copies[record.ID] = append(copies[record.ID], recordCopy{record, r.Store, !isDisputed && proof.isCurrent(r, shard, record)})
			}
			return true
		}
		addEntry := func(entry ledger.Entry) bool { return addRecord(entry.DecodeRecord(), false) }
		err := node.CatchReadFailure(func() error {
			r.ledger.ScanCommitted(shard, model.Position{}, addEntry)
			r.ledger.ScanStoredPending(shard, addEntry)
			r.ledger.ScanDisputed(shard.GetFirstKey(), func(key model.JobKey, record *model.Record) bool {
				return key.GetShard() == shard && addRecord(record, true)
			})
			return nil
		})
		if err == nil {
			readReplicas = append(readReplicas, r)
		} else if problem := fmt.Sprintf("read %s: %v", r.Store, err); !slices.Contains(d.problems, problem) {
			d.problems = append(d.problems, problem)
		}
	}
	return copies, readReplicas
}

// readOutput takes a blob from the first directory that has it intact.
func (d *Directories) readOutput(merged mergedRecord) (Entry, []byte) {
	entry, outcome := merged.Entry, merged.outcome
	if outcome == nil {
		return entry, nil
	} else if outcome.OutputRef.IsInline() {
		return entry, outcome.Output
	}
	cause := "no directory has the output " + outcome.OutputRef.Digest.String()
	for _, directory := range d.blobDirectories {
		output, err := blob.ReadStored(directory, outcome.OutputRef)
		if err == nil {
			return entry, output
		} else if !errors.Is(err, blob.ErrNotFound) {
			cause = err.Error()
		}
	}
	entry.Error = cause
	return entry, nil
}
