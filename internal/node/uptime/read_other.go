//go:build !linux

package uptime

// Read returns the zero reading.
func Read() Reading { return Reading{} }
