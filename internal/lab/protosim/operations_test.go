package protosim

import (
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// readCached answers asked from a lease, and checks the answer.
func (mount *mount) readCached(id uint64, asked query) (result view, isCached bool) {
	cache, now := mount.getShard(id).cache, mount.Now()
	var expiry clock.Instant
	if asked.name != "" {
		var entry *pb.Entry
		entry, expiry = cache.GetEntry(id, asked.name, now)
		result.child = entry.GetChild()
	} else if result.inode, _, expiry = cache.GetInode(id, now); asked.list && expiry != 0 {
		result.entries, expiry = cache.ListEntries(id, now)
	}
	isCached = expiry != 0
	if isCached && result.inode.GetInlineLength() > 0 {
		result.content, isCached = cache.GetContent(id, result.inode.DataVersion)
	}
	if !isCached {
		if result, isCached = mount.readLeasedPin(id, asked); !isCached {
			return view{}, false
		}
		mount.sim.counts["read of a leased pin"]++
	}
	mount.sim.model.checkView(mount, id, mount.sim.takeTick(), asked, result)
	mount.checkVersion(result.inode, mount.returnedVersions[id])
	for _, slice := range result.inode.GetSlices() {
		if extents := &mount.sim.extents; !mount.sim.isLostExtent(slice.Extent) && extents.getReplica(slice.Extent.Site, slice.Extent) == nil && extents.getReplica(mount.site.number, slice.Extent) == nil {
			mount.sim.reportViolation("mount %d has a lease on %s but cannot read its extent %v", mount.id, fragment.Format(id), slice.Extent)
		}
	}
	return result, true
}

func (mount *mount) readLeasedPin(directory uint64, asked query) (result view, isCached bool) {
	cache, now := mount.getShard(directory).cache, mount.Now()
	if result.inode, _ = cache.GetPin(directory, now); result.inode == nil || asked.name == "" {
		return result, result.inode != nil && !asked.list
	}
	result.child = cache.GetLastPinnedEntry(directory, asked.name, now).GetChild()
	return result, result.child != 0 && mount.getShard(result.child).cache.HasLink(result.child, directory, asked.name, now)
}

// readFragment returns a checked view, or the reply that failed.
func (mount *mount) readFragment(id uint64, asked query) (result view, failure *pb.Reply) {
	if result, isCached := mount.readCached(id, asked); isCached && !asked.isUncached {
		mount.sim.counts["cached read"]++
		return result, nil
	}
	sim, cache, startTick := mount.sim, mount.getShard(id).cache, mount.sim.takeTick()
	minVersion := mount.returnedVersions[id]
	read := &pb.Read{
		Name: []byte(asked.name), List: asked.list, Content: !fragment.IsDirectory(id), Uncached: asked.isUncached,
		KnownDataVersion: cache.GetKnownDataVersion(id), NeedsLease: asked.needsLease, IsWalk: asked.isWalk, IsLocalOnly: asked.isLocalOnly,
		BringsAttributes: asked.list && startTick%2 == 0,
	}
	if !asked.isUncached && sim.drawChance(0.3) {
		read.BringsNeighbors = true
	}
	for ; ; read.KnownDataVersion = 0 {
		message := &pb.Message{Fragment: id, Body: &pb.Message_Read{Read: read}}
		if asked.isPrefetch {
			message.Class = pb.Class_CLASS_PREFETCH
		}
		reply := mount.callShard(message)
		isDeclined := asked.isPrefetch && reply.Errno == uint32(syscall.EBUSY) || asked.isLocalOnly && reply.Errno == uint32(syscall.EAGAIN)
		if reply.Code == pb.Code_CODE_ERRNO && !isDeclined {
			sim.reportViolation("read of %s by mount %d failed: %v", fragment.Format(id), mount.id, reply)
		} else if reply.Code != pb.Code_CODE_OK {
			return view{}, reply
		}
		if grant := reply.Grants[0]; grant.IsPathOnly {
			return mount.finishWalk(grant, asked, startTick)
		} else if cache.Complete(grant, read) {
			result = mount.buildView(grant, asked)
			sim.model.checkView(mount, id, startTick, asked, result)
			mount.checkVersion(result.inode, minVersion)
			return result, nil
		} else if read.KnownDataVersion == 0 {
			sim.reportViolation("the reply to %v lacks the entries or the content: %v", message, reply)
		}
	}
}

func (mount *mount) buildView(grant *pb.Grant, asked query) view {
	if grant.IsPinned {
		mount.sim.counts["pinned read"]++
	}
	result := view{inode: grant.Inode, entries: grant.Entries, content: grant.InlineContent}
	if index := slices.IndexFunc(grant.Entries, func(entry *pb.Entry) bool { return string(entry.Name) == asked.name }); index >= 0 {
		result.child = grant.Entries[index].Child
	} else if asked.name != "" && !grant.HasAllEntries {
		mount.sim.reportViolation("the grant %v lacks the entry %q", grant, asked.name)
	}
	return result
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

// numberMutation sets the fields of mutation that make it apply at most once and in order.
func (mount *mount) numberMutation(mutation *pb.Mutation) {
	affected := fragment.ListAffected(mutation)
	mount.lastSequence++
	mutation.Mount, mutation.Site, mutation.Sequence, mutation.Floor = mount.id, mount.site.number, mount.lastSequence, mount.lastSequence
	abandoned := &pb.Abandoned{ThroughSequence: mount.lastAbandoned}
	for _, other := range mount.unresolved {
		if slices.ContainsFunc(fragment.ListAffected(other), func(id uint64) bool { return slices.Contains(affected, id) }) {
			mutation.Floor, abandoned.Unresolved = min(mutation.Floor, other.Sequence), append(abandoned.Unresolved, other.Sequence)
		}
	}
	if mount.lastAbandoned > mutation.Floor {
		mutation.Abandoned = abandoned
	}
}

// sendMutation numbers and sends record.mutation, and checks its outcome.
func (mount *mount) sendMutation(record *mutationRecord) *pb.Reply {
	sim, mutation := mount.sim, record.mutation
	affected := fragment.ListAffected(mutation)
	mount.numberMutation(mutation)
	mount.unresolved = append(mount.unresolved, mutation)
	record.startTick, sim.model.mutations[mutationID{mount.id, mutation.Sequence}] = sim.takeTick(), record
	for _, shard := range mount.shards {
		if record.treeSource != 0 {
			break
		}
		if kept := shard.cache.BeginMutation(mutation, mount.Now()); shard == mount.getShard(affected[0]) {
			mutation.Kept = kept
		} else {
			mutation.KeptElsewhere = append(mutation.KeptElsewhere, kept...)
		}
	}
	reply := mount.callShard(&pb.Message{Fragment: affected[0], Body: &pb.Message_Mutation{Mutation: mutation}})
	for _, kept := range mutation.KeptElsewhere {
		mount.getShard(kept.Fragment).cache.DropKeptLease(mutation, kept)
	}
	mount.unresolved = slices.DeleteFunc(mount.unresolved, func(other *pb.Mutation) bool { return other == mutation })
	if reply.Code == pb.Code_CODE_UNREACHABLE {
		mount.lastAbandoned = max(mount.lastAbandoned, mutation.Sequence)
	}
	sim.model.checkOutcome(record, reply)
	for _, id := range affected {
		sim.checkCaches(id)
	}
	return reply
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
		mount.applyMutation(&pb.Mutation{Kind: &pb.Mutation_Remove{Remove: &pb.Remove{Directory: name.id, Entry: entry}}}, listReplaced(entry)...)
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
	return mount.applyMutation(&pb.Mutation{Kind: &pb.Mutation_Rename{Rename: rename}}, listReplaced(target)...)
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
