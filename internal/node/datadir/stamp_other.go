//go:build unix && (!linux || android)

package datadir

func IsIdentityBirthTime() bool { return false }

// ReadFileIdentity returns the inode number. On macOS a copy can keep the birth time, and Android before 11 kills a caller of statx.
func ReadFileIdentity(path string) (uint64, error) { return readInodeNumber(path) }

func readInodeGeneration(string) uint32 { return 0 }

func readSubvolumeID(string) uint64 { return 0 }
