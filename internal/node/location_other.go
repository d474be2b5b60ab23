//go:build !linux || android

package node

func isFileTransient(string) bool { return false }
