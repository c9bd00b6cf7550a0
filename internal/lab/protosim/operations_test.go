package protosim

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (asked query) convertQuery(id uint64) holder.Query {
	return holder.Query{
		Name: asked.name, List: asked.list, Content: !fragment.IsDirectory(id), Uncached: asked.isUncached,
		NeedsLease: asked.needsLease, RequestsRelease: asked.requestsRelease, IsExact: asked.isExact, IsWalk: asked.isWalk, IsLocalOnly: asked.isLocalOnly,
	}
}

func convertView(answer holder.View) view {
	return view{inode: answer.Inode, child: answer.Entry.GetChild(), entries: answer.Entries, content: answer.Content}
}

// readCached answers asked from a lease, and checks the answer.
func (mount *mount) readCached(id uint64, asked query) (result view, isCached bool) {
	answer, isCached := mount.session.Peek(id, asked.convertQuery(id))
	if !isCached {
		if answer, isCached = mount.session.PeekPinned(id, asked.convertQuery(id)); !isCached {
			return view{}, false
		}
		mount.sim.counts["read of a leased pin"]++
	}
	result = convertView(answer)
	mount.sim.model.checkView(mount, id, mount.sim.takeTick(), asked, result)
	mount.checkVersion(result.inode, mount.returnedVersions[id])
	for _, slice := range result.inode.GetSlices() {
		if extents := &mount.sim.extents; !mount.sim.isLostExtent(slice.Extent) && extents.getReplica(slice.Extent.Site, slice.Extent) == nil && extents.getReplica(mount.site.number, slice.Extent) == nil {
			mount.sim.reportViolation("mount %d has a lease on %s but cannot read its extent %v", mount.id, fragment.Format(id), slice.Extent)
		}
	}
	return result, true
}

// readFragment returns a checked view, or the reply that failed.
func (mount *mount) readFragment(id uint64, asked query) (result view, failure *pb.Reply) {
	if result, isCached := mount.readCached(id, asked); isCached && !asked.isUncached {
		mount.sim.counts["cached read"]++
		return result, nil
	}
	sim, startTime, startTick, minVersion := mount.sim, mount.sim.loop.GetElapsedTime(), mount.sim.takeTick(), mount.returnedVersions[id]
	answer, err := mount.readView(id, asked)
	reply := mount.checkReply(id, asked, startTime, new(pb.Reply), err)
	isDeclined := asked.isPrefetch && reply.Errno == uint32(syscall.EBUSY) || asked.isLocalOnly && reply.Errno == uint32(syscall.EAGAIN)
	switch {
	case reply.Code == pb.Code_CODE_ERRNO && !isDeclined:
		sim.reportViolation("read of %s by mount %d failed: %v", fragment.Format(id), mount.id, reply)
	case reply.Code != pb.Code_CODE_OK:
		return view{}, reply
	case answer.IsPathOnly:
		return mount.finishWalk(convertView(answer), asked, startTick)
	case answer.IsPinned:
		sim.counts["pinned read"]++
	}
	result = convertView(answer)
	sim.model.checkView(mount, id, startTick, asked, result)
	mount.checkVersion(result.inode, minVersion)
	mount.storeInKernel(id, kernelEntry{asked, result, answer.Expiry})
	return result, nil
}

func (mount *mount) readView(id uint64, asked query) (holder.View, error) {
	converted := asked.convertQuery(id)
	if !asked.isPrefetch {
		return mount.session.Read(context.Background(), id, converted)
	}
	read := &pb.Read{Name: []byte(asked.name), List: asked.list, Content: converted.Content, Uncached: asked.isUncached, IsWalk: asked.isWalk}
	reply, err := mount.session.Call(context.Background(), &pb.Message{Fragment: id, Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_Read{Read: read}})
	if err != nil {
		return holder.View{}, err
	}
	answer, isAnswered := holder.BuildView(reply.Grants[0], converted)
	if !isAnswered {
		mount.sim.reportViolation("the reply to %v lacks the entries or the content: %v", read, reply)
	}
	return answer, nil
}

// walkPath resolves the path that id has in the model, from the root.
func (mount *mount) walkPath(id uint64) (failure *pb.Reply) {
	var links []subject
	for model := mount.sim.model; id != fragment.RootID && model.isLinked(id); id = links[len(links)-1].id {
		// A file can have links in a tree that a sealed one has replaced, and outside it.
		links = append(links, drawElement(mount.sim, slices.DeleteFunc(slices.Clone(model.getCurrent(id).links), func(link subject) bool {
			return model.isReachable(id) && !model.isReachable(link.id)
		})))
	}
	for _, link := range slices.Backward(links) {
		for _, asked := range []query{{isWalk: true}, {name: link.name, isWalk: true}} {
			if _, failure := mount.readFragment(link.id, asked); failure != nil {
				return failure
			}
		}
	}
	return nil
}

func (mount *mount) areLocked(subjects []subject) bool {
	return slices.ContainsFunc(subjects, func(key subject) bool { return mount.lockedSubjects[key] })
}

// lockSubjects keeps the mount's other tasks from changing subjects until unlock is called.
func (mount *mount) lockSubjects(subjects ...subject) (unlock func()) {
	for mount.areLocked(subjects) {
		mount.scheduler.Wait(&mount.changed, task.Never)
	}
	for _, key := range subjects {
		mount.lockedSubjects[key] = true
	}
	return func() {
		for _, key := range subjects {
			delete(mount.lockedSubjects, key)
		}
		mount.changed.Notify()
	}
}

// registerMutation tells the model about a mutation that the session has numbered. The session makes a confirmation by itself.
func (mount *mount) registerMutation(mutation *pb.Mutation) {
	key, records := mutationID{mount.id, mutation.Sequence}, mount.sim.model.mutations
	if index := slices.IndexFunc(mount.unresolved, func(record *mutationRecord) bool { return record.mutation == mutation }); index >= 0 {
		records[key] = mount.unresolved[index]
	} else if records[key] == nil {
		records[key] = &mutationRecord{mutation: mutation, startTick: mount.sim.takeTick()}
	}
}

func (mount *mount) sendMutation(record *mutationRecord) *pb.Reply {
	return mount.sendInterruptible(context.Background(), record)
}

// sendInterruptible sends record.mutation until ctx ends, and checks its outcome.
func (mount *mount) sendInterruptible(ctx context.Context, record *mutationRecord) (reply *pb.Reply) {
	if update := record.mutation.GetUpdate(); update.GetAcquireWrite() != nil {
		defer mount.suspendLockDelegation(update.Fragment)()
	}
	sim, startTime, affected := mount.sim, mount.sim.loop.GetElapsedTime(), fragment.ListAffected(record.mutation)
	mount.unresolved, record.startTick = append(mount.unresolved, record), sim.takeTick()
	var err error
	isWriteThrough := record.mutation.GetUpdate().GetWriteThrough() != nil
	if record.treeSource != 0 || isWriteThrough || record.mutation.GetUpdate().GetCommitLocks() != nil {
		reply, err = mount.session.MutateWithRecall(ctx, record.mutation)
	} else {
		reply, err = mount.session.Mutate(ctx, record.mutation, mount.dropFromKernel)
	}
	mount.unresolved = slices.DeleteFunc(mount.unresolved, func(other *mutationRecord) bool { return other == record })
	reply = mount.checkReply(affected[0], record.mutation, startTime, reply, err)
	sim.model.checkOutcome(record, reply)
	for _, id := range affected {
		sim.checkCaches(id)
	}
	if holder.IsOutcomeUnknown(err) && len(record.writes) > 0 && !isWriteThrough {
		mount.confirmCommit(record)
	}
	return reply
}

// confirmCommit asks for the outcome of a refused commit until it is known, and checks it.
func (mount *mount) confirmCommit(commit *mutationRecord) {
	for {
		mount.scheduler.Sleep(time.Second)
		err := mount.session.ConfirmCommit(context.Background(), commit.mutation, mount.dropFromKernel)
		if holder.IsOutcomeUnknown(err) {
			continue
		}
		mount.sim.counts["confirmation of a commit"]++
		commit.hasFailed = errors.Is(err, holder.ErrFenced)
		if isApplied := commit.appliedTick != 0; err == nil && !isApplied || commit.hasFailed && isApplied {
			mount.sim.reportViolation("the confirmation of %v gave %v, but is_applied is %t", commit.mutation, err, isApplied)
		}
		return
	}
}

// applyMutation sends mutation while it holds the locks on its subjects and on others.
func (mount *mount) applyMutation(mutation *pb.Mutation, others ...subject) *pb.Reply {
	defer mount.lockSubjects(append(listSubjects(mutation), others...)...)()
	return mount.sendMutation(&mutationRecord{mutation: mutation})
}

// holdOpen keeps file open for duration. It must outlive its links, as no fault lasts for fragment.MountTimeout.
func (mount *mount) holdOpen(file uint64, duration time.Duration) {
	if mount.isOpen[file] {
		return
	}
	mount.isOpen[file] = true
	defer delete(mount.isOpen, file)
	if result, _ := mount.readFragment(file, query{}); len(result.inode.GetLinks()) == 0 {
		return
	}
	mount.scheduler.Sleep(duration)
	if _, failure := mount.readFragment(file, query{isUncached: true}); failure.GetCode() == pb.Code_CODE_GONE {
		mount.sim.reportViolation("%s was deleted while mount %d had it open", fragment.Format(file), mount.id)
	}
}

func makeUpdate(operation *pb.Operation) *pb.Mutation {
	return &pb.Mutation{Kind: &pb.Mutation_Update{Update: operation}}
}

func makeEntry(name string, child uint64) *pb.Entry {
	entry := &pb.Entry{Name: []byte(name), Child: child}
	if fragment.IsDirectory(child) {
		entry.FileType = syscall.S_IFDIR
	} else if child != 0 {
		entry.FileType = syscall.S_IFREG
	}
	return entry
}

// createFragment returns the new fragment, or 0.
func (mount *mount) createFragment(name subject, fileType uint32) uint64 {
	create := &pb.Create{Directory: name.id, Name: []byte(name.name), Mode: fileType | 0o755}
	return mount.applyMutation(&pb.Mutation{Kind: &pb.Mutation_Create{Create: create}}).Created
}

func (mount *mount) setAttributes(id uint64, attributes *pb.SetAttributes) *pb.Reply {
	return mount.applyMutation(makeUpdate(&pb.Operation{Fragment: id, Kind: &pb.Operation_SetAttributes{SetAttributes: attributes}}))
}

func (mount *mount) setLock(file uint64, lockType pb.LockType) *pb.Reply {
	return mount.sendMutation(&mutationRecord{mutation: makeUpdate(&pb.Operation{Fragment: file, Kind: &pb.Operation_SetLock{SetLock: &pb.Lock{Type: lockType}}})})
}

// lookUpEntry returns nil if the lookup failed.
func (mount *mount) lookUpEntry(name subject) *pb.Entry {
	result, failure := mount.readFragment(name.id, query{name: name.name})
	if failure != nil {
		return nil
	}
	return makeEntry(name.name, result.child)
}

// listReplaced returns the subjects that keep a mount from removing a fragment that it is buffering for.
func listReplaced(entry *pb.Entry) []subject {
	if entry.Child == 0 {
		return nil
	}
	return []subject{{entry.Child, subjectContent}}
}

func (mount *mount) removeEntry(name subject) {
	if entry := mount.lookUpEntry(name); entry.GetChild() != 0 {
		remove := &pb.Mutation{OpenFile: mount.getOpenFile(entry), Kind: &pb.Mutation_Remove{Remove: &pb.Remove{Directory: name.id, Entry: entry}}}
		mount.applyMutation(remove, listReplaced(entry)...)
	}
}

// renameEntry returns nil if a lookup failed or the kernel would reject the rename.
func (mount *mount) renameEntry(from, to subject, exchange bool) *pb.Reply {
	source, target := mount.lookUpEntry(from), mount.lookUpEntry(to)
	if from == to || source.GetChild() == 0 || target == nil || source.Child == target.Child || source.Child == to.id || target.Child == from.id {
		return nil
	}
	rename := &pb.Rename{
		SourceDirectory: from.id, Source: source, TargetDirectory: to.id, Target: target, Exchange: exchange && target.Child != 0,
	}
	rename.ReplacesAnyFile = !rename.Exchange && !fragment.IsDirectory(source.Child)
	if !rename.Exchange && target.Child != 0 && source.FileType != target.FileType {
		return nil
	}
	if from.id != to.id && (fragment.IsDirectory(source.Child) || fragment.IsDirectory(target.Child)) && !mount.addAncestors(rename) {
		return nil
	}
	return mount.applyMutation(&pb.Mutation{OpenFile: mount.getOpenFile(target), Kind: &pb.Mutation_Rename{Rename: rename}}, listReplaced(target)...)
}

func (mount *mount) addAncestors(rename *pb.Rename) (isValid bool) {
	sources, targets := mount.listAncestors(rename.SourceDirectory), mount.listAncestors(rename.TargetDirectory)
	index := slices.IndexFunc(sources, func(id uint64) bool { return slices.Contains(targets, id) })
	if index < 0 {
		return false
	}
	rename.SourceAncestors, rename.TargetAncestors = sources[:index+1], targets[:slices.Index(targets, sources[index])+1]
	return !slices.Contains(targets, rename.Source.Child) && !slices.Contains(sources, rename.Target.Child)
}

// listAncestors returns directory and its ancestors, as far as they can be read.
func (mount *mount) listAncestors(directory uint64) []uint64 {
	var ancestors []uint64
	for !slices.Contains(ancestors, directory) {
		ancestors = append(ancestors, directory)
		if result, _ := mount.readFragment(directory, query{}); len(result.inode.GetLinks()) > 0 {
			directory = result.inode.Links[0].Directory
		}
	}
	return ancestors
}

// requestMove sends one Move for ids, which are in one shard.
func (mount *mount) requestMove(ids []uint64, destination uint32, wait bool) *pb.Reply {
	return mount.callShard(&pb.Message{Fragment: ids[0], Body: &pb.Message_Move{Move: &pb.Move{Fragments: ids, DestinationSite: destination, Wait: wait}}})
}

// moveFragments returns once ids, which are in one shard, are at destination, or a request fails.
func (mount *mount) moveFragments(destination uint32, ids ...uint64) {
	for len(ids) > 0 {
		ids = mount.requestMove(ids, destination, true).Fragments
	}
}
