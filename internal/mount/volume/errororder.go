package volume

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The kernel checks a removal or a rename against the children that it has looked up, and another mount can replace those
// afterwards. Several errors can then apply, and the shards that take part find them in any order. Linux reports the rights
// for each name first, then the children's types, then the right to change a moved directory's "..", and then a directory
// that is not empty. The functions here only choose among the errors of a call that has failed, so a success pays nothing.

var orderedErrnos = []syscall.Errno{syscall.EACCES, syscall.EPERM, syscall.ENOTDIR, syscall.EISDIR, syscall.ENOTEMPTY}

// chooseRemovalError returns the error of the first of names that caller may not change, or else err.
func (volume *Volume) chooseRemovalError(ctx context.Context, caller *pb.Credentials, err error, names ...nameState) error {
	// Without IsChecked, the caller's groups are unknown, and a check here could deny what the kernel has granted.
	if !caller.GetIsChecked() || !slices.Contains(orderedErrnos, GetErrno(err)) {
		return err
	}
	caller = volume.getEffectiveCaller(caller)
	for _, name := range names {
		directory, readErr := volume.GetPermissions(ctx, name.directory)
		var child Attributes
		if readErr == nil && name.entry.Child != 0 && permission.NeedsOwnedChild(caller, directory.Mode, directory.UID) {
			child, readErr = volume.GetAttributes(ctx, name.entry.Child)
		}
		if readErr != nil {
			return err
		}
		rightsErr := CheckNameChange(caller, directory, child)
		if rightsErr != nil {
			return rightsErr
		}
	}
	return err
}

// chooseRenameError is chooseRemovalError for rename, whose source and target are names.
func (volume *Volume) chooseRenameError(ctx context.Context, caller *pb.Credentials, err error, rename *pb.Rename, names []nameState) error {
	if slices.Contains(rename.SourceAncestors, rename.Target.Child) {
		return err // Linux rejects the replacement of an ancestor before it checks any rights.
	}
	if caller.GetIsChecked() && errors.Is(err, syscall.ENOTEMPTY) && fragment.ReparentsDirectory(rename) {
		moved, readErr := volume.GetPermissions(ctx, rename.Source.Child)
		if readErr == nil && !permission.IsGranted(volume.getEffectiveCaller(caller), permission.Write, moved.GetPermissions()) {
			err = syscall.EACCES
		}
	}
	return volume.chooseRemovalError(ctx, caller, err, names...)
}
