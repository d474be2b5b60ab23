//go:build !linux

package datadir

// openWatcher cannot observe other processes on this system, so it takes every file for opened.
type openWatcher struct{}

func newOpenWatcher() *openWatcher { return &openWatcher{} }

func (*openWatcher) watchFile(string) {}

func (*openWatcher) consumeOpenEvents() (mayBeOpened bool) { return true }

func (*openWatcher) close() error { return nil }
