package fusefs

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// In a cut, a path pin has the current permissions of a remote directory above this site's files, but old times and an old
// link count. With Mount.HasStrictStat the kernel caches none of them, and only a permission check is answered from the pin.

// strictSleepTimeout replaces sleepTimeout where a thread that is slow to wait for its reply would have its path walk refused.
const strictSleepTimeout = time.Second

var (
	errPinnedStat = fmt.Errorf("the directory's times and link count are unknown while its owner is cut off: %w", syscall.EHOSTUNREACH)
	errNoStacks   = errors.New("--strict-stat needs CAP_SYS_ADMIN and /proc/PID/stack, to tell a path walk from stat(2)")
)

// CheckStrictStat returns an error if a mount of this process with HasStrictStat would refuse path walks too.
func CheckStrictStat() error {
	if !procfs.CanReadStacks() {
		return errNoStacks
	}
	return nil
}

// mayCacheAttributes reports whether a reply with attributes may have a timeout.
func (fs *fileSystem) mayCacheAttributes(attributes *volume.Attributes) bool {
	isWithheld := fs.hasStrictStat && attributes.IsPinned
	return !isWithheld && fs.journals.mayCacheAttributes(attributes.ID)
}

// checkPinnedAttributes returns an error if the GETATTR request must not be answered with attributes.
func (fs *fileSystem) checkPinnedAttributes(request request, attributes *volume.Attributes) error {
	if fs.hasStrictStat && attributes.IsPinned && !request.isPermissionCheck(strictSleepTimeout) {
		return errPinnedStat
	}
	return nil
}
