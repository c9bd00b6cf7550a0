package volume

import "context"

// WriteHook is told when a write is about to take effect.
type WriteHook interface {
	// PrepareWrite runs under the write lease, before any read can see the write, and perhaps repeatedly.
	// It may read the file, but must not wait for a mutation without a timeout.
	PrepareWrite()
}

type writeHookKey struct{}

// WithWriteHook returns a context for one write.
func WithWriteHook(ctx context.Context, hook WriteHook) context.Context {
	return context.WithValue(ctx, writeHookKey{}, hook)
}

// RunWriteHook runs the WriteHook of ctx, if it has one.
func RunWriteHook(ctx context.Context) {
	if hook, isSet := ctx.Value(writeHookKey{}).(WriteHook); isSet {
		hook.PrepareWrite()
	}
}
