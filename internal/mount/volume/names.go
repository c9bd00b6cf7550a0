package volume

import (
	"context"
	"sync"
	"syscall"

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
	switch uid := caller.GetUid(); {
	case !fragment.IsDirectory(directory.ID):
		return syscall.ENOTDIR
	case !permission.IsGranted(caller, permission.Write|permission.Search, directory.Mode, directory.UID, directory.GID):
		return syscall.EACCES
	case directory.Mode&syscall.S_ISVTX != 0 && child.ID != 0 && uid != 0 && uid != directory.UID && uid != child.UID:
		return syscall.EPERM
	}
	return nil
}
