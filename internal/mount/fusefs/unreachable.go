package fusefs

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// With Mount.WaitsForHeal, a refused request that only reads is repeated until its owner answers, so that no program can take the
// refusal for absence. A mutation is still refused. The state of the caller only chooses where a call waits, or whether a mutation
// does: without it, the refused request itself waits (journal/wait-for-heal.md).

const (
	// healPollInterval separates the attempts of a waiting request.
	healPollInterval = 250 * time.Millisecond
	// maxBackgroundWaitCount limits the waiting READ requests that may be asynchronous. They count against the kernel's limit of
	// background requests, which read-ahead and the RELEASE of each close share.
	maxBackgroundWaitCount = 64
)

// healWaits is the state of a mount with Mount.WaitsForHeal.
type healWaits struct {
	lookups deferredLookups
	// backgroundCount counts the waiting READ requests that may be asynchronous.
	backgroundCount atomic.Int64
	// latestInterruptedEnd is the clock.Instant of the latest errWaitInterrupted, or 0.
	latestInterruptedEnd atomic.Int64
}

// isRefusal reports whether err states that an owner is unreachable. The checks for Git and SQLite have that errno too, but no heal ends theirs.
func isRefusal(err error) bool {
	return volume.GetErrno(err) == syscall.EHOSTUNREACH &&
		!errors.Is(err, errReferencesUnknown) && !errors.Is(err, errJournalUnknown) && !errors.Is(err, errFenceFailed)
}

// repeatUntilHeal calls attempt until it is not refused, the caller is ending, or the mount stops or is evicted. A signal that has a handler
// does not end it, because EINTR would be taken for absence too.
func (fs *fileSystem) repeatUntilHeal(request request, attempt func() error) error {
	for {
		err := attempt()
		if !isRefusal(err) || !fs.waitForNextAttempt(request) {
			return err
		}
	}
}

// waitForNextAttempt reports whether the refused request should be repeated. It holds a goroutine, but no thread.
func (fs *fileSystem) waitForNextAttempt(request request) bool {
	return (fs.isEvicted == nil || !fs.isEvicted()) && !procfs.Thread(request.Pid).IsEnding() && clock.SleepFor(request.GetServerContext(), healPollInterval) == nil
}

// mayWait reports whether the caller of request may wait for a heal. Other requests wait for this process's own calls.
func (fs *fileSystem) mayWait(request request) bool {
	return fs.waits != nil && (request.Pid == 0 || unix.Tgkill(os.Getpid(), int(request.Pid), 0) != nil)
}

// serveOrWait is serve for a mount with Mount.WaitsForHeal.
func (fs *fileSystem) serveOrWait(request request, serve func() error) error {
	if !isRepeatable(request) {
		return serve()
	}
	attempt := serve
	switch request.Opcode {
	case fusedev.OpGetattr:
		if err := fs.waitForDeferredLookup(request); err != nil {
			return err
		}
	case fusedev.OpOpendir:
		attempt = func() error { return fs.openListableDirectory(request, serve) }
	}
	if request.Pid == 0 {
		var stop func()
		attempt, stop = fs.waits.makeInterruptible(request, attempt)
		defer stop()
	}
	err := attempt()
	if !isRefusal(err) || !fs.mayWait(request) || request.isInNameMutation() {
		return err
	}
	if request.Opcode == fusedev.OpLookup && request.isUnlockedRevalidation() {
		fs.cache.AddLocker(request.id, -1) // The expiration of other names need not wait.
		defer fs.cache.AddLocker(request.id, 1)
	} else if request.Opcode == fusedev.OpLookup && fs.deferLookup(request) {
		return errLookupDeferred
	}
	if fs.retries.mayBeRepetition(request.Pid) { // That record must outlast the wait, since the call has no further repetition.
		defer fs.retries.recordRetry(request.Pid, "")
	}
	return fs.repeatUntilHeal(request, attempt)
}

// isRepeatable reports whether request only reads, and its handler can run again. A READ has a position among the parts of its call
// and the drops of its pages, which it would lose, so its handler waits itself.
func isRepeatable(request request) bool {
	switch request.Opcode {
	case fusedev.OpLookup, fusedev.OpGetattr, fusedev.OpReadlink, fusedev.OpOpen, fusedev.OpOpendir, fusedev.OpReaddir, fusedev.OpReaddirplus,
		fusedev.OpListxattr, fusedev.OpLseek, fusedev.OpGetlk, fusedev.OpStatfs:
		return true
	case fusedev.OpGetxattr: // The kernel reads security.capability as a part of a write, under the file's lock.
		_, name, _ := parseName[fuse.GetXAttrIn](request)
		return name.Name != "security.capability"
	}
	return false
}

// isInNameMutation reports whether request belongs to a rename or to the creation of a name, after the walk to its directories. The
// caller then holds their locks, and for a rename the mutex of the whole mount. Most of these calls are not repeated after ESTALE.
func (request request) isInNameMutation() bool {
	call := request.readSystemCall()
	isMutation := isRenameCall(call) || isLinkOrNodeCall(call) || hasCallNumber(call, unix.SYS_MKDIRAT, mkdirCallNumber)
	stack := request.readStack()
	isExclusiveCreate := hasFrame(stack, "lookup_open") && hasFrame(stack, "fuse_dentry_revalidate") && isCreatingOpen(request.readCall())
	return isMutation && !hasFrame(stack, "link_path_walk") || isExclusiveCreate
}

// isCreatingOpen reports whether call is known to be an open with O_CREAT. One without it has the same stack after a wait for another thread's lookup.
func isCreatingOpen(call procfs.SystemCall) bool {
	const openCallNumber = 2 // This is open(2) of x86-64. On arm64 it is a call without a path.
	return call.Number == unix.SYS_OPENAT && call.Arguments[2]&syscall.O_CREAT != 0 || call.Number == openCallNumber && call.Arguments[1]&syscall.O_CREAT != 0
}

// isUnlockedRevalidation reports whether a LOOKUP is known to check an existing dentry, without the lock of its directory.
func (request request) isUnlockedRevalidation() bool {
	stack := request.readStack()
	return hasFrame(stack, "fuse_dentry_revalidate") && !hasFrame(stack, "lookup_one_qstr_excl") && !hasFrame(stack, "lookup_slow") && !hasFrame(stack, "lookup_open")
}

// isSynchronous reports whether the caller is known to wait for a reply. A tail call or inlining hides one of these frames.
func (request request) isSynchronous() bool {
	stack := request.readStack()
	return hasFrame(stack, "request_wait_answer") || hasFrame(stack, "fuse_simple_request")
}

// readStack returns the caller's kernel stack, or "".
func (request request) readStack() string {
	stack, _ := procfs.Thread(request.Pid).ReadWhenAsleep("stack", sleepTimeout) // An empty stack has no frame.
	return stack
}

// hasFrame also matches the variants of function with a prefix or with a suffix of the compiler.
func hasFrame(stack, function string) bool { return strings.Contains(stack, function) }

// openListableDirectory is open if the directory of request can be listed. A path pin would let the open succeed, and READDIR
// would then wait under the directory's lock, which the first lookups of the reachable names in it need. opendir(3) sets
// O_DIRECTORY. Opens without it, as by df or to return to a working directory, are seldom followed by a listing.
func (fs *fileSystem) openListableDirectory(request request, open func() error) error {
	input, _ := fusedev.ParseInput[fuse.OpenIn](request.Request)
	if input.Flags&syscall.O_DIRECTORY == 0 {
		return open()
	}
	attributes, err := fs.backend.GetPermissions(uninterruptible, request.id)
	if err == nil && (attributes.IsPinned || attributes.IsPathOnly) {
		_, err = fs.backend.ListDirectory(uninterruptible, request.id)
	}
	if isRefusal(err) {
		return err
	}
	return open()
}

// readWait is the wait of one READ for a heal. Its finish must follow.
type readWait struct {
	fs      *fileSystem
	request request
	// isCounted states that it is part of healWaits.backgroundCount.
	isCounted bool
}

// shouldRepeat follows an attempt with the result err, and delays the next one. Beyond maxBackgroundWaitCount, an asynchronous READ
// is refused. If that is a read-ahead, the kernel then reads the page synchronously.
func (wait *readWait) shouldRepeat(err error) bool {
	if !isRefusal(err) || !wait.fs.mayWait(wait.request) {
		return false
	}
	if !wait.isCounted && !wait.request.isSynchronous() {
		wait.isCounted = true
		if wait.fs.waits.backgroundCount.Add(1) > maxBackgroundWaitCount {
			return false
		}
	}
	return wait.fs.waitForNextAttempt(wait.request)
}

func (wait *readWait) finish() {
	if wait.isCounted {
		wait.fs.waits.backgroundCount.Add(-1)
	}
}

// repeatRead calls read, which serves the READ request, until that need not wait for a heal.
func (fs *fileSystem) repeatRead(request request, read func() error) error {
	wait := readWait{fs: fs, request: request}
	defer wait.finish()
	var interruptTime *atomic.Int64
	if fs.waits != nil && request.Pid == 0 {
		var stop func()
		interruptTime, stop = request.watchInterrupt()
		defer stop()
	}
	for {
		err := read()
		if interruptTime != nil && interruptTime.Load() != 0 && isRefusal(err) {
			return errReadInterrupted
		}
		if !wait.shouldRepeat(err) {
			return err
		}
	}
}
