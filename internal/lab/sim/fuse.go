package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/fusefs"
)

// GetTracingFlags returns the flags without which a mount that this process starts would refuse to run.
var GetTracingFlags = sync.OnceValue(func() []string {
	err := fusedev.CheckTracing()
	if err == nil {
		return nil
	}
	slog.Warn("mounts get --"+fusefs.AllowUntraceableFlag+", with which some calls can lose data", "reason", err)
	return []string{"--" + fusefs.AllowUntraceableFlag, "--on-unreachable=refuse"} // A later flag can replace that policy.
})

// DetachMounts lazily unmounts everything at or below path. It never accesses a mount, so it also
// works when the mount's process is dead.
func DetachMounts(path string) error {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(path))
	for _, mount := range slices.Backward(mounts) {
		if detachErr := fusedev.DetachMountPoint(mount.Mountpoint); detachErr != nil {
			err = errors.Join(err, fmt.Errorf("unmount %q: %w", mount.Mountpoint, detachErr))
		}
	}
	return err
}

// abortConnection fails all requests of the FUSE mount at path, which stays mounted.
func abortConnection(path string) error {
	if os.Geteuid() == 0 {
		root, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0) // It keeps the mount busy.
		if err != nil {
			return err
		}
		defer func() { _ = unix.Close(root) }() // An O_PATH descriptor has nothing to flush.
		if err := unix.Unmount(path, unix.MNT_FORCE); !errors.Is(err, unix.EBUSY) {
			return err
		}
		return nil // The connection is aborted although the mount stays.
	}
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(path))
	for _, mount := range mounts {
		err = errors.Join(err, os.WriteFile(fmt.Sprintf("/sys/fs/fuse/connections/%d/abort", mount.Minor), []byte("1"), 0))
	}
	if err != nil {
		return fmt.Errorf("abort the connection of %q, which needs root or a mounted fusectl: %w; run \"sudo umount -f\" on it", path, err)
	}
	return nil
}

// abortConnections lets the killed processes of the mounts below path exit, see signalTimeout. The
// caller detects a failure by their remaining.
func abortConnections(path string) {
	mounts, _ := mountinfo.GetMounts(mountinfo.PrefixFilter(path))
	for _, mount := range mounts {
		_ = abortConnection(mount.Mountpoint)
	}
}

// checkMounted blocks until a new mount at path serves. The mount of a former process does not count.
func checkMounted(path string) error {
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(path))
	if err == nil && (len(mounts) == 0 || fusedev.IsDead(path)) {
		return fmt.Errorf("%q is not mounted", path)
	}
	return err
}
