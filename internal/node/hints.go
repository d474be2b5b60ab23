package node

import "context"

type hintsKey struct{}

// ReadHints returns a context in which [Node.Get] answers "not found" without a barrier of the whole mesh.
// A device that has just been cut off may then miss a job of the last seconds.
func ReadHints(ctx context.Context) context.Context { return context.WithValue(ctx, hintsKey{}, true) }

func readsHints(ctx context.Context) bool { return ctx.Value(hintsKey{}) != nil }
