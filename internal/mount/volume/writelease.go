package volume

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// acquisitionGrace is how long a release request waits for the reply to an acquisition, which it
	// may have overtaken. It cannot wait longer: the acquisition may be waiting for that release.
	acquisitionGrace = time.Second
	// commitRetryDelay separates the background attempts of a refused commit or release.
	commitRetryDelay = time.Second
)

// writeLease is the part that the writers of files and of directories share.
type writeLease struct {
	volume *Volume
	state  *inodeState
	// onTimer runs, with operation held, when timer fires while the lease is held.
	onTimer func()
	// onAcquisition, if not nil, runs under mutex when acquireLease adopts a lease.
	onAcquisition func(dataVersion uint64)

	// operation serialises everything that acquires, uses or ends the lease, except reads.
	operation sync.Mutex
	timer     *time.Timer
	// timerDueTime is that of the latest setTimer.
	timerDueTime time.Time
	// refusalCount counts the commits that were refused. The owner then refuses the calls that wait for the release.
	refusalCount atomic.Uint64

	// mutex is never held during a request.
	mutex sync.Mutex
	// WriteLease.Fence changes under both locks. While it is not 0, the lease has a reference on state.
	holder.WriteLease
	// acquisition is not nil while an AcquireWrite is in flight, and is closed after its adoption.
	acquisition chan struct{}
}

// isWriterOf reports whether inode names this mount as its writer with fence.
func (volume *Volume) isWriterOf(inode *pb.Inode, fence uint64) bool {
	return inode.GetWriter().GetMount() == volume.session.GetMountID() && inode.Writer.Fence == fence
}

// acquireLease returns the new lease, or nil if it has already ended again. lockLossCount is that of
// sendUnderLocks. The caller holds operation.
func (lease *writeLease) acquireLease(ctx context.Context, caller *pb.Credentials, acquire *pb.AcquireWrite, lockLossCount uint64) (*pb.Writer, error) {
	volume, id := lease.volume, lease.state.id
	if err := volume.checkOpen(); err != nil {
		return nil, err
	}
	lease.mutex.Lock()
	lease.acquisition = make(chan struct{})
	lease.mutex.Unlock()

	mutation := newUpdate(caller, &pb.Operation{Fragment: id, Kind: &pb.Operation_AcquireWrite{AcquireWrite: acquire}})
	reply, err := volume.sendUnderLocks(ctx, lease.state, mutation, lockLossCount)
	view := session.View{Inode: session.FindGrant(reply, id).GetInode()}
	if err == nil && view.Inode == nil {
		view, err = volume.session.Read(ctx, id, session.Query{IsExact: true})
	}

	lease.mutex.Lock()
	defer lease.mutex.Unlock()
	close(lease.acquisition)
	lease.acquisition = nil
	if granted := view.Inode.GetWriter(); granted.GetMount() == volume.session.GetMountID() && lease.adoptLocked(granted.Fence) {
		if lease.onAcquisition != nil {
			lease.onAcquisition(view.Inode.DataVersion)
		}
		return granted, nil
	}
	return nil, err
}

// adoptLocked starts to use the lease with fence, unless that has been revoked.
func (lease *writeLease) adoptLocked(fence uint64) bool {
	if !lease.Adopt(fence) {
		return false
	}
	lease.volume.states.retainState(lease.state.id)
	return true
}

func (lease *writeLease) endLocked() {
	if lease.timer != nil {
		lease.timer.Stop()
	}
	lease.Fence = 0
	lease.volume.states.releaseState(lease.state)
}

// setTimer replaces the time of the next onTimer. The caller holds operation.
func (lease *writeLease) setTimer(delay time.Duration) {
	if lease.timerDueTime = time.Now().Add(delay); lease.timer != nil {
		lease.timer.Reset(delay)
		return
	}
	lease.timer = time.AfterFunc(delay, func() {
		lease.operation.Lock()
		defer lease.operation.Unlock()
		// An expiry can have waited for operation during the acquisition of a later lease.
		if lease.Fence != 0 && lease.volume.background.Err() == nil && !time.Now().Before(lease.timerDueTime) {
			lease.onTimer()
		}
	})
}

// checkAdopted reports whether fence is in use. If it is not, it never will be.
func (lease *writeLease) checkAdopted(fence uint64) bool {
	lease.mutex.Lock()
	defer lease.mutex.Unlock()
	if acquisition := lease.acquisition; acquisition != nil {
		lease.mutex.Unlock()
		select {
		case <-acquisition:
		case <-time.After(acquisitionGrace):
		}
		lease.mutex.Lock()
	}
	return lease.RevokeUnlessAdopted(fence)
}

func newCommitMutation(id uint64, commit *pb.CommitWrite) *pb.Mutation {
	return newUpdate(nil, &pb.Operation{Fragment: id, Kind: &pb.Operation_CommitWrite{CommitWrite: commit}})
}

func (volume *Volume) sendCommit(id uint64, commit *pb.CommitWrite) (*pb.Reply, error) {
	return volume.sendMutation(volume.background, newCommitMutation(id, commit))
}

// startRelease answers an owner's request to release a write lease. The owner repeats the request
// until it succeeds, so failures need no handling here.
func (volume *Volume) startRelease(id, fence uint64) {
	if volume.isHoldingDraft(id) {
		return
	}
	key := [2]uint64{id, fence}
	if _, isRunning := volume.releases.LoadOrStore(key, nil); isRunning {
		return
	}
	go func() {
		defer volume.releases.Delete(key)
		state := volume.states.retainState(id)
		defer volume.states.releaseState(state)
		var lease *writeLease
		var release func() error
		if fragment.IsDirectory(id) {
			volume.creates.recordRecall(id)
			writer := volume.getDirectoryWriter(state)
			lease, release = &writer.writeLease, func() error {
				writer.operation.Lock()
				defer writer.operation.Unlock()
				if writer.Fence != fence {
					return nil
				}
				return writer.releaseLease()
			}
		} else {
			writer := volume.getFileWriter(state)
			lease, release = &writer.writeLease, func() error {
				writer.waitForTurnEnd(fence)
				return writer.releaseFileLease(fence, writer.getReleaseMode)
			}
		}
		if !lease.checkAdopted(fence) {
			_, _ = volume.sendCommit(id, &pb.CommitWrite{Fence: fence, Release: true})
			return
		}
		_ = release()
	}()
}
