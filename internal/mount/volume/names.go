package volume

import (
	"context"
	"errors"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// nameLocks serialises this mount's mutations of each name.
type nameLocks struct {
	mutex sync.Mutex
	// held maps each locked name to a channel that is closed when it is unlocked.
	held map[Name]chan struct{}
}

func validateName(name Name) error {
	if errno := fragment.CheckName(name.Directory, name.Name); errno != 0 {
		return errno
	}
	return nil
}

// lockNames checks that names can be changed, and locks all of them at once.
func (locks *nameLocks) lockNames(ctx context.Context, names ...Name) (unlock func(), err error) {
	for _, name := range names {
		if err := validateName(name); err != nil {
			return nil, err
		}
		if fragment.IsSealed(name.Directory) {
			return nil, syscall.EROFS
		}
	}
	unlocked := make(chan struct{})
	for conflict := locks.tryLock(names, unlocked); conflict != nil; conflict = locks.tryLock(names, unlocked) {
		if err := session.WaitForChannel(ctx, conflict); err != nil {
			return nil, err
		}
	}
	return func() {
		locks.mutex.Lock()
		defer locks.mutex.Unlock()
		for _, name := range names {
			delete(locks.held, name)
		}
		close(unlocked)
	}, nil
}

// tryLock returns nil, or the channel of a name that is locked already.
func (locks *nameLocks) tryLock(names []Name, unlocked chan struct{}) chan struct{} {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	for _, name := range names {
		if conflict := locks.held[name]; conflict != nil {
			return conflict
		}
	}
	if locks.held == nil {
		locks.held = map[Name]chan struct{}{}
	}
	for _, name := range names {
		locks.held[name] = unlocked
	}
	return nil
}

// CheckNameChange checks that caller may add, remove or replace the name of child, which may be zero, in directory.
func CheckNameChange(caller *pb.Credentials, directory, child Attributes) error {
	switch {
	case !fragment.IsDirectory(directory.ID):
		return syscall.ENOTDIR
	case !permission.IsGranted(caller, permission.Write|permission.Search, directory.GetPermissions()):
		return syscall.EACCES
	case child.ID != 0 && permission.NeedsOwnedChild(caller, directory.Mode, directory.UID) && !permission.HasOwnerRights(caller, child.UID, child.GID):
		return syscall.EPERM
	}
	return nil
}

// claimOwnership returns caller with Credentials.owned set for those children of names that are in a sticky directory.
func (volume *Volume) claimOwnership(ctx context.Context, caller *pb.Credentials, names ...nameState) (*pb.Credentials, error) {
	claimant := volume.getEffectiveCaller(caller).CloneVT()
	for _, name := range names {
		if name.entry.Child == 0 || permission.HasCapability(claimant, unix.CAP_FOWNER) {
			continue
		}
		directory, err := volume.GetPermissions(ctx, name.directory)
		if err != nil {
			return nil, err
		}
		if !permission.NeedsOwnedChild(claimant, directory.Mode, directory.UID) {
			continue
		}
		child, err := volume.GetAttributes(ctx, name.entry.Child)
		if errors.Is(err, syscall.ESTALE) {
			return nil, session.ErrConflict // It was removed after its entry was read.
		} else if err != nil {
			return nil, err
		}
		if permission.HasOwnerRights(claimant, child.UID, child.GID) {
			claimant.Owned = append(claimant.Owned, child.ID)
		}
	}
	return claimant, nil
}
