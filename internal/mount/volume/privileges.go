package volume

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var errHasPrivileges = errors.New("the file has privileges that its change must clear")

type setIDRightKey struct{}

// WithSetIDRight returns a context whose writes keep the set-ID bits of a file exactly if hasRight, which is
// CAP_FSETID. Without it, they do if the handle's caller has that capability. Under root squash they never do.
func WithSetIDRight(ctx context.Context, hasRight bool) context.Context {
	return context.WithValue(ctx, setIDRightKey{}, hasRight)
}

type actualCallerKey struct{}

// WithActualCaller returns a context whose changes keep the set-ID bits by the right of the result of getCaller, who may have got the
// descriptor from another user. getCaller runs only for a file with privileges.
func WithActualCaller(ctx context.Context, getCaller func() *pb.Credentials) context.Context {
	return context.WithValue(ctx, actualCallerKey{}, getCaller)
}

// getClearedPrivileges returns what a change of a file's content by caller removes, as on Linux.
func (volume *Volume) getClearedPrivileges(ctx context.Context, caller *pb.Credentials) *pb.Privileges {
	hasRight, isKnown := ctx.Value(setIDRightKey{}).(bool)
	if getCaller, hasCaller := ctx.Value(actualCallerKey{}).(func() *pb.Credentials); hasCaller {
		caller = getCaller()
	}
	if !isKnown {
		hasRight = permission.HasCapability(caller, unix.CAP_FSETID)
	}
	return &pb.Privileges{SetId: !hasRight || volume.HasRootSquash(), Capabilities: true}
}

// changeFile is changeLeasedFile after the file's privileges are cleared. The inode that a change builds on
// is leased, so it shows the privileges that any mount has set.
func (handle *Handle) changeFile(ctx context.Context, write *writeRequest, change func(writer *fileWriter, base *pb.Inode) error) error {
	for {
		err := handle.changeLeasedFile(ctx, write, func(writer *fileWriter, base *pb.Inode) error {
			if state.HasCapabilities(base) || state.GetSetIDBits(handle.volume.getEffectiveCaller(handle.caller), base) != 0 && handle.volume.getClearedPrivileges(ctx, handle.caller).SetId {
				return errHasPrivileges
			}
			return change(writer, base)
		})
		if !errors.Is(err, errHasPrivileges) {
			return err
		}
		clearing := &pb.SetAttributes{Cleared: handle.volume.getClearedPrivileges(ctx, handle.caller)}
		if _, err := handle.volume.SetAttributes(ctx, handle.caller, handle.state.id, clearing); err != nil {
			return err
		}
	}
}
