//go:build !linux || android

package datadir

func isFileTransient(string) bool { return false }
