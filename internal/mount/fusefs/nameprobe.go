package fusefs

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

// A path walk reads a dentry, and discards or revalidates it, before it takes the lock of the directory. So a thread of this
// process can do without that lock what a notification cannot. It opens the name with O_PATH, and its requests are answered
// from what the kernel has, with attributes that the kernel ignores. A probe therefore waits for no owner and no other request.

// maxProbeThreadCount limits the threads of probes. One that finds no dentry stays until it gets the directory's lock.
const maxProbeThreadCount = 2048

var (
	// errProbeAnswered is one of the two errors of a revalidation after which the kernel leaves the dentry unchanged.
	errProbeAnswered = syscall.EINTR
	// errNoDentry makes the kernel discard a dentry that it revalidates, and cache no missing name.
	errNoDentry = syscall.EIO
)

// nameProber implements kernelcache.NameProber.
type nameProber struct {
	fs          *fileSystem
	threadSlots *semaphore.Weighted
	// probes maps the ID of a thread to its *nameProbe. probeCount is their number.
	probes     sync.Map
	probeCount atomic.Int32
}

// nameProbe is one path walk to name.
type nameProbe struct {
	name kernelcache.Name
	// isAtDirectory states that the thread has opened the directory, so that its further requests are about name.
	isAtDirectory atomic.Bool
	// needsRepetition makes the permission check of the directory fail with ESTALE. The kernel's repetition ignores all timeouts.
	needsRepetition atomic.Bool
	// mayExpire lets the reply to a LOOKUP of name end its timeout.
	mayExpire atomic.Bool
	// hasLookup states that the kernel has sent a LOOKUP of name.
	hasLookup atomic.Bool
	// admitted gets an element once the reply that lets the thread search the directory is written.
	admitted chan struct{}
}

func newNameProber(fs *fileSystem) *nameProber {
	return &nameProber{fs: fs, threadSlots: semaphore.NewWeighted(maxProbeThreadCount)}
}

// RevalidateName makes the kernel discard a negative dentry of name, and give any other one no timeout.
func (prober *nameProber) RevalidateName(name kernelcache.Name) {
	probe := &nameProbe{name: name}
	probe.needsRepetition.Store(true)
	probe.mayExpire.Store(true)
	defer probe.mayExpire.Store(false)
	prober.runProbe(probe)
}

// IsUncached walks to name as an application does.
func (prober *nameProber) IsUncached(name kernelcache.Name) bool {
	return prober.runProbe(&nameProbe{name: name})
}

// runProbe reports whether the walk has missed the cache. After the permission check, one that finds a dentry with a timeout
// returns without a request or a sleep. Any other sends a LOOKUP, or first waits for the directory's lock.
func (prober *nameProber) runProbe(probe *nameProbe) (isMiss bool) {
	path, isKnown := prober.fs.cache.GetKernelPath(probe.name.DirectoryNodeID)
	if !isKnown || !prober.threadSlots.TryAcquire(1) {
		return false
	}
	probe.admitted = make(chan struct{}, 1)
	call := prober.fs.startOwnCall(func(mountPoint string) error { return prober.walkToName(probe, mountPoint, path) })
	go func() {
		<-call.done
		prober.threadSlots.Release(1)
	}()
	select {
	case <-probe.admitted:
		return errors.Is(call.waitUnlessBlocked(refreshTimeout), errOwnCallBlocked) || probe.hasLookup.Load()
	case <-call.done:
		return probe.hasLookup.Load()
	case <-time.After(refreshTimeout):
		return false
	}
}

// walkToName must run in useOwnMount. path is that of the directory.
func (prober *nameProber) walkToName(probe *nameProbe, mountPoint, path string) error {
	thread := uint32(unix.Gettid())
	prober.probeCount.Add(1)
	defer prober.probeCount.Add(-1)
	prober.probes.Store(thread, probe)
	defer prober.probes.Delete(thread)
	directory, err := openBelow(mountPoint, path)
	if err != nil {
		return err
	}
	probe.isAtDirectory.Store(true)
	descriptor, err := unix.Openat(directory, probe.name.Name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err == nil {
		return errors.Join(unix.Close(descriptor), unix.Close(directory))
	}
	return unix.Close(directory) // The requests, and not the error, are the result.
}

// findProbe returns the probe that has sent request, or nil.
func (prober *nameProber) findProbe(request request) *nameProbe {
	if prober.probeCount.Load() == 0 || request.Opcode != fusedev.OpGetattr && request.Opcode != fusedev.OpLookup {
		return nil
	}
	value, _ := prober.probes.Load(request.Pid)
	probe, _ := value.(*nameProbe)
	return probe
}

func (prober *nameProber) serveRequest(request request, probe *nameProbe) error {
	isAboutName := probe.isAtDirectory.Load()
	if isAboutName && request.NodeId != probe.name.DirectoryNodeID {
		return errProbeAnswered // The path was outdated.
	}
	if request.Opcode == fusedev.OpLookup {
		if isAboutName && !probe.mayExpire.Load() {
			probe.hasLookup.Store(true)
			return errProbeAnswered
		}
		return prober.repeatEntry(request, isAboutName)
	}
	if isAboutName && probe.needsRepetition.Swap(false) {
		return syscall.ESTALE
	}
	if err := prober.fs.device.InvalidateAttributes(request.NodeId); err != nil {
		return err
	}
	fusedev.NewOutput[fuse.AttrOut](request.Request).Attr = fuse.Attr{Ino: request.id, Mode: syscall.S_IFDIR}
	if isAboutName {
		request.SetDeadline(time.Time{}, probe.recordAdmission)
	}
	return nil
}

// repeatEntry answers a LOOKUP with the inode that the kernel has for the name, and no timeout.
func (prober *nameProber) repeatEntry(request request, mayDiscard bool) error {
	_, name, _ := parseName[fuse.InHeader](request)
	nodeID, attributes := prober.fs.cache.AddIgnoredEntry(request.getKernelName(name.Name))
	switch {
	case nodeID != 0:
		*fusedev.NewOutput[fuse.EntryOut](request.Request) = fuse.EntryOut{NodeId: nodeID, Attr: convertAttributes(&attributes)}
		return nil
	case mayDiscard:
		return errNoDentry
	default:
		return errProbeAnswered
	}
}

func (probe *nameProbe) recordAdmission() {
	select {
	case probe.admitted <- struct{}{}:
	default:
	}
}
