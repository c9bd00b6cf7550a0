package volume

import "context"

type requiredChildKey struct{}

// WithRequiredChild returns a context for a removal or rename that fails with ENOENT unless its name, or
// its source, names child. A child of 0 requires nothing.
func WithRequiredChild(ctx context.Context, child uint64) context.Context {
	return context.WithValue(ctx, requiredChildKey{}, child)
}

// isRequiredChild takes the current child of the name, which the mutation then requires at its owner.
func isRequiredChild(ctx context.Context, child uint64) bool {
	required, _ := ctx.Value(requiredChildKey{}).(uint64)
	return required == 0 || required == child
}
