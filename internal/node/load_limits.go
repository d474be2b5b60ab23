package node

import "context"

type loadLimitsKey struct{}

// BypassLoadLimits returns a context whose submissions, reads and listings congestion control does not refuse. The caller must pace them.
func BypassLoadLimits(ctx context.Context) context.Context {
	return context.WithValue(ctx, loadLimitsKey{}, true)
}

// IsBypassingLoadLimits reports whether ctx derives from a result of BypassLoadLimits.
func IsBypassingLoadLimits(ctx context.Context) bool { return ctx.Value(loadLimitsKey{}) != nil }

// startRequest calls start, in a step, under the limits that apply to ctx.
func (d *driver) startRequest(ctx context.Context, start func()) {
	if IsBypassingLoadLimits(ctx) {
		d.core.BypassLoadLimits(start)
	} else {
		start()
	}
}
