package volume

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// changeBatchDelay is how long a batch collects the changes of further directories.
const changeBatchDelay = 2 * time.Millisecond

// changeBatcher merges the changes of one shard and one owner into few requests.
type changeBatcher struct {
	mutex sync.Mutex
	open  map[batchKey]*changeBatch
}

type changeBatch struct {
	entries []*treeEntry
	// isApplied, which is indexed like entries, and err are set before done is closed.
	isApplied []bool
	err       error
	done      chan struct{}
}

// applyChanges returns which of the entries of part the owner has changed. The first caller of a batch sends it.
func (batcher *changeBatcher) applyChanges(key batchKey, part []*treeEntry, send func([]*treeEntry) (*pb.Reply, error)) (isApplied []bool, err error) {
	batcher.mutex.Lock()
	batch := batcher.open[key]
	if batch == nil || len(batch.entries)+len(part) > fragment.MaxBatchedChangeCount {
		if batch = (&changeBatch{done: make(chan struct{})}); batcher.open == nil {
			batcher.open = map[batchKey]*changeBatch{}
		}
		batcher.open[key] = batch
	}
	offset := len(batch.entries)
	batch.entries = append(batch.entries, part...)
	batcher.mutex.Unlock()
	if offset == 0 {
		batcher.sendBatch(key, batch, send)
	}
	<-batch.done
	return batch.isApplied[offset : offset+len(part)], batch.err
}

func (batcher *changeBatcher) sendBatch(key batchKey, batch *changeBatch, send func([]*treeEntry) (*pb.Reply, error)) {
	defer close(batch.done)
	time.Sleep(changeBatchDelay)
	batcher.mutex.Lock()
	if batcher.open[key] == batch {
		delete(batcher.open, key)
	}
	batcher.mutex.Unlock()
	reply, err := send(batch.entries)
	if batch.isApplied = make([]bool, len(batch.entries)); !errors.Is(err, syscall.ESTALE) { // That is about the first fragment only.
		batch.err = err
	}
	for _, index := range reply.GetTree().GetAppliedChanges() {
		batch.isApplied[index] = true
	}
}

// acquireChangeSlots admits a request with changeCount changes, unless the command has been interrupted.
func (changer *treeChanger) acquireChangeSlots(changeCount int) (release func(), err error) {
	weight := int64(max(changeCount, minChangeWeight))
	if changer.changeSlots.Acquire(changer.ctx, weight) != nil {
		return nil, session.NewInterruptError(changer.ctx)
	}
	return func() { changer.changeSlots.Release(weight) }, nil
}

// sendChanges builds the request once that is admitted, so that the slots also bound the memory of its paths.
func (changer *treeChanger) sendChanges(entries []*treeEntry) (*pb.Reply, error) {
	release, err := changer.acquireChangeSlots(len(entries))
	if err != nil {
		return nil, err
	}
	defer release()
	batch := new(pb.ChangeBatch)
	for _, entry := range entries {
		change := &pb.BatchedChange{Fragment: entry.Inode.Id, Version: entry.Inode.Version}
		if changer.isRemoval() {
			change.Kind = &pb.BatchedChange_Removed{Removed: &pb.ParentLink{Directory: entry.directory, Name: entry.name}}
		} else {
			change.Kind = &pb.BatchedChange_SetAttributes{SetAttributes: changer.buildAttributes(entry.Inode)}
		}
		batch.Changes, batch.Paths = append(batch.Changes, change), append(batch.Paths, changer.getFullPath(entry))
	}
	request := &pb.TreeRequest{Credentials: changer.Caller, Kind: &pb.TreeRequest_ChangeBatch{ChangeBatch: batch}}
	return changer.volume.session.Call(changer.sendCtx, &pb.Message{Fragment: batch.Changes[0].Fragment, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_TreeRequest{TreeRequest: request}})
}

// changeEntries changes entries, which have one shard and one owner, in a batch, and then each that the batch has skipped by itself.
func (changer *treeChanger) changeEntries(entries []*treeEntry) (isComplete bool) {
	var group taskGroup
	entries = slices.DeleteFunc(entries, func(entry *treeEntry) bool {
		isForbidden := !changer.mayChangeMode(entry.Inode)
		if isForbidden {
			group.hasFailed.Store(!changer.recordFailure(TreeFailure{Path: entry.getPath(), Err: syscall.EPERM}))
		}
		return isForbidden
	})
	if len(entries) == 0 {
		return false
	}
	isApplied, err := changer.batches.applyChanges(batchKey{fragment.GetShard(entries[0].Inode.Id), entries[0].OwnerSite}, entries, changer.sendChanges)
	var applied []*treeEntry
	for index, entry := range entries {
		switch {
		case isApplied[index]:
			applied = append(applied, entry)
		case err != nil:
			group.hasFailed.Store(!changer.recordFailure(TreeFailure{Path: entry.getPath(), Err: err}))
		default:
			changer.startTask(&group, func() bool { return changer.mutateEntry(entry) })
		}
	}
	changer.recordChanges(applied)
	return group.waitForTasks()
}

func (changer *treeChanger) buildAttributes(inode *pb.Inode) *pb.SetAttributes {
	if changer.Mode != nil {
		return &pb.SetAttributes{Mode: new(changer.Mode.ComputeMode(inode.Mode))}
	}
	change := &pb.SetAttributes{Uid: changer.UID, Gid: changer.GID}
	if !fragment.IsDirectory(inode.Id) {
		change.Cleared = &pb.Privileges{SetId: true, Capabilities: true}
	}
	return change
}

// mutateEntry changes entry with the mutation of the system call. A name that has been removed meanwhile needs no change.
func (changer *treeChanger) mutateEntry(entry *treeEntry) (isComplete bool) {
	var err error
	if changer.isRemoval() {
		err = changer.removeEntry(entry)
	} else {
		err = changer.setEntryAttributes(entry)
	}
	switch {
	case err == nil:
		changer.recordChanges([]*treeEntry{entry})
	case !errors.Is(err, syscall.ESTALE) && !errors.Is(err, syscall.ENOENT):
		return changer.recordFailure(TreeFailure{Path: entry.getPath(), Err: err})
	case entry.isTop && changer.isRemoval() && changer.isLinkedDirectory(entry.Inode.Id): // No parent's removal reports that it remains.
		return changer.recordFailure(TreeFailure{Err: syscall.ENOENT})
	default:
		changer.addProgress([]*treeEntry{entry}, true)
	}
	return true
}

// isLinkedDirectory reports whether id is a directory that is not known to be removed.
func (changer *treeChanger) isLinkedDirectory(id uint64) bool {
	if !fragment.IsDirectory(id) {
		return false
	}
	current, err := changer.volume.inspectFragment(changer.ctx, id)
	return !errors.Is(err, syscall.ESTALE) && (err != nil || len(current.Inode.Links) > 0)
}

// mayChangeMode is the check of chmod(2). The owner also admits a writer's removal of set-ID bits, which a kernel sends for fallocate(2).
func (changer *treeChanger) mayChangeMode(inode *pb.Inode) bool {
	return changer.Mode == nil || permission.HasOwnerRights(changer.Caller, inode.Uid, inode.Gid)
}

// removeEntry gives session.ErrConflict, which is ESTALE, if the name no longer has that fragment. If it has another,
// the removal of its directory fails.
func (changer *treeChanger) removeEntry(entry *treeEntry) error {
	remove := &pb.Remove{Directory: entry.directory, Entry: &pb.Entry{Name: entry.name, Child: entry.Inode.Id, FileType: entry.Inode.Mode & syscall.S_IFMT}}
	mutation := &pb.Mutation{Credentials: state.ClaimOwnership(changer.Caller, entry.Inode), Kind: &pb.Mutation_Remove{Remove: remove}}
	if changer.isOpenAtOrigin(entry) {
		mutation.OpenFile, mutation.OpenFileMount = entry.Inode.Id, changer.origin.GetMountID()
	}
	return changer.sendMutation(entry, mutation)
}

func (changer *treeChanger) isOpenAtOrigin(entry *treeEntry) bool {
	return changer.origin.states.isOpen(changer.origin.states.findState(entry.Inode.Id))
}

// setEntryAttributes follows a batch that has skipped entry, or whose first copy has changed it and lost its reply. A mode
// such as "u=g,g=o" must not be applied to its own result, so that case repeats the same absolute mode.
func (changer *treeChanger) setEntryAttributes(entry *treeEntry) error {
	current, err := changer.volume.inspectFragment(changer.ctx, entry.Inode.Id)
	if err != nil {
		return err
	}
	if !changer.isStillListed(entry, current.Inode) {
		return session.ErrConflict
	}
	if !changer.mayChangeMode(current.Inode) {
		return syscall.EPERM
	}
	change := changer.buildAttributes(entry.Inode)
	if change.Mode != nil && !slices.Contains([]uint32{entry.Inode.Mode & permissionMask, change.GetMode()}, current.Inode.Mode&permissionMask) {
		change = changer.buildAttributes(current.Inode)
	}
	return changer.sendMutation(entry, newUpdate(changer.Caller, &pb.Operation{Fragment: entry.Inode.Id, Kind: &pb.Operation_SetAttributes{SetAttributes: change}}))
}

func (changer *treeChanger) getFullPath(entry *treeEntry) []byte {
	return []byte(joinLimitedPath(changer.topPath, entry.getPath()))
}

func (changer *treeChanger) sendMutation(entry *treeEntry, mutation *pb.Mutation) error {
	release, err := changer.acquireChangeSlots(1)
	if err != nil {
		return err
	}
	defer release()
	mutation.IsTreeChange, mutation.Audit = true, &pb.AuditStamp{Path: changer.getFullPath(entry)}
	_, err = changer.volume.session.MutateWithRecall(changer.sendCtx, mutation)
	return err
}
