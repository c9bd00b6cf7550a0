package volume

import (
	"context"
	"errors"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

type preconditionKey struct{}

// WithPrecondition returns a context for one write, truncation or unlink. It takes effect only if check has returned nil, and no
// other mount has written the file since that call of check began. check may run repeatedly, and must not use the file.
func WithPrecondition(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, preconditionKey{}, check)
}

func hasPrecondition(ctx context.Context) bool { return ctx.Value(preconditionKey{}) != nil }

// CheckPrecondition returns nil if ctx has none. A write keeps its lease from before this call until it takes effect.
func CheckPrecondition(ctx context.Context) error {
	if check, exists := ctx.Value(preconditionKey{}).(func() error); exists {
		return check()
	}
	return nil
}

// fetchRequiredVersion is CheckPrecondition for a mutation of file. It returns the version that the mutation must require, or 0.
func (volume *Volume) fetchRequiredVersion(ctx context.Context, file uint64) (uint64, error) {
	if !hasPrecondition(ctx) {
		return 0, nil
	}
	// This ends another mount's write lease, under which a write would not raise the version.
	view, err := volume.session.Read(ctx, file, session.Query{Uncached: true})
	if err != nil {
		return 0, err
	}
	return view.Inode.Version, CheckPrecondition(ctx)
}

// sendUnderPrecondition is sendUnderLocks with the precondition of ctx.
func (volume *Volume) sendUnderPrecondition(ctx context.Context, file *inodeState, mutation *pb.Mutation, lockLossCount uint64) (reply *pb.Reply, err error) {
	if mutation.GetUpdate().GetSetAttributes().Size == nil { // SetAttributes repeats the others after errLockLost.
		return volume.sendUnderLocks(ctx, file, mutation, lockLossCount)
	}
	for update := mutation.GetUpdate(); ; {
		if update.RequiredVersion, err = volume.fetchRequiredVersion(ctx, file.id); err != nil {
			return nil, err
		}
		if reply, err = volume.sendUnderLocks(ctx, file, mutation, lockLossCount); update.RequiredVersion == 0 || !errors.Is(err, session.ErrConflict) {
			return reply, err
		}
	}
}
