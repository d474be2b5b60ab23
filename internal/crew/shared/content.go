// Package shared publishes inputs and programs under names, without a protocol of its own.
//
// The content of a file is the output of a job that copies its input, and whose ID is the digest.
// Each name has a log of its versions, and one more log lists the names. A name is
// resolved anew for each job, so a job never gets a version that was replaced before it was sent.
//
// Logs have no gaps: those that a recovery leaves are filled before the next lookup. A version
// names the one that it replaces, so the entries that a fork's losing side adds to a log replace none of the winner's.
// Each publication also has a record under an ID of its own, which a merge cannot replace. The records show
// whether both sides have changed a name, which then has no content until it is published again.
// So has a name whose last entry may be one that an abandoned device has returned; see versionCursor.
package shared

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// The prefixes of job IDs, which sheet.CheckJobID reserves.
const (
	contentPrefix     = sheet.SharedFilePrefix + "content/"
	versionLogPrefix  = sheet.SharedFilePrefix + "version/"
	nameLog           = sheet.SharedFilePrefix + "name/"
	requestPrefix     = sheet.SharedFilePrefix + "request/"
	repairPrefix      = model.RepairMarkerPrefix
	publicationPrefix = sheet.SharedFilePrefix + "publication/"
)

const (
	// contentTimeout bounds the wait for the commit of a file's content.
	contentTimeout = 2 * time.Minute
	// entryTimeout bounds the wait for the commit of a log entry, which only adds its origin.
	entryTimeout   = 2 * time.Second
	maxCachedSizes = 4096
)

// copyModule has an added custom section, so that no sum takes its jobs for the records of sheets.
var (
	copyModule = slices.Concat(sheet.GetRecordModule(), []byte("\x00\x07\x06shared"))
	copyDigest = model.MakeBlobRef(copyModule).Digest
)

// Device is the part of [node.Node] that a service uses.
type Device interface {
	sheet.Device
	OpenProgram(digest model.Digest) (io.ReadCloser, error)
	IsGroupMember(shard model.Shard) bool
}

// Service is safe for concurrent use.
type Service struct {
	device          Device
	installations   singleflight.Group // by digest
	repairs         singleflight.Group // by the key of runRepairOnce
	finishedRepairs sync.Map           // a set of such keys
	cursors         sync.Map           // a versionCursor by log prefix and history key
	mergedHeads     sync.Map           // by name, a hash of the heads that mergeHeads has last checked
	pollCache       listingCache

	mutex        sync.Mutex
	knownLengths map[string]int // by log prefix
	sizes        map[model.Digest]uint32
}

// NewService returns a service with empty caches.
func NewService(device Device) *Service {
	return &Service{device: device, knownLengths: map[string]int{}, sizes: map[model.Digest]uint32{}}
}

func newError(code client.Code, format string, arguments ...any) error {
	return &client.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func checkAnswer(answer model.Answer, err error) (model.Answer, error) {
	if err == nil && answer.State == model.StateUnavailable {
		err = &sheet.UnavailableError{Answer: answer}
	}
	return answer, err
}

// submitCopy runs copyModule on input. It returns the job that holds the ID.
func (s *Service) submitCopy(ctx context.Context, submission node.Submission, input []byte) (model.Answer, error) {
	err := s.installProgram(ctx, copyDigest, func(context.Context) ([]byte, error) { return copyModule, nil })
	if err != nil {
		return model.Answer{}, err
	}
	submission.Program, submission.Input, submission.InputSize = copyDigest, bytes.NewReader(input), int64(len(input))
	answer, _, err := s.device.Submit(ctx, submission)
	return checkAnswer(answer, err)
}

// installProgram stores the module on the device, unless it is there.
func (s *Service) installProgram(ctx context.Context, digest model.Digest, loadModule func(context.Context) ([]byte, error)) error {
	_, err, _ := s.installations.Do(digest.String(), func() (any, error) {
		stored, err := s.device.OpenProgram(digest)
		if err == nil {
			return nil, stored.Close()
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), contentTimeout) // Other requests share the result.
		defer cancel()
		module, err := loadModule(ctx)
		if err != nil {
			return nil, err
		}
		return s.device.PutProgram(ctx, bytes.NewReader(module))
	})
	return err
}

// storeContent returns once every device can read content by its digest.
func (s *Service) storeContent(ctx context.Context, ref model.BlobRef, content []byte, fileName string) error {
	// Any other copy may be read from this device's cache, which no reader asks.
	reader, copyCount, err := s.openCopy(ctx, ref.Digest, func(answer *model.Answer) bool {
		return ref.IsInline() || s.device.IsGroupMember(answer.Shard)
	})
	if err == nil {
		return reader.Close()
	} else if !errors.Is(err, client.CodeSharedMissing) && !errors.Is(err, node.ErrOutputUnavailable) {
		return err
	}
	id := formatContentID(ref.Digest, copyCount)
	answer, err := s.submitCopy(ctx, node.Submission{ID: id, FileName: fileName, Wait: contentTimeout}, content)
	switch {
	case err != nil:
		return err
	case answer.Outcome == nil:
		return newError(client.CodeTimeout, "job %q, which stores the file, has not run within %v; repeating the request is safe", id, contentTimeout)
	case answer.Outcome.OutputRef != ref:
		return newError(client.CodeInternal, "job %q has the output %s; expected the file", id, answer.Outcome.OutputRef.Digest)
	}
	return nil
}

// formatContentID returns the ID of a job that stores a file. A publication adds a copy unless its device is a holder of a readable one.
func formatContentID(digest model.Digest, copyIndex int) string {
	if copyIndex == 0 {
		return contentPrefix + digest.String()
	}
	return fmt.Sprintf("%s%s/%d", contentPrefix, digest, copyIndex)
}

// findContent returns a committed job whose output has digest.
func (s *Service) findContent(ctx context.Context, digest model.Digest, copyIndex int) (model.Answer, error) {
	answer, err := checkAnswer(s.device.Get(ctx, formatContentID(digest, copyIndex), 0))
	if err == nil && (answer.Outcome == nil || answer.Outcome.OutputRef.Digest != digest) {
		err = newError(client.CodeSharedMissing, "no shared file has the digest %s; publish it with `ceres publish`", digest)
	}
	return answer, err
}

// OpenContent returns the verified bytes of a published file.
func (s *Service) OpenContent(ctx context.Context, ref model.BlobRef) (io.ReadCloser, error) {
	reader, _, err := s.openCopy(ctx, ref.Digest, func(*model.Answer) bool { return true })
	return reader, err
}

// openCopy opens the first eligible copy that can be read, and returns the number of those before it.
func (s *Service) openCopy(ctx context.Context, digest model.Digest, isEligible func(*model.Answer) bool) (io.ReadCloser, int, error) {
	var unavailableErr error
	for copyIndex := 0; ; copyIndex++ {
		answer, err := s.findContent(ctx, digest, copyIndex)
		if err != nil {
			return nil, copyIndex, cmp.Or(unavailableErr, err)
		}
		if !isEligible(&answer) {
			continue
		}
		reader, err := s.device.OpenOutput(ctx, &answer)
		if !errors.Is(err, node.ErrOutputUnavailable) {
			return reader, copyIndex, err
		}
		unavailableErr = err
	}
}

func (s *Service) readContent(ctx context.Context, ref model.BlobRef) ([]byte, error) {
	reader, err := s.OpenContent(ctx, ref)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(reader)
	return content, errors.Join(err, reader.Close())
}

// findSize reads the mesh once per digest.
func (s *Service) findSize(ctx context.Context, digest model.Digest) (uint32, error) {
	s.mutex.Lock()
	size, isKnown := s.sizes[digest]
	s.mutex.Unlock()
	if isKnown {
		return size, nil
	}
	answer, err := s.findContent(ctx, digest, 0)
	if err != nil {
		return 0, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.sizes) == maxCachedSizes {
		clear(s.sizes)
	}
	s.sizes[digest] = answer.Outcome.OutputRef.Size
	return answer.Outcome.OutputRef.Size, nil
}
