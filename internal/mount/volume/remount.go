package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A successor in another process continues a volume with its mount ID. It inherits the handles, their locks and the losses that
// calls must still report. It inherits no buffer, no lease and no request, so Drain must have ended all of those.

var errUnknownOutcome = fmt.Errorf("a refused change may still take effect: %w", syscall.EHOSTUNREACH)

// ErrStillWriting is the result of a Drain that a call has overlapped.
var ErrStillWriting = errors.New("a call in progress keeps the write lease")

// SaveBuffers commits the buffered writes. It keeps the write leases, which split calls and mappings rely on.
func (volume *Volume) SaveBuffers() error {
	return volume.releaseAll(func(state *inodeState) error {
		if writer := state.fileWriter.Load(); writer != nil {
			return writer.runCommit(commitAndKeep)
		}
		return nil
	})
}

// recallWriter is releaseWriter for a volume that stays in use. Like a recall, it writes the pages back first, and lets a split call end.
func recallWriter(state *inodeState) error {
	if writer := state.directoryWriter.Load(); writer != nil {
		return writer.runRelease()
	}
	writer := state.fileWriter.Load()
	if writer == nil {
		return nil
	}
	getFence := func() uint64 {
		writer.operation.Lock() // That waits for an acquisition in progress.
		defer writer.operation.Unlock()
		return writer.Fence
	}
	err := writer.releaseFileLease(getFence(), writer.getReleaseMode)
	if err == nil && getFence() != 0 {
		return ErrStillWriting
	}
	return err
}

// Drain prepares Export, unless another call overlaps or follows it. The volume stays usable.
func (volume *Volume) Drain(ctx context.Context) error {
	err := volume.releaseAll(func(state *inodeState) error {
		if err := recallWriter(state); err != nil || state.locks.Load() == nil {
			return err
		}
		if err := volume.restoreConfirmedLocks(state); err != nil {
			return err
		}
		return cmp.Or(volume.releaseLocks(state, func(lockOwner, *Handle) bool { return false }), volume.commitAllDelegatedLocks(state))
	})
	if err != nil {
		return err
	}
	if volume.session.SettleAll(ctx); !volume.session.IsSettled() {
		return errUnknownOutcome
	}
	return nil
}

// GetRefusalCount is that of the connection.
func (volume *Volume) GetRefusalCount() uint64 { return volume.config.Connection.GetRefusalCount() }

// GetNumber distinguishes the handle from the others of its file, also after Export.
func (handle *Handle) GetNumber() uint64 { return handle.number }

// Export takes the place of Close, and follows Drain. handles has all that are not released.
func (volume *Volume) Export(handles []*Handle) *pb.VolumeState {
	volume.isClosing.Store(true)
	close(volume.closing)
	exported := &pb.VolumeState{Session: volume.session.Export(), LastExtentSequence: volume.lastExtentSequence.Load()}
	volume.stopBackground(nil)
	go volume.prefetcher.Close()
	files := map[uint64]*pb.VolumeFile{}
	for _, handle := range handles {
		id := handle.state.id
		if files[id] == nil {
			files[id] = volume.exportFile(handle.state)
		}
		files[id].Handles = append(files[id].Handles, handle.exportState())
	}
	exported.Files = slices.Collect(maps.Values(files))
	exported.LostCreates, exported.LostWrites = volume.lostCreates.exportRecords(), volume.lostWrites.exportRecords()
	for key, loss := range volume.unreportedLosses.Range {
		if handle := key.(*Handle); handle.isReleased.Load() {
			released := &pb.ReleasedLoss{File: handle.state.id, Cause: ExportError(new(loss.(error))), HasRefusedClose: handle.hasRefusedClose.Load()}
			exported.ReleasedLosses = append(exported.ReleasedLosses, released)
		}
	}
	volume.writeLosses.mutex.Lock()
	defer volume.writeLosses.mutex.Unlock()
	exported.WriteLosses = map[uint64]*pb.PendingError{}
	for file, loss := range volume.writeLosses.byFile {
		exported.WriteLosses[file] = ExportError(&loss.cause)
	}
	return exported
}

func (volume *Volume) exportFile(state *inodeState) *pb.VolumeFile {
	file := &pb.VolumeFile{Id: state.id, HandleCount: state.handleCount.Load(), AllocatedEnd: state.allocatedEnd.Load(), LossTime: state.lossTime.Load()}
	file.MappedDirectory = state.mappedDirectory.Load()
	if loss := state.storeLoss.Load(); loss != nil {
		file.StoreLoss = &pb.HandleLoss{Cause: ExportError(&loss.cause), LastHandle: loss.lastHandle}
	}
	volume.writeLosses.mutex.Lock()
	if loss := state.reportedLoss; loss != nil {
		file.ReportedLoss = &pb.HandleLoss{Cause: ExportError(&loss.cause), LastHandle: loss.lastHandle}
	}
	volume.writeLosses.mutex.Unlock()
	if table := state.locks.Load(); table != nil {
		confirmed := &table.confirmed
		confirmed.mutex.Lock()
		defer confirmed.mutex.Unlock()
		file.Locks, file.LockVersion, file.LockLossCount = confirmed.locks, confirmed.version, confirmed.lossCount
		file.ShareModeLossCount, file.LostOwners = confirmed.shareModeLossCount, map[uint64]*pb.LockLoss{}
		for owner, loss := range confirmed.lostOwners {
			file.LostOwners[owner] = loss.exportState()
		}
	}
	return file
}

func (loss *lockLoss) exportState() *pb.LockLoss {
	if loss == nil {
		return nil
	}
	return &pb.LockLoss{Number: loss.number, Locks: loss.locks, WasMapped: loss.wasMapped}
}

func importLockLoss(loss *pb.LockLoss) *lockLoss {
	if loss == nil {
		return nil
	}
	return &lockLoss{loss.Number, loss.Locks, loss.WasMapped}
}

func (handle *Handle) exportState() *pb.VolumeHandle {
	exported := &pb.VolumeHandle{
		Number: handle.number, Caller: handle.caller, Flags: int64(handle.flags), OpenedAt: int64(handle.openedAt), Failure: ExportError(handle.failure.Load()),
		HasRefusedClose: handle.hasRefusedClose.Load(), HasReportedFailure: handle.hasReportedFailure.Load(),
		LockLoss: handle.lockLoss.Load().exportState(), LockLossCount: handle.lockLossCount,
	}
	handle.exportMappingLocks(exported)
	if loss, isUnreported := handle.volume.unreportedLosses.Load(handle); isUnreported {
		exported.UnreportedLoss = ExportError(new(loss.(error)))
	}
	table := handle.state.locks.Load()
	if table == nil {
		return exported
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for owner, holder := range table.holders {
		if holder == handle {
			exported.HeldLocks = append(exported.HeldLocks, newUnlock(owner))
		}
	}
	table.confirmed.mutex.Lock()
	defer table.confirmed.mutex.Unlock()
	for dependent := range table.confirmed.dependents {
		if dependent.handle == handle {
			exported.RequiredLocks = append(exported.RequiredLocks, newUnlock(dependent.owner))
		}
	}
	exported.HasReliedOnLostLock = slices.Contains(table.confirmed.failedHandles, handle)
	return exported
}

func (losses *lostCreates) exportRecords() (records []*pb.LossRecord) {
	losses.mutex.Lock()
	defer losses.mutex.Unlock()
	addRecord := func(id uint64, loss *lostCreate) {
		records = append(records, &pb.LossRecord{Fragment: id, Time: int64(loss.time), IsReported: loss.isReported})
	}
	for id, loss := range losses.byDirectory {
		addRecord(id, loss)
	}
	if losses.overflow != nil {
		addRecord(0, losses.overflow)
	}
	return records
}

func (losses *lostCreates) importRecords(records []*pb.LossRecord) {
	losses.byDirectory = map[uint64]*lostCreate{}
	for _, record := range records {
		if loss := (&lostCreate{clock.Instant(record.Time), record.IsReported}); record.Fragment == 0 {
			losses.overflow = loss
		} else {
			losses.byDirectory[record.Fragment] = loss
		}
	}
}

// inheritedError has the text and the errno of an error of the predecessor.
type inheritedError struct {
	message string
	errno   syscall.Errno
	// isStoreLoss states that it wrapped errStoresDiscarded.
	isStoreLoss bool
}

func (err inheritedError) Error() string { return err.message }
func (err inheritedError) Unwrap() error { return err.errno }

func (err inheritedError) Is(target error) bool {
	return err.isStoreLoss && target == errStoresDiscarded
}

// ExportError returns nil if failure is nil.
func ExportError(failure *error) *pb.PendingError {
	if failure == nil {
		return nil
	}
	return &pb.PendingError{Errno: uint32(GetErrno(*failure)), Message: []byte((*failure).Error()), IsStoreLoss: errors.Is(*failure, errStoresDiscarded)}
}

// ImportError is the inverse of ExportError.
func ImportError(failure *pb.PendingError) *error {
	if failure == nil {
		return nil
	}
	return new(error(inheritedError{string(failure.Message), syscall.Errno(failure.Errno), failure.IsStoreLoss}))
}

// HandleKey identifies an inherited handle. Number is that of Handle.GetNumber.
type HandleKey struct{ File, Number uint64 }

// Inherit returns the successor of the volume that has exported state, and its handles. It sends and answers nothing before Start.
func Inherit(config Config, state *pb.VolumeState) (*Volume, map[HandleKey]*Handle) {
	volume, handles := newVolume(config, state.Session), map[HandleKey]*Handle{}
	volume.lastExtentSequence.Store(state.LastExtentSequence)
	volume.lostCreates.importRecords(state.LostCreates)
	volume.lostWrites.importRecords(state.LostWrites)
	for file, cause := range state.WriteLosses {
		volume.writeLosses.recordLoss(file, *ImportError(cause))
	}
	for _, loss := range state.ReleasedLosses {
		released := &Handle{state: &inodeState{id: loss.File}}
		released.isReleased.Store(true)
		released.hasRefusedClose.Store(loss.HasRefusedClose)
		volume.unreportedLosses.Store(released, *ImportError(loss.Cause))
	}
	for _, file := range state.Files {
		for _, exported := range file.Handles {
			handles[HandleKey{file.Id, exported.Number}] = volume.importHandle(file.Id, exported)
		}
		volume.importFile(file)
	}
	for _, file := range state.Files {
		for _, exported := range file.Handles {
			handles[HandleKey{file.Id, exported.Number}].importMappingLocks(exported)
		}
	}
	return volume, handles
}

// Start must follow Inherit, once the predecessor can no longer resume.
func (volume *Volume) Start() { volume.session.Start() }

func (volume *Volume) importHandle(file uint64, exported *pb.VolumeHandle) *Handle {
	handle := volume.newHandle(exported.Caller, file, int(exported.Flags))
	handle.number, handle.openedAt, handle.lockLossCount = exported.Number, clock.Instant(exported.OpenedAt), exported.LockLossCount
	handle.failure.Store(ImportError(exported.Failure))
	handle.hasRefusedClose.Store(exported.HasRefusedClose)
	handle.hasReportedFailure.Store(exported.HasReportedFailure)
	handle.lockLoss.Store(importLockLoss(exported.LockLoss))
	if loss := ImportError(exported.UnreportedLoss); loss != nil {
		volume.unreportedLosses.Store(handle, *loss)
	}
	for _, lock := range exported.HeldLocks {
		handle.state.getLockTable().holders[getLockOwner(lock)] = handle
	}
	for _, lock := range exported.RequiredLocks {
		handle.state.getLockTable().confirmed.addDependentLocked(getLockOwner(lock), handle)
	}
	if exported.HasReliedOnLostLock {
		confirmed := &handle.state.getLockTable().confirmed
		confirmed.failedHandles = append(confirmed.failedHandles, handle)
	}
	return handle
}

// importFile follows the import of the handles of file.
func (volume *Volume) importFile(file *pb.VolumeFile) {
	state := volume.states.retainState(file.Id)
	state.handleCount.Store(file.HandleCount)
	state.allocatedEnd.Store(file.AllocatedEnd)
	state.lossTime.Store(file.LossTime)
	if loss := file.StoreLoss; loss != nil {
		state.storeLoss.Store(&storeLoss{*ImportError(loss.Cause), loss.LastHandle})
	}
	if loss := file.ReportedLoss; loss != nil {
		state.reportedLoss = &writeLoss{*ImportError(loss.Cause), loss.LastHandle}
	}
	if len(file.Locks) > 0 || file.LockLossCount > 0 {
		confirmed := &state.getLockTable().confirmed
		confirmed.locks, confirmed.version, confirmed.lossCount = file.Locks, file.LockVersion, file.LockLossCount
		confirmed.shareModeLossCount = file.ShareModeLossCount
		for dependent := range confirmed.dependents { // importHandle did not have the locks.
			confirmed.dependents[dependent] = confirmed.hasShareModeLocked(dependent.owner)
		}
		volume.importLockStarts(state)
		if confirmed.dependents == nil {
			confirmed.dependents, confirmed.lostOwners = map[lockDependent]bool{}, map[uint64]*lockLoss{}
		}
		for owner, loss := range file.LostOwners {
			confirmed.lostOwners[owner] = importLockLoss(loss)
		}
	}
	if state.mappedDirectory.Store(file.MappedDirectory); len(file.Handles) > 0 {
		volume.lockedMappings.addFile(state)
	}
	if table := state.locks.Load(); table == nil || len(table.holders) == 0 { // Otherwise the reference is that of holders.
		volume.states.releaseState(state)
	}
}
