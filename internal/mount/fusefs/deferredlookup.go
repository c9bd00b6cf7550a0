package fusefs

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// The kernel holds a directory's lock during a LOOKUP, so one that waited for a heal would block the changes of the reachable names
// in that directory. It gets ESTALE instead, after which the kernel releases the lock and repeats the call once. That repetition checks the
// permission to search the directory before it takes the lock again. The directory's attributes get no timeout meanwhile, so
// that check sends a GETATTR, which waits until the name resolves.

var errLookupDeferred = fmt.Errorf("the name is unreachable, and the repetition of the call will wait for it: %w", syscall.ESTALE)

// deferredLookup is the latest LOOKUP of a thread that has got errLookupDeferred.
type deferredLookup struct {
	name            volume.Name
	directoryNodeID uint64
	// call is zero if it is unknown.
	call procfs.SystemCall
	// isPending states that the repetition has not reached the directory yet.
	isPending bool
}

// isOtherCall reports whether call is known to be a later one, and not the kernel's repetition.
func (lookup *deferredLookup) isOtherCall(call procfs.SystemCall) bool {
	return call != lookup.call && call != procfs.SystemCall{} && lookup.call != procfs.SystemCall{}
}

// deferredLookups has each deferredLookup for retryDuration. Its elements never change. The zero value is empty.
type deferredLookups struct {
	mutex   sync.RWMutex
	threads map[uint32]*deferredLookup
	// pendingCounts counts those with isPending, by the fragment of their directory.
	pendingCounts map[uint64]int
}

func (table *deferredLookups) getLookup(thread uint32) *deferredLookup {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return table.threads[thread]
}

func (table *deferredLookups) setLookup(thread uint32, lookup *deferredLookup) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.threads == nil {
		table.threads, table.pendingCounts = map[uint32]*deferredLookup{}, map[uint64]int{}
	}
	table.removeLocked(thread)
	table.threads[thread] = lookup
	if lookup.isPending {
		table.pendingCounts[lookup.name.Directory]++
	}
	time.AfterFunc(retryDuration, func() { table.removeLookup(thread, lookup) })
}

// recordResult takes each reply to thread. After another ESTALE, a call that differs from the deferred one can be a repetition too.
func (table *deferredLookups) recordResult(thread uint32, err error) {
	if errors.Is(err, syscall.ESTALE) && !errors.Is(err, errLookupDeferred) {
		table.removeLookup(thread, table.getLookup(thread))
	}
}

// removeLookup has no effect if thread has a later one than lookup.
func (table *deferredLookups) removeLookup(thread uint32, lookup *deferredLookup) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.threads[thread] == lookup {
		table.removeLocked(thread)
	}
}

func (table *deferredLookups) removeLocked(thread uint32) {
	lookup := table.threads[thread]
	delete(table.threads, thread)
	if lookup == nil || !lookup.isPending {
		return
	}
	table.pendingCounts[lookup.name.Directory]--
	if table.pendingCounts[lookup.name.Directory] == 0 {
		delete(table.pendingCounts, lookup.name.Directory)
	}
}

// hasDeferredLookup reports whether the attributes of the fragment id must get no timeout.
func (fs *fileSystem) hasDeferredLookup(id uint64) bool {
	if fs.waits == nil {
		return false
	}
	fs.waits.lookups.mutex.RLock()
	defer fs.waits.lookups.mutex.RUnlock()
	return fs.waits.lookups.pendingCounts[id] > 0
}

// readCall returns the system call of request, or zero if that is unknown.
func (request request) readCall() procfs.SystemCall {
	call, err := procfs.Thread(request.Pid).ReadSystemCall()
	if err != nil {
		return procfs.SystemCall{}
	}
	return call
}

// deferLookup reports whether a refused LOOKUP may get errLookupDeferred. It must wait itself if the kernel may
// have used its one repetition, and for thread 0, which cannot be recognised in that.
func (fs *fileSystem) deferLookup(request request) (isDeferred bool) {
	_, name, _ := parseName[fuse.InHeader](request)
	previous, call := fs.waits.lookups.getLookup(request.Pid), request.readCall()
	var isFirstPass bool
	if previous == nil {
		isFirstPass = request.Pid != 0 && !fs.retries.mayBeRepetition(request.Pid)
	} else { // Some kernels answer the error of a revalidation with a new LOOKUP of the name.
		isFirstPass = previous.isOtherCall(call) || previous.isPending && previous.name == name
	}
	if !isFirstPass {
		return false
	}
	lookup := &deferredLookup{name: name, directoryNodeID: request.NodeId, call: call, isPending: true}
	fs.waits.lookups.setLookup(request.Pid, lookup)
	// The kernel also ignores the replies to earlier requests from now on, and later ones see the record.
	err := fs.device.InvalidateAttributes(request.NodeId)
	if err != nil {
		fs.waits.lookups.removeLookup(request.Pid, lookup)
	}
	return err == nil
}

// waitForDeferredLookup precedes the handler of a GETATTR. It fails only if the caller is ending or the mount stops.
func (fs *fileSystem) waitForDeferredLookup(request request) error {
	lookup := fs.waits.lookups.getLookup(request.Pid)
	if lookup == nil || !lookup.isPending || lookup.directoryNodeID != request.NodeId {
		return nil
	}
	repeated := *lookup
	repeated.isPending = false
	fs.waits.lookups.setLookup(request.Pid, &repeated)
	if lookup.isOtherCall(request.readCall()) {
		return nil
	}
	err := fs.repeatUntilHeal(request, func() error {
		_, err := fs.backend.LookUpForWalk(uninterruptible, lookup.name.Directory, lookup.name.Name)
		return err
	})
	if isRefusal(err) {
		return err
	}
	// Both records of the repetition may have expired during the wait. Its LOOKUP reports any other error.
	fs.waits.lookups.setLookup(request.Pid, new(repeated))
	fs.retries.recordRetry(request.Pid, "")
	return nil
}
