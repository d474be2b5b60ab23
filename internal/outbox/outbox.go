// Package outbox keeps jobs on the local disk while the mesh is unavailable, and
// submits them when it returns.
//
// An entry is deleted only after the mesh has confirmed its spec under its ID. A
// crash between the two repeats the submission, which P3 makes harmless because the
// entry's file holds the whole spec before the first attempt. It holds a rejection too.
package outbox

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/closure"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/protocol/model"
)

// Bounds of the outbox. Add fails with ErrFull beyond them.
const (
	MaxEntryCount = 10_000
	MaxSize       = 2 << 30 // bytes of inputs and distinct programs
)

// fileOverhead is the disk space that a job file is assumed to need besides its input.
const fileOverhead = 4 << 10

// Errors of the package, for errors.Is.
var (
	ErrFull         = errors.New("outbox is full")
	ErrSpecMismatch = errors.New("job ID is already queued with another program, input or parameters")
	ErrRemoved      = errors.New("an earlier request for this job was removed from the node's outbox")
	ErrNotFound     = errors.New("job ID is not in the outbox")
)

// Device is the part of [node.Node] that an outbox uses.
type Device interface {
	shared.Device
	sheet.Device
	ClaimDiskSpace(size int64) error
}

// Outbox is safe for concurrent use.
type Outbox struct {
	directory     string
	device        Device
	sheets        *sheet.Service
	shared        *shared.Service
	closures      *closure.Service
	logger        *slog.Logger
	retryInterval time.Duration
	// added wakes Run, and closureAdded its flush of closures.
	added, closureAdded chan struct{}

	// diskMutex serializes changes to the directory. It is taken before mutex.
	diskMutex         sync.Mutex
	programReferences map[model.BlobRef]int
	size              int64
	lastSequence      uint64
	// initialSequence is the highest of the entries that Open has read.
	initialSequence uint64

	// Changing entries, or the progress or Failure of one, needs both mutexes, and reading either.
	mutex   sync.Mutex
	entries map[string]*Entry

	hasUnsentSheets atomic.Bool
}

// Open loads the outbox in directory, which it creates if necessary.
func Open(directory string, device Device, logger *slog.Logger) (*Outbox, error) {
	device = &priorityDevice{Device: device}
	o := &Outbox{
		directory: directory, device: device, shared: shared.NewService(device), logger: logger, retryInterval: time.Second,
		added:             make(chan struct{}, 1),
		closureAdded:      make(chan struct{}, 1),
		programReferences: map[model.BlobRef]int{},
		entries:           map[string]*Entry{},
	}
	o.closures = closure.NewService(device, o.shared)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range readEntries(directory, files) {
		o.lastSequence = max(o.lastSequence, entry.sequence)
		o.initialSequence = o.lastSequence
		o.insertEntry(&entry)
	}
	o.hasUnsentSheets.Store(slices.ContainsFunc(o.List(), func(entry Entry) bool { return entry.IsUnsentSheet() }))
	o.sheets = sheet.NewService(device, sheet.Config{StatePath: filepath.Join(directory, senderFileName), HasUnsentSheets: o.hasUnsentSheets.Load})
	// A crash can leave a temporary file, or a program without its job file.
	for _, file := range files {
		if suffix := filepath.Ext(file.Name()); suffix == atomicfile.TemporarySuffix || isExpiredTombstone(file) || (suffix == programSuffix && len(o.entries) == 0) {
			if err := os.Remove(filepath.Join(directory, file.Name())); err != nil {
				logger.Warn("cannot delete an unused outbox file", "error", err)
			}
		}
	}
	return o, nil
}

func (o *Outbox) insertEntry(entry *Entry) {
	// A valid file has replaced the corrupt one that was listed under this name.
	if corrupt := o.entries[entry.fileName]; corrupt != nil && corrupt.fileName == entry.fileName {
		o.forgetEntry(corrupt)
	}
	if replaced := o.entries[entry.ID]; replaced != nil {
		o.forgetEntry(replaced)
	}
	o.size += o.computeGrowth(entry.Spec)
	o.programReferences[entry.Spec.Program]++
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.entries[entry.ID] = entry
}

func (o *Outbox) forgetEntry(entry *Entry) {
	o.programReferences[entry.Spec.Program]--
	if o.programReferences[entry.Spec.Program] == 0 {
		delete(o.programReferences, entry.Spec.Program)
	}
	o.size -= o.computeGrowth(entry.Spec)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	delete(o.entries, entry.ID)
}

// computeGrowth returns the bytes that one more entry with spec would occupy.
func (o *Outbox) computeGrowth(spec model.Spec) int64 {
	if o.programReferences[spec.Program] > 0 {
		return int64(spec.Input.Size)
	}
	return int64(spec.Input.Size) + int64(spec.Program.Size)
}

// Job is the argument of Add.
type Job struct {
	ID         string
	Program    model.Digest
	Input      []byte
	Parameters client.Parameters
	FileName   string
	IsDelayed  bool   // see client.SheetOptions
	RequestID  string // see client.Submission
}

// Add returns once the job is durable on this device. A repetition only repairs its files. With
// ErrSpecMismatch it returns the entry that holds the ID.
func (o *Outbox) Add(job Job) (Entry, error) {
	id, program, input := job.ID, job.Program, job.Input
	var digests []string
	job.Parameters.SharedInputs, digests = splitReferences(job.Parameters.SharedInputs)
	err := shared.CheckParameters(program, &job.Parameters)
	if err != nil {
		return Entry{}, err
	}
	o.diskMutex.Lock()
	defer o.diskMutex.Unlock()
	programRef, module, err := o.findProgram(program)
	if err != nil {
		return Entry{}, err
	}
	if size := int(programRef.Size) + len(input); size > model.MaxPayloadSize {
		return Entry{}, fmt.Errorf("%w: program plus input is %d bytes; the limit is %d", node.ErrTooLarge, size, model.MaxPayloadSize)
	}
	spec := model.Spec{Program: programRef, Input: model.MakeBlobRef(input)}
	entry := &Entry{ID: id, Spec: spec, Parameters: job.Parameters, FileName: job.FileName, fileName: formatJobFileName(id), queueTime: time.Now()}
	entry.SharedDigests = digests
	if job.RequestID != "" && (job.Parameters.SharedInputs != nil || closure.IsRoute(program)) { // any other job has one spec at all times
		entry.requestKey = resolver.HashKey(id, job.RequestID, program.String(), spec.Input.Digest.String(), fmt.Sprint(job.Parameters))
	}
	existing := o.entries[id]
	switch {
	case existing == nil && o.wasSaved(entry):
		return *entry, nil
	case existing == nil:
		if err := o.checkRemoval(id, job.IsDelayed); err != nil {
			return Entry{}, err
		}
		return o.storeEntry(entry, module, input)
	case existing.Spec.Input != spec.Input || existing.Spec.Parameters != spec.Parameters || !isSameProgram(existing.Spec.Program, programRef) || !existing.hasSameParameters(entry):
		return *existing, fmt.Errorf("%w: %q", ErrSpecMismatch, id)
	case existing.Spec.Program != programRef:
		module = nil // The entry keeps the release with which it was queued.
	}
	return o.repairEntry(existing, module, input)
}

// storeEntry adds a new entry. It needs diskMutex.
func (o *Outbox) storeEntry(entry *Entry, module, input []byte) (Entry, error) {
	growth := o.computeGrowth(entry.Spec)
	if len(o.entries) >= MaxEntryCount || o.size+growth > MaxSize {
		return Entry{}, fmt.Errorf("%w: it holds %d of %d jobs and %d of %d bytes", ErrFull, len(o.entries), MaxEntryCount, o.size, int64(MaxSize))
	}
	if err := o.device.ClaimDiskSpace(growth + fileOverhead); err != nil {
		return Entry{}, err
	}
	return o.writeEntry(entry, module, input)
}

// repairEntry writes the files of an entry again unless they are intact. It needs diskMutex.
func (o *Outbox) repairEntry(existing *Entry, module, input []byte) (Entry, error) {
	// An attempt that has read the damaged file rejects only existing, and not this copy.
	repaired := *existing
	repaired.Failure = ""
	if repaired.IsCorrupt {
		repaired.progress = progress{SharedDigests: existing.SharedDigests, ClosureVersions: existing.ClosureVersions}
	}
	expected, encodeErr := encodeJobFile(&repaired, input)
	actual, readErr := os.ReadFile(filepath.Join(o.directory, existing.fileName))
	if encodeErr == nil && readErr == nil && bytes.Equal(actual, expected) && module == nil && !existing.IsCorrupt {
		return *existing, nil
	}
	return o.writeEntry(&repaired, module, input)
}

// writeEntry needs diskMutex.
func (o *Outbox) writeEntry(entry *Entry, module, input []byte) (Entry, error) {
	if err := o.writeFiles(entry, module, input); err != nil {
		return Entry{}, err
	}
	o.insertEntry(entry)
	if entry.IsUnsentSheet() {
		o.reportQueuedSheets()
	}
	o.TriggerFlush()
	return *entry, nil
}

// saveProgress changes the progress of an entry, first in its file. It needs diskMutex.
func (o *Outbox) saveProgress(entry *Entry, next progress) error {
	if o.entries[entry.ID] != entry {
		return fmt.Errorf("%w: %q", ErrNotFound, entry.ID)
	}
	path, updated := filepath.Join(o.directory, entry.fileName), *entry
	updated.progress = next
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	content, err = encodeJobFile(&updated, getLastBytes(content, entry.Spec.Input.Size))
	if err != nil {
		return err
	}
	if err := atomicfile.Write(path, content); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	entry.progress = next
	return nil
}

// TriggerFlush makes Run try every entry soon, including the sheets that are not settled.
func (o *Outbox) TriggerFlush() {
	signalChannel(o.added)
	signalChannel(o.closureAdded)
}

func signalChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// findProgram also returns the module if the outbox has no intact copy of it.
func (o *Outbox) findProgram(digest model.Digest) (model.BlobRef, []byte, error) {
	for program := range o.programReferences {
		if program.Digest == digest && program.Size > 0 { // a corrupt entry has the zero reference
			if _, err := o.readProgram(program); err == nil {
				return program, nil, nil
			}
		}
	}
	reader, err := o.device.OpenProgram(digest)
	if err != nil {
		return model.BlobRef{}, nil, err
	}
	defer reader.Close()
	module, err := io.ReadAll(reader)
	return model.BlobRef{Digest: digest, Size: uint32(len(module))}, module, err
}

func (o *Outbox) readProgram(program model.BlobRef) ([]byte, error) {
	return readBlob(filepath.Join(o.directory, formatProgramFileName(program)), program)
}

// writeFiles keeps a copy of the module, because the device deletes programs that no saved job uses.
func (o *Outbox) writeFiles(entry *Entry, module, input []byte) error {
	var err error
	if o.programReferences[entry.Spec.Program] == 0 {
		// The parent holds the name of the outbox directory itself.
		err = atomicfile.SyncDirectory(filepath.Dir(o.directory))
	}
	if module != nil {
		err = errors.Join(err, atomicfile.Write(filepath.Join(o.directory, formatProgramFileName(entry.Spec.Program)), module))
	}
	if err != nil {
		return err
	}
	content, err := encodeJobFile(entry, input)
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(o.directory, entry.fileName), content)
}

// List returns the entries, sorted by ID.
func (o *Outbox) List() []Entry {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	entries := make([]Entry, 0, len(o.entries))
	for _, entry := range o.entries {
		entries = append(entries, *entry)
	}
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.ID, b.ID) })
	return entries
}

// CountEntries returns the numbers of entries that wait for the mesh and that were rejected.
func (o *Outbox) CountEntries() (queuedCount, rejectedCount int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, entry := range o.entries {
		if entry.Rejection != "" {
			rejectedCount++
		}
	}
	return len(o.entries) - rejectedCount, rejectedCount
}

// Remove durably deletes an entry.
func (o *Outbox) Remove(id string) error {
	o.diskMutex.Lock()
	defer o.diskMutex.Unlock()
	entry := o.entries[id]
	if entry == nil {
		return fmt.Errorf("%w: %q", ErrNotFound, id)
	}
	defer o.reportQueuedSheets()
	o.writeTombstone(formatTombstoneName(entry.ID), entry.ID)
	return o.deleteEntry(entry)
}

// deleteEntry needs diskMutex.
func (o *Outbox) deleteEntry(entry *Entry) error {
	if err := o.deleteFile(entry.fileName); err != nil {
		return err
	}
	o.forgetEntry(entry)
	if o.programReferences[entry.Spec.Program] > 0 {
		return nil
	}
	return o.deleteFile(formatProgramFileName(entry.Spec.Program))
}

func (o *Outbox) deleteFile(name string) error {
	if err := os.Remove(filepath.Join(o.directory, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return atomicfile.SyncDirectory(o.directory)
}
