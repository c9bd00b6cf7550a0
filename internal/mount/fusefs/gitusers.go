package fusefs

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// The checks for Git act only on a process whose executable is Git or smbd, and only after a refusal of that process or of its Git
// child. A caller that /proc does not show has none. A refusal can be that of a page fault or of the close in an execve(2), whose
// thread holds locks that most files of /proc need. So recordRefusal reads only the status (journal/proc-locks.md).

// sambaExecutable serves SMB clients, any of which may run Git.
const sambaExecutable = "smbd"

func isGitExecutable(name string) bool { return name == "git" || strings.HasPrefix(name, "git-") }

// mayHoldProcessLocks reports whether the thread of request may hold its mmap_lock or its exec_update_lock until the reply.
func (request request) mayHoldProcessLocks() bool {
	switch request.Opcode {
	case fusedev.OpRead: // Only direct reads have an owner. They have pinned their pages before.
		input, _ := fusedev.ParseInput[fuse.ReadIn](request.Request)
		return input.ReadFlags&fuse.READ_LOCKOWNER == 0
	case fusedev.OpLookup, fusedev.OpGetattr, fusedev.OpReadlink, fusedev.OpOpen, fusedev.OpOpendir, fusedev.OpReaddir, fusedev.OpReaddirplus,
		fusedev.OpCreate, fusedev.OpMkdir, fusedev.OpMknod, fusedev.OpSymlink, fusedev.OpLink, fusedev.OpUnlink, fusedev.OpRmdir,
		fusedev.OpRename, fusedev.OpRename2:
		return false
	}
	return true
}

// repositoryUser is a process of Git or smbd. Its maps and flags require repositoryUsers.mutex.
type repositoryUser struct {
	// startTime and executable distinguish it from a later process with its PID, and from the program that it executes next.
	startTime  uint64
	executable string
	// isRefused tells whether a refusal has followed the open, by the fragment of each repository that it has opened.
	isRefused map[uint64]bool
}

// repositoryUsers knows the processes that have opened a Git repository. The zero value is empty.
type repositoryUsers struct {
	// mutex is never held during a read of /proc, which may wait for a request whose handler needs it.
	mutex sync.Mutex
	// processes is indexed by PID.
	processes map[uint32]*repositoryUser
	// liveCount is the length of processes after the latest removal of ended ones.
	liveCount int
	// hasRefusals saves reads of /proc until the first refusal of a user.
	hasRefusals atomic.Bool
}

// identifyUser returns the PID of thread and a new record of it. That is nil unless thread is proved to run Git or smbd.
func identifyUser(thread uint32) (process uint32, user *repositoryUser) {
	executable := procfs.Thread(thread).ReadExecutableName()
	if !isGitExecutable(executable) && executable != sambaExecutable {
		return 0, nil
	}
	process, _ = GetProcess(thread)
	startTime, err := procfs.Thread(process).ReadStartTime()
	if err != nil {
		return 0, nil
	}
	return process, &repositoryUser{startTime: startTime, executable: executable, isRefused: map[uint64]bool{}}
}

// useRecord calls use with the record of the process of thread, if that runs Git or smbd. Its request must not be one of mayHoldProcessLocks.
func (users *repositoryUsers) useRecord(thread uint32, use func(*repositoryUser)) {
	process, current := identifyUser(thread)
	if current == nil {
		return
	}
	users.mutex.Lock()
	defer users.mutex.Unlock()
	known := users.processes[process]
	if known == nil || known.startTime != current.startTime || known.executable != current.executable {
		users.addRecordLocked(process, current)
	}
	use(users.processes[process])
}

func (users *repositoryUsers) addRecordLocked(process uint32, user *repositoryUser) {
	if users.processes == nil {
		users.processes = map[uint32]*repositoryUser{}
	}
	if len(users.processes) > 2*users.liveCount {
		maps.DeleteFunc(users.processes, func(pid uint32, _ *repositoryUser) bool { return procfs.Thread(pid).HasExited() })
		users.liveCount = len(users.processes)
	}
	users.processes[process] = user
}

// useRefusals is useRecord for a check that has no effect before a refusal.
func (users *repositoryUsers) useRefusals(thread uint32, use func(*repositoryUser)) {
	if users.hasRefusals.Load() {
		users.useRecord(thread, use)
	}
}

// recordRefusal must precede the reply to a request of thread that is refused. The record of an ended process may get the
// refusal of a later one with its PID, which useRecord never sees.
func (users *repositoryUsers) recordRefusal(thread uint32) {
	process, parent := GetProcess(thread)
	users.mutex.Lock()
	defer users.mutex.Unlock()
	user := users.processes[process]
	if user == nil || len(user.isRefused) == 0 { // It has read no ref yet, so its parent relies on none.
		return
	}
	users.hasRefusals.Store(true)
	user.markRepositories()
	// "git repack" removes what its child "git pack-objects" has left out.
	parentUser := users.processes[parent]
	if parentUser != nil && isGitExecutable(user.executable) && isGitExecutable(parentUser.executable) {
		parentUser.markRepositories()
	}
}

func (user *repositoryUser) markRepositories() {
	for repository := range user.isRefused {
		user.isRefused[repository] = true
	}
}
