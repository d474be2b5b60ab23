package shared

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	contentPrefix = model.SharedFilePrefix + "content/"
	// contentTimeout bounds the wait for the commit of a file's content.
	contentTimeout = 2 * time.Minute
	maxCachedSizes = 4096
)

// copyModule has an added custom section, so that its jobs are no events.
var (
	copyModule  = slices.Concat(event.GetModule(), []byte("\x00\x07\x06shared"))
	copyProgram = event.NewProgram(func() ([]byte, error) { return copyModule, nil })
)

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

// StoreContent returns once every device can read content by its digest.
func (s *Service) StoreContent(ctx context.Context, content []byte, fileName string) error {
	ref := model.MakeBlobRef(content)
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
	answer, _, err := s.jobs.SubmitJob(ctx, node.Submission{ID: id, FileName: fileName, Wait: contentTimeout}, copyProgram, content)
	switch {
	case err != nil:
		return err
	case answer.Outcome == nil:
		return newError(client.CodeTimeout, "job %q, which stores the file, has not run within %v; repeating the request is safe", id, contentTimeout)
	case answer.Outcome.OutputRef != ref:
		return newError(client.CodeInternal, "job %q, which stores the file, has a wrong output from device %s; "+
			"repeat the request, on another device if it fails again", id, answer.Outcome.Worker)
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

// findContent returns the first committed job from copyIndex on whose output has digest, and its index. Without one it
// returns the first free index. A copy that a faulty worker has committed can never change, so it is skipped.
func (s *Service) findContent(ctx context.Context, digest model.Digest, copyIndex int) (*model.Answer, int, error) {
	for ; ; copyIndex++ {
		answer, err := s.jobs.ReadJob(ctx, formatContentID(digest, copyIndex), 0)
		switch {
		case err != nil:
			return nil, copyIndex, err
		case answer == nil || answer.Outcome == nil:
			return nil, copyIndex, s.newMissingContentError(digest)
		case answer.Outcome.OutputRef.Digest == digest:
			return answer, copyIndex, nil
		}
	}
}

func (s *Service) newMissingContentError(digest model.Digest) error {
	// The versions of a returning device are merged before its jobs.
	if name, _ := s.findPublished(digest); name != "" {
		return NewUnavailableError("the mesh lacks the content %s of %q; it is back within a minute if a device that has it has just returned, "+
			"and otherwise a recovery has lost it, and it must be published again", digest, name)
	}
	return newError(client.CodeSharedMissing, "no shared file has the digest %s; publish it with `ceres publish`", digest)
}

// findPublished returns a name that has digest in the installed view, with that content or layer, or else zero values.
func (s *Service) findPublished(digest model.Digest) (name string, ref model.BlobRef) {
	names, _ := makeCompleteTable(s.device.GetCatalog()).ListNames() // A lookup reports the error.
	for _, file := range slices.Concat(names...) {
		for _, ref := range [...]model.BlobRef{file.Content, file.Layer} {
			if ref.Size > 0 && ref.Digest == digest {
				return file.Name, ref
			}
		}
	}
	return "", ref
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
		answer, foundIndex, err := s.findContent(ctx, digest, copyIndex)
		copyIndex = foundIndex
		if err != nil {
			return nil, copyIndex, cmp.Or(unavailableErr, err)
		}
		if !isEligible(answer) {
			continue
		}
		reader, err := s.device.OpenOutput(ctx, answer)
		if !errors.Is(err, node.ErrOutputUnavailable) {
			return reader, copyIndex, err
		}
		unavailableErr = err
	}
}

// ReadContent is OpenContent for a whole file.
func (s *Service) ReadContent(ctx context.Context, ref model.BlobRef) ([]byte, error) {
	reader, err := s.OpenContent(ctx, ref)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(reader)
	return content, errors.Join(err, reader.Close())
}

// FindContent reads the mesh once per digest, and not at all for the content of a name.
func (s *Service) FindContent(ctx context.Context, digest model.Digest) (model.BlobRef, error) {
	s.mutex.Lock()
	size, isKnown := s.sizes[digest]
	s.mutex.Unlock()
	if isKnown {
		return model.BlobRef{Digest: digest, Size: size}, nil
	}
	if _, ref := s.findPublished(digest); ref.Size > 0 {
		return ref, nil
	}
	answer, _, err := s.findContent(ctx, digest, 0)
	if err != nil {
		return model.BlobRef{}, err
	}
	s.rememberSize(answer.Outcome.OutputRef)
	return answer.Outcome.OutputRef, nil
}

func (s *Service) rememberSize(ref model.BlobRef) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.sizes) == maxCachedSizes {
		clear(s.sizes)
	}
	s.sizes[ref.Digest] = ref.Size
}
