package fusefs

import (
	"context"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// The values of requestGate.level.
const (
	gateOpen = iota
	// gateDraining admits only the requests that a drain or a call in progress can wait for.
	gateDraining
	// gateClosed admits only those that no handler may postpone.
	gateClosed
)

// requestGate postpones requests before a takeover, and counts the others.
type requestGate struct {
	level atomic.Int32
	// auxiliaryCount counts the handlers in progress that can last until gateClosed, and callCount the others.
	callCount, auxiliaryCount atomic.Int64
	// partCount counts the parts of calls that gateDraining has admitted.
	partCount atomic.Int64
	// lockWaits ends when the gate is no longer open.
	lockWaits atomic.Pointer[context.Context]
	endWaits  context.CancelFunc
}

func (gate *requestGate) openGate() {
	ctx, cancel := context.WithCancel(context.Background())
	gate.lockWaits.Store(&ctx)
	gate.endWaits = cancel
	gate.level.Store(gateOpen)
}

func (gate *requestGate) beginDrain() {
	gate.level.Store(gateDraining)
	gate.endWaits()
}

// serveThroughGate is the fusedev.Handler of a mount.
func (fs *fileSystem) serveThroughGate(message *fusedev.Request) syscall.Errno {
	gate := &fs.gate
	count := &gate.callCount
	if message.IsPageRead() || gate.level.Load() != gateOpen && isAuxiliary(message) {
		count = &gate.auxiliaryCount
	}
	count.Add(1) // It precedes the next read of level, so that a drain either counts the request or postpones it.
	defer count.Add(-1)
	switch level := gate.level.Load(); {
	case level == gateOpen, isUnpostponable(message):
	case level == gateClosed, !message.IsPageRead() && !isAuxiliary(message) && !fs.admitPart(message):
		return fusedev.Postponed
	}
	if samples := fs.samples.current.Load(); samples != nil && !message.IsWriteBack() {
		return fs.serveSampled(message, *samples)
	}
	return fs.serveRequest(message)
}

func isOwnThread(message *fusedev.Request) bool {
	return message.Pid != 0 && unix.Tgkill(os.Getpid(), int(message.Pid), 0) == nil
}

func isUnpostponable(message *fusedev.Request) bool {
	return message.Opcode == fusedev.OpForget || message.Opcode == fusedev.OpBatchForget || message.IsWriteBack()
}

// isAuxiliary includes RELEASE because a lock request that was admitted waits for the earlier ones.
func isAuxiliary(message *fusedev.Request) bool {
	return isUnpostponable(message) || message.Opcode == fusedev.OpRelease || message.Opcode == fusedev.OpReleasedir || isOwnThread(message)
}

// admitPart reports whether message may continue a read or write that the kernel has split. One process must serve all its parts.
func (fs *fileSystem) admitPart(message *fusedev.Request) (isPart bool) {
	request := request{Request: message, id: message.NodeId}
	switch message.Opcode {
	case fusedev.OpWrite:
		input, _ := fusedev.ParseInput[fuse.WriteIn](message)
		isPart = fs.getSplitWrite(request.id).mayBeContinuedBy(request, input)
	case fusedev.OpRead:
		input, _ := fusedev.ParseInput[fuse.ReadIn](message)
		if fs.device.MayBeReadPart(input) {
			progress := fs.inspectCallProgress(request, *input)
			isPart = progress.isKnown && progress.length > 0
		}
	}
	if isPart {
		fs.gate.partCount.Add(1)
	}
	return isPart
}

// detachLockWait is Request.Detach for a handler that the gate has admitted. The start of a drain postpones the request, unless wait has its result by then.
func (gate *requestGate) detachLockWait(request request, wait func(context.Context) error) {
	gate.callCount.Add(1)
	lockWaits := *gate.lockWaits.Load()
	request.Detach(func(ctx context.Context) syscall.Errno {
		defer gate.callCount.Add(-1)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(lockWaits, cancel)()
		errno := volume.GetErrno(wait(ctx))
		if errno == syscall.EINTR && lockWaits.Err() != nil {
			return fusedev.Postponed
		}
		return errno
	})
}
