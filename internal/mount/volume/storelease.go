package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The kernel reports no store into a mapping, and a store that waited for the write lease would follow the later writes of
// other mounts. So the pages that can receive stores exist only under the write lease, and its release writes them back
// first. See journal/bugs/321-stores-after-munmap.md.

var (
	errStoresOvertaken     = fmt.Errorf("another mount has changed the file since the stores' pages were filled: %w", syscall.EIO)
	errPagesHaveLostWrites = fmt.Errorf("unsaved writes were discarded since the stores' pages were filled: %w", syscall.EIO)
	errStoresUnlocked      = fmt.Errorf("a lock and the write lease have both ended since the stores' pages were filled: %w", syscall.EIO)
)

// storeLease is the part of a fileWriter that concerns mappings. writeLease.mutex guards all but releaseMutex.
type storeLease struct {
	// releaseMutex is held during releaseFileLease. It precedes writeLease.operation.
	releaseMutex sync.Mutex
	// mappedFence is the write lease under which pages may exist. None are filled under closedFence, whose release has begun.
	mappedFence, closedFence uint64
	// Only this mount has changed the file from the data version firstOwnVersion to lastOwnVersion.
	firstOwnVersion, lastOwnVersion uint64
	// acquiredAt is when the latest lease was granted, and discardedAt when unsaved writes were last discarded.
	acquiredAt, discardedAt clock.Instant
}

// recordAcquisition takes the data version that came with a write lease.
func (stores *storeLease) recordAcquisition(dataVersion uint64) {
	if stores.acquiredAt = clock.Now(); dataVersion != stores.lastOwnVersion {
		stores.firstOwnVersion, stores.lastOwnVersion = dataVersion, dataVersion
	}
}

// checkOrigin fails if a fence has let another mount write after pages of origin were filled, which would undo that write, or if they may have bytes
// that were discarded. It also fails if the fence may have let the next holder of a lock, which this mount released at unlockedAt, read the file without their stores.
func (stores *storeLease) checkOrigin(origin filebuffer.PageOrigin, unlockedAt clock.Instant) error {
	switch {
	case origin.DataVersion == 0:
	case origin.DataVersion < stores.firstOwnVersion:
		return errStoresOvertaken
	case origin.FilledAt < stores.discardedAt:
		return errPagesHaveLostWrites
	case origin.FilledAt < min(stores.acquiredAt, unlockedAt):
		return errStoresUnlocked
	}
	return nil
}

// recordDiscard follows the discard of unsaved writes, which changes no data version.
func (writer *fileWriter) recordDiscard() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.stores.discardedAt = clock.Now()
}

// RetainWriteLease reports whether this mount has the write lease of file. If so, Config.WriteBackPages precedes its
// release while the file is open for reading and writing. It never waits for a request.
func (volume *Volume) RetainWriteLease(file uint64) bool {
	writer := volume.states.findState(file).fileWriter.Load()
	if writer == nil {
		return false
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.Fence == 0 || writer.Fence == writer.stores.closedFence {
		return false
	}
	writer.stores.mappedFence = writer.Fence
	// Only a read lease can show a fence. A fill needs that too, unless it ends a lookup that the recall of that lease waits for.
	authority, _ := writer.getAuthority()
	view, isCached := writer.volume.session.PeekKept(authority, false)
	_, isHeld := writer.resolveView(view)
	return isHeld || !isCached
}

// AcquireWriteLease waits for the lease that RetainWriteLease needs. It can be released again before the call returns.
func (volume *Volume) AcquireWriteLease(ctx context.Context, file uint64) error {
	if volume.RetainWriteLease(file) {
		return nil
	}
	state := volume.states.retainState(file)
	defer volume.states.releaseState(state)
	writer := volume.getFileWriter(state)
	writer.mutex.Lock()
	fence, isClosed := writer.Fence, writer.Fence == writer.stores.closedFence
	writer.mutex.Unlock()
	if fence != 0 && isClosed {
		if err := writer.releaseFileLease(fence, writer.getReleaseMode); GetErrno(err) == syscall.EHOSTUNREACH { // Other failures go to the handles that wrote.
			return err
		}
	}
	writer.operation.Lock()
	defer writer.operation.Unlock()
	if writer.Fence == 0 {
		if err := writer.acquireLeaseForPages(ctx); err != nil && !errors.Is(err, errLockLost) {
			return err
		}
	}
	if volume.RetainWriteLease(file) {
		return nil
	}
	_, err := writer.revalidateLease(ctx)
	return err
}

// acquireLeaseForPages asks as the caller of each handle that can back a writable mapping, until one is not denied. Under
// root squash, a caller can have lost write access since its open. It requires operation.
func (writer *fileWriter) acquireLeaseForPages(ctx context.Context) error {
	var deniedCallers []*pb.Credentials
	for key := range writer.state.storers.Range {
		caller := key.(*Handle).caller
		if slices.ContainsFunc(deniedCallers, func(denied *pb.Credentials) bool { return proto.Equal(denied, caller) }) {
			continue
		}
		err := writer.acquireFileLease(ctx, caller, &pb.AcquireWrite{IsForPages: true}, writer.state.getLockLossCount())
		if !errors.Is(err, syscall.EACCES) && !errors.Is(err, syscall.EPERM) {
			return err
		}
		deniedCallers = append(deniedCallers, caller)
	}
	return syscall.EACCES
}

func (writer *fileWriter) isMappedLocked() bool {
	return writer.stores.mappedFence == writer.Fence && writer.state.storerCount.Load() > 0 && !writer.volume.isClosing.Load()
}

func (writer *fileWriter) isMapped() bool {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.isMappedLocked()
}

// beginRelease returns false if pages need the write lease. The caller holds operation.
func (writer *fileWriter) beginRelease() bool {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.isMappedLocked() {
		return false
	}
	writer.stores.mappedFence, writer.stores.closedFence = 0, writer.Fence
	return true
}

// releaseFileLease commits the buffer and the stores of all mappings, and releases the lease with fence if getMode
// selects that. A release that getMode defers stops no fill, because the write that it waits for may need one.
func (writer *fileWriter) releaseFileLease(fence uint64, getMode func() commitMode) error {
	writer.stores.releaseMutex.Lock()
	defer writer.stores.releaseMutex.Unlock()
	// The call that acquired the lease holds operation until it has used it.
	writer.operation.Lock()
	defer writer.operation.Unlock()
	if writer.Fence == fence && fence != 0 && getMode() == commitAndRelease && !writer.beginRelease() {
		writer.split.closingFence = fence
		writer.operation.Unlock() // ApplyPatches needs it.
		err := writer.writeBackPages(fence)
		if writer.operation.Lock(); err != nil {
			writer.refusalCount.Add(1)
			return err
		}
	}
	if writer.Fence != fence {
		return nil
	}
	return writer.commitBuffer(getMode())
}

func (writer *fileWriter) writeBackPages(fence uint64) error {
	err := writer.volume.config.WriteBackPages(writer.state.id, func() {
		writer.mutex.Lock()
		defer writer.mutex.Unlock()
		writer.stores.closedFence = max(writer.stores.closedFence, fence)
	})
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if err == nil && writer.stores.mappedFence == fence {
		writer.stores.mappedFence = 0
	}
	return err
}

// lockWithoutLease locks operation once no write lease is held. After a failure it is not locked.
func (writer *fileWriter) lockWithoutLease() (err error) {
	for released := uint64(0); ; {
		writer.operation.Lock()
		fence := writer.Fence
		if fence == 0 {
			return nil
		}
		if writer.operation.Unlock(); fence == released {
			return err
		}
		released, err = fence, writer.releaseFileLease(fence, getUndeferredMode)
	}
}

func getUndeferredMode() commitMode { return commitAndRelease }
