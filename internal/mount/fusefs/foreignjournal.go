package fusefs

import (
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// This mount cannot refuse the removal of superjournal.go if that journal is in another file system. Each error of the stat that precedes
// it would commit a part of a transaction. So that one call waits for the heal (journal/bugs/430-sqlite-super-journal.md).

func isJournalName(name string) bool { return strings.HasSuffix(name, "-journal") }

func isInPathStat(thread procfs.Thread) bool {
	const statCallNumber = 4 // This is stat(2) of x86-64. On arm64 it is a call without a path.
	call, err := thread.ReadSystemCall()
	return err == nil && (call.Number == statCallNumber || call.Number == unix.SYS_NEWFSTATAT || call.Number == unix.SYS_STATX)
}

// isForeignJournalCheck reports whether request belongs to the stat of a super-journal by a process that has a journal open
// in another file system, or the reverse.
func (fs *fileSystem) isForeignJournalCheck(request request) bool {
	if request.Opcode != fusedev.OpLookup && request.Opcode != fusedev.OpGetattr || !isInPathStat(procfs.Thread(request.Pid)) {
		return false
	}
	// The descriptors prove that the caller is SQLite. Only then is its memory read, which waits for its other threads' page faults.
	thread := procfs.Thread(request.Pid)
	var hasJournal, hasSuperJournal bool
	for descriptor, path := range thread.IterateDescriptors {
		hasJournal = hasJournal || isJournalName(path) && fs.isForeignDescriptor(thread, descriptor)
		hasSuperJournal = hasSuperJournal || isSuperJournalName(path) && fs.isForeignDescriptor(thread, descriptor)
	}
	if !hasJournal && !hasSuperJournal {
		return false
	}
	name := readFirstBaseName(thread)
	return hasJournal && isSuperJournalName(name) || hasSuperJournal && isJournalName(name)
}

// isForeignDescriptor reports whether the descriptor of thread is in another file system.
func (fs *fileSystem) isForeignDescriptor(thread procfs.Thread, descriptor uint32) bool {
	major, minor := fs.device.GetNumber()
	status, err := thread.StatDescriptor(descriptor)
	return err == nil && (int(status.Dev_major) != major || int(status.Dev_minor) != minor)
}

// awaitJournalCheck follows the refusal of serve. A waiting LOOKUP would block other processes in its directory. So the first
// one gets a placeholder, whose GETATTR waits and then has the kernel repeat the call.
func (fs *fileSystem) awaitJournalCheck(refused request, serve func() error) error {
	if refused.Opcode != fusedev.OpLookup || fs.retries.mayBeRepetition(refused.Pid) {
		return fs.repeatUntilHeal(refused, serve)
	}
	_, name, _ := parseName[fuse.InHeader](refused)
	thread := refused.Pid
	nodeID := fs.internalNames.addPlaceholder(true, func(waiting request) error {
		if waiting.Pid == thread {
			_ = fs.repeatUntilHeal(waiting, func() error { // The repetition has the result.
				_, err := fs.backend.LookUpForWalk(uninterruptible, name.Directory, name.Name)
				return err
			})
		}
		fs.retries.recordRetry(waiting.Pid, "")
		return syscall.ESTALE
	})
	*fusedev.NewOutput[fuse.EntryOut](refused.Request) = fuse.EntryOut{NodeId: nodeID, Attr: fuse.Attr{Ino: nodeID, Mode: syscall.S_IFDIR, Nlink: 2}}
	return nil
}
