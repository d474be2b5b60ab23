package node

import "context"

type diskReserveKey struct{}

// AllowDiskReserve returns a context whose submissions and programs may use half of the disk's reserve, like jobs under way.
func AllowDiskReserve(ctx context.Context) context.Context {
	return context.WithValue(ctx, diskReserveKey{}, true)
}

func allowsDiskReserve(ctx context.Context) bool { return ctx.Value(diskReserveKey{}) != nil }

// ClaimDiskSpace accounts for size bytes that the caller is about to write to the data directory, or fails with ErrDiskFull.
func (n *Node) ClaimDiskSpace(size int64) error { return n.driver.Load().disk.claim(size, false) }
