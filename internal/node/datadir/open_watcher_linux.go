package datadir

import (
	"encoding/binary"
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// openWatcher tells through inotify whether any process has opened a file. The kernel queues the event before open returns.
type openWatcher struct {
	descriptor int // negative if the user has no inotify instance left
	// hasUnwatchedFile means that a call of watchFile has failed since consumeOpenEvents.
	hasUnwatchedFile bool
}

func newOpenWatcher() *openWatcher {
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		descriptor = -1
	}
	return &openWatcher{descriptor: descriptor}
}

// watchFile follows the file at path, also under other names, until it is opened or deleted.
// It fails on Btrfs, where a snapshot copies the file without an event.
func (w *openWatcher) watchFile(path string) {
	if _, err := unix.InotifyAddWatch(w.descriptor, path, unix.IN_OPEN|unix.IN_ONESHOT); err != nil || readSubvolumeID(path) != 0 {
		w.hasUnwatchedFile = true
	}
}

// consumeOpenEvents reports whether a watched file may have been opened since the previous call.
func (w *openWatcher) consumeOpenEvents() (mayBeOpened bool) {
	mayBeOpened, w.hasUnwatchedFile = w.hasUnwatchedFile, false
	var buffer [16 * unix.SizeofInotifyEvent]byte
	for {
		size, err := unix.Read(w.descriptor, buffer[:])
		if err != nil || size == 0 {
			return mayBeOpened || !errors.Is(err, unix.EAGAIN)
		}
		// The events of a file have no name, and so a constant size. IN_IGNORED ends each watch.
		for offset := int(unsafe.Offsetof(unix.InotifyEvent{}.Mask)); offset < size; offset += unix.SizeofInotifyEvent {
			mayBeOpened = mayBeOpened || binary.NativeEndian.Uint32(buffer[offset:]) != unix.IN_IGNORED
		}
	}
}

func (w *openWatcher) close() error {
	if w.descriptor < 0 {
		return nil
	}
	return unix.Close(w.descriptor)
}
