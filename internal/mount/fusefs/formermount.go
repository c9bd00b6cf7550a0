package fusefs

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// An SQLite connection can outlive its mount, with which its lock has ended. It reaches its journal by path, and so through the next
// mount, which has no record of that lock (journal/bug-756-journal-after-mount-restart.md).

var errFormerMount = fmt.Errorf("the process has the journal's database open in a mount that has ended: %w", syscall.EIO)

// checkFormerMount takes an OPEN, a CREATE or an UNLINK.
func (fs *fileSystem) checkFormerMount(request request) error {
	var names []kernelcache.Name
	switch request.Opcode {
	case fusedev.OpOpen:
		if input, _ := fusedev.ParseInput[fuse.OpenIn](request.Request); !isReadOnly(input.Flags) {
			names = fs.cache.ListDentries(request.NodeId)
		}
	case fusedev.OpCreate:
		_, name, _ := parseName[fuse.CreateIn](request)
		names = append(names, request.getKernelName(name.Name))
	default:
		_, name, _ := parseName[fuse.InHeader](request)
		names = append(names, request.getKernelName(name.Name))
	}
	for _, name := range names {
		isCounterpart := isJournalName
		if database := getDatabaseName(name.Name); database != "" {
			isCounterpart = func(openName string) bool { return openName == database }
		} else if !superJournalPattern.MatchString(name.Name) {
			continue
		}
		if !slices.ContainsFunc(fs.listProtectingLocks(name), request.holdsLock) && fs.hasDisconnectedFile(procfs.Thread(request.Pid), isCounterpart) {
			return errFormerMount
		}
	}
	return nil
}

// hasDisconnectedFile reports whether thread has a descriptor in a FUSE mount that has ended, with a base name that isSelected accepts.
func (fs *fileSystem) hasDisconnectedFile(thread procfs.Thread, isSelected func(name string) bool) bool {
	for descriptor, path := range thread.IterateDescriptors {
		if isSelected(filepath.Base(strings.TrimSuffix(path, " (deleted)"))) && fs.isForeignDescriptor(thread, descriptor) &&
			errors.Is(unix.Statfs(fmt.Sprintf("/proc/%d/fd/%d", thread, descriptor), new(unix.Statfs_t)), syscall.ENOTCONN) {
			return true
		}
	}
	return false
}
