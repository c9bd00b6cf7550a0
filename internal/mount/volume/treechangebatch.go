package volume

import (
	"errors"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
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
	request *pb.ChangeBatch
	// isApplied, which is indexed like the changes of request, and err are set before done is closed.
	isApplied []bool
	err       error
	done      chan struct{}
}

// applyChanges returns which of the changes of part the owner has applied. The first caller of a batch sends it.
func (batcher *changeBatcher) applyChanges(key batchKey, part *pb.ChangeBatch, send func(*pb.ChangeBatch) (*pb.Reply, error)) (isApplied []bool, err error) {
	batcher.mutex.Lock()
	batch := batcher.open[key]
	if batch == nil || len(batch.request.Changes)+len(part.Changes) > fragment.MaxBatchedChangeCount {
		if batch = (&changeBatch{request: new(pb.ChangeBatch), done: make(chan struct{})}); batcher.open == nil {
			batcher.open = map[batchKey]*changeBatch{}
		}
		batcher.open[key] = batch
	}
	offset := len(batch.request.Changes)
	batch.request.Changes, batch.request.Paths = append(batch.request.Changes, part.Changes...), append(batch.request.Paths, part.Paths...)
	batcher.mutex.Unlock()
	if offset == 0 {
		batcher.sendBatch(key, batch, send)
	}
	<-batch.done
	return batch.isApplied[offset : offset+len(part.Changes)], batch.err
}

func (batcher *changeBatcher) sendBatch(key batchKey, batch *changeBatch, send func(*pb.ChangeBatch) (*pb.Reply, error)) {
	defer close(batch.done)
	time.Sleep(changeBatchDelay)
	batcher.mutex.Lock()
	if batcher.open[key] == batch {
		delete(batcher.open, key)
	}
	batcher.mutex.Unlock()
	reply, err := send(batch.request)
	if batch.isApplied = make([]bool, len(batch.request.Changes)); !errors.Is(err, syscall.ESTALE) { // That is about the first fragment only.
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

func (changer *treeChanger) sendChanges(batch *pb.ChangeBatch) (*pb.Reply, error) {
	release, err := changer.acquireChangeSlots(len(batch.Changes))
	if err != nil {
		return nil, err
	}
	defer release()
	request := &pb.TreeRequest{Credentials: changer.Caller, Kind: &pb.TreeRequest_ChangeBatch{ChangeBatch: batch}}
	return changer.volume.session.Call(changer.sendCtx, &pb.Message{Fragment: batch.Changes[0].Fragment, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_TreeRequest{TreeRequest: request}})
}

// changeEntries changes entries, which have one shard and one owner, in a batch, and then each that the batch has skipped by itself.
func (changer *treeChanger) changeEntries(entries []*treeEntry) (isComplete bool) {
	changes, paths := make([]*pb.BatchedChange, len(entries)), make([][]byte, len(entries))
	for index, entry := range entries {
		paths[index] = changer.getFullPath(entry)
		changes[index] = &pb.BatchedChange{Fragment: entry.Inode.Id, Version: entry.Inode.Version}
		if changer.isRemoval() {
			changes[index].Kind = &pb.BatchedChange_Removed{Removed: &pb.ParentLink{Directory: entry.directory, Name: entry.name}}
		} else {
			changes[index].Kind = &pb.BatchedChange_SetAttributes{SetAttributes: changer.buildAttributes(entry.Inode)}
		}
	}
	isApplied, err := changer.batches.applyChanges(batchKey{fragment.GetShard(changes[0].Fragment), entries[0].OwnerSite}, &pb.ChangeBatch{Changes: changes, Paths: paths}, changer.sendChanges)
	var group taskGroup
	var applied []*treeEntry
	for index, entry := range entries {
		switch {
		case isApplied[index]:
			applied = append(applied, entry)
		case err != nil:
			group.hasFailed.Store(!changer.recordFailure(TreeFailure{Path: entry.path, Err: err}))
		default:
			changer.startTask(&group, func() bool { return changer.mutateEntry(entry) })
		}
	}
	changer.addProgress(applied, true)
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
	if err != nil && !errors.Is(err, syscall.ESTALE) && !errors.Is(err, syscall.ENOENT) {
		return changer.recordFailure(TreeFailure{Path: entry.path, Err: err})
	}
	changer.addProgress([]*treeEntry{entry}, true)
	return true
}

// removeEntry gives session.ErrConflict, which is ESTALE, if the name no longer has that fragment. If it has another,
// the removal of its directory fails.
func (changer *treeChanger) removeEntry(entry *treeEntry) error {
	remove := &pb.Remove{Directory: entry.directory, Entry: &pb.Entry{Name: entry.name, Child: entry.Inode.Id, FileType: entry.Inode.Mode & syscall.S_IFMT}}
	return changer.sendMutation(entry, &pb.Mutation{Credentials: state.ClaimOwnership(changer.Caller, entry.Inode), Kind: &pb.Mutation_Remove{Remove: remove}})
}

// setEntryAttributes follows a batch that has skipped entry, or whose first copy has changed it and lost its reply. A mode
// such as "u=g,g=o" must not be applied to its own result, so that case repeats the same absolute mode.
func (changer *treeChanger) setEntryAttributes(entry *treeEntry) error {
	current, err := changer.volume.inspectFragment(changer.ctx, entry.Inode.Id)
	if err != nil {
		return err
	}
	if renamed := (&treeEntry{Grant: current, directory: entry.directory, name: entry.name}); !renamed.hasName() {
		return session.ErrConflict
	}
	change := changer.buildAttributes(entry.Inode)
	if change.Mode != nil && !slices.Contains([]uint32{entry.Inode.Mode & permissionMask, change.GetMode()}, current.Inode.Mode&permissionMask) {
		change = changer.buildAttributes(current.Inode)
	}
	return changer.sendMutation(entry, newUpdate(changer.Caller, &pb.Operation{Fragment: entry.Inode.Id, Kind: &pb.Operation_SetAttributes{SetAttributes: change}}))
}

func (changer *treeChanger) getFullPath(entry *treeEntry) []byte {
	return []byte(path.Join(changer.topPath, entry.path))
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
