package fusefs

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// An SQLite connection can outlive its mount, with which its lock has ended. It reaches its journal by path, and so through the next
// mount, which has no record of that lock (journal/bug-756-journal-after-mount-restart.md).

var errFormerMount = fmt.Errorf("the process has the journal's database open in another mount: %w", syscall.EIO)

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
		if (getDatabaseName(name.Name) != "" || superJournalPattern.MatchString(name.Name)) &&
			!slices.ContainsFunc(fs.listProtectingLocks(name), request.holdsLock) && fs.hasFormerConnection(procfs.Thread(request.Pid), name) {
			return errFormerMount
		}
	}
	return nil
}

// hasFormerConnection reports whether thread has the database of journal open for writing in another mount. For a super-journal, any
// journal in a detached mount counts. It sends no request to that mount, which may be paused.
func (fs *fileSystem) hasFormerConnection(thread procfs.Thread, journal kernelcache.Name) bool {
	database := getDatabaseName(journal.Name)
	for descriptor, path := range thread.IterateDescriptors {
		name := filepath.Base(strings.TrimSuffix(path, " (deleted)"))
		if isSelected := name == database || database == "" && isJournalName(name); !isSelected || !fs.isForeignDescriptor(thread, descriptor) {
			continue
		}
		if _, flags, _ := thread.ReadDescriptor(descriptor); flags&syscall.O_ACCMODE != syscall.O_RDWR {
			continue
		}
		status, err := thread.StatDescriptor(descriptor)
		if err != nil {
			continue
		}
		if database == "" {
			mounts, err := thread.ReadFile("mountinfo")
			if err == nil && status.Dev_major == 0 && status.Mnt_id != 0 && !strings.Contains("\n"+mounts, fmt.Sprintf("\n%d ", status.Mnt_id)) {
				return true
			}
		} else if entry, err := fs.backend.Lookup(uninterruptible, fs.cache.GetFragmentID(journal.DirectoryNodeID), database); err != nil || entry.Attributes.ID == status.Ino {
			return true
		}
	}
	return false
}
