package blob

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// sharedStream counts the users of a stream. The last one closes it, so a stored
// blob is verified again for each upload that does not overlap an earlier one.
type sharedStream struct {
	ref       model.BlobRef
	stream    *stream // nil while a worker opens it, and after err
	err       error
	userCount int
	createdAt time.Duration
}

// publishStream makes source the stream that uploads of ref use, in place of any
// other. The caller is its first user.
func (e *Exchange) publishStream(ref model.BlobRef, source *stream) *sharedStream {
	shared := &sharedStream{ref: ref, stream: source, userCount: 1, createdAt: e.now}
	e.streams[ref] = shared
	return shared
}

// withdrawStream makes the uploads of shared, which may be nil, look for another stream.
func (e *Exchange) withdrawStream(shared *sharedStream) {
	if shared != nil && e.streams[shared.ref] == shared {
		delete(e.streams, shared.ref)
	}
}

// releaseStream ends one use of shared, which may be nil.
func (e *Exchange) releaseStream(shared *sharedStream) {
	if shared == nil {
		return
	}
	shared.userCount--
	if shared.userCount == 0 {
		e.withdrawStream(shared)
		if shared.stream != nil {
			shared.stream.close()
		}
	}
}

// attachStream returns the stream that u sends, or nil if there is none yet.
func (e *Exchange) attachStream(u *upload) (*stream, error) {
	current := e.streams[u.ref]
	if current == nil && e.isStored(u.ref) {
		current = e.startOpeningStream(u.ref)
	}
	if u.source != current {
		e.releaseStream(u.source)
		u.source = current
		if current != nil {
			current.userCount++
		}
	}
	switch {
	case current == nil:
		return nil, nil
	case current.stream != nil:
		u.setStreamID(current.stream.id)
	}
	return current.stream, current.err
}

func (e *Exchange) startOpeningStream(ref model.BlobRef) *sharedStream {
	shared := e.publishStream(ref, nil)
	var opened *stream
	e.runInBackground(func() (err error) {
		opened, err = openStream(e.store, ref)
		return err
	}, func(err error) {
		shared.stream, shared.err = opened, err
		e.releaseStream(shared)
	})
	return shared
}
