// Package outbox keeps jobs on the local disk while the mesh is unavailable, and
// submits them when it returns.
//
// An entry is deleted only after the mesh has confirmed its spec under its ID. A
// crash between the two repeats the submission, which P3 makes harmless.
package outbox

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/protocol/model"
)

// Bounds of the outbox. Add fails with ErrFull beyond them.
const (
	MaxEntryCount = 10_000
	MaxSize       = 2 << 30 // bytes of inputs and distinct programs
)

// Errors of the package, for errors.Is.
var (
	ErrFull         = errors.New("outbox is full")
	ErrSpecMismatch = errors.New("job ID is already queued with another program, input or parameters")
	ErrNotFound     = errors.New("job ID is not in the outbox")
)

// Device is the part of [node.Node] that an outbox uses.
type Device interface {
	shared.Device
	SetHasQueuedSheets(hasQueuedSheets bool)
}

// Entry is a job that is not known to be saved.
type Entry struct {
	ID string
	// Spec lacks Parameters, whose names are resolved at each submission.
	Spec       model.Spec
	Parameters client.Parameters
	FileName   string // for the job's origin
	// Rejection is the reason why the job can never be saved. A rejected entry
	// stays until it is removed, so that its owner learns of it.
	Rejection string
	// Sheet is set for a sheet, which the node's own tally reads, so Spec has no
	// program. Its Rejection is why it does not count, and ends once that is settled.
	Sheet     *client.SheetOptions
	fileName  string
	sequence  uint64
	queueTime time.Time
}

// Outbox is safe for concurrent use.
type Outbox struct {
	directory     string
	device        Device
	sheets        *sheet.Service
	shared        *shared.Service
	logger        *slog.Logger
	retryInterval time.Duration
	added         chan struct{}

	// diskMutex serializes changes to the directory. It is taken before mutex.
	diskMutex         sync.Mutex
	programReferences map[model.BlobRef]int
	size              int64
	lastSequence      uint64

	// mutex guards Entry.Rejection. Changing entries needs both mutexes, and reading it either.
	mutex   sync.Mutex
	entries map[string]*Entry
}

// Open loads the outbox in directory, which it creates if necessary.
func Open(directory string, device Device, logger *slog.Logger) (*Outbox, error) {
	o := &Outbox{
		directory: directory, device: device, sheets: sheet.NewService(device), shared: shared.NewService(device), logger: logger, retryInterval: time.Second,
		added:             make(chan struct{}, 1),
		programReferences: map[model.BlobRef]int{},
		entries:           map[string]*Entry{},
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != jobSuffix {
			continue
		}
		if err := o.loadEntry(file.Name()); err != nil {
			return nil, fmt.Errorf("load outbox: %w", err)
		}
	}
	// A crash can leave a temporary file, or a program without its job file.
	for _, file := range files {
		if suffix := filepath.Ext(file.Name()); suffix == atomicfile.TemporarySuffix || (suffix == programSuffix && len(o.entries) == 0) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, file.Name())))
		}
	}
	return o, err
}

func (o *Outbox) loadEntry(fileName string) error {
	file, err := os.Open(filepath.Join(o.directory, fileName))
	if err != nil {
		return err
	}
	defer file.Close()
	decoded, err := decodeHeader(fileName, file)
	entry := &Entry{ID: decoded.ID, Spec: decoded.Spec, Parameters: decoded.Parameters, FileName: decoded.FileName, fileName: fileName, queueTime: decoded.Time}
	if decoded.Sheet != nil {
		entry.Sheet, entry.sequence, entry.queueTime = &decoded.Sheet.SheetOptions, decoded.Sheet.Sequence, decoded.Sheet.Time
		o.lastSequence = max(o.lastSequence, entry.sequence)
	}
	if err != nil {
		entry.ID, entry.Rejection = fileName, fmt.Sprintf("%v: %s: %v", errCorrupt, file.Name(), err)
	}
	o.insertEntry(entry)
	return nil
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
}

// Add returns once the job is durable on this device. It is idempotent. With
// ErrSpecMismatch it returns the entry that holds the ID.
func (o *Outbox) Add(job Job) (Entry, error) {
	id, program, input := job.ID, job.Program, job.Input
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
	if existing := o.entries[id]; existing != nil {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if existing.Spec != spec || !existing.Parameters.EqualsParameters(job.Parameters) {
			return *existing, fmt.Errorf("%w: %q", ErrSpecMismatch, id)
		}
		return *existing, nil
	}
	return o.storeEntry(entry, module, input)
}

// storeEntry needs diskMutex.
func (o *Outbox) storeEntry(entry *Entry, module, input []byte) (Entry, error) {
	if len(o.entries) >= MaxEntryCount || o.size+o.computeGrowth(entry.Spec) > MaxSize {
		return Entry{}, fmt.Errorf("%w: it holds %d of %d jobs and %d of %d bytes", ErrFull, len(o.entries), MaxEntryCount, o.size, int64(MaxSize))
	}
	if !o.device.GetStatus().HasDiskSpace {
		return Entry{}, node.ErrDiskFull
	}
	if err := o.writeFiles(entry, module, input); err != nil {
		return Entry{}, err
	}
	snapshot := *entry
	o.insertEntry(entry)
	if entry.Sheet != nil {
		o.reportQueuedSheets()
	}
	o.TriggerFlush()
	return snapshot, nil
}

// TriggerFlush makes Run try every entry soon, including the sheets that are not settled.
func (o *Outbox) TriggerFlush() {
	select {
	case o.added <- struct{}{}:
	default:
	}
}

// findProgram also returns the module if the outbox has no copy of it yet.
func (o *Outbox) findProgram(digest model.Digest) (model.BlobRef, []byte, error) {
	for program := range o.programReferences {
		if program.Digest == digest && program.Size > 0 { // a corrupt entry has the zero reference
			return program, nil, nil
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
