package protosim

import (
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// tokenLength is the length of every write. Each write has a unique token.
const tokenLength = 8

// model is a sequential file system that remembers all its states. It shares no code with package state.
type model struct {
	sim       *simulation
	fragments map[uint64]*modelFragment
	// ids has the keys of fragments in the order of creation.
	ids       []uint64
	mutations map[mutationID]*mutationRecord
	// lastApplied has the latest mutation of each mount and subject that took effect.
	lastApplied map[mountSubject]*mutationRecord
	// lostSiteCount counts the lost sites whose fragments the model no longer has.
	lostSiteCount int
	// inspected has what the senders of batched changes have seen.
	inspected map[inspectedVersion]*pb.Inode
	treeModel
}

type modelFragment struct {
	history      []*snapshot
	observations []observation
	// locks has the type of each mount's lock on the whole file.
	locks map[uint64]pb.LockType
	// guardingMount has the exclusive lock on guardedOffset, or is 0.
	guardingMount uint64
}

// snapshot is the state of a fragment from tick until the next snapshot. It is immutable afterwards.
type snapshot struct {
	tick    uint64
	mode    uint32
	links   []subject
	entries map[string]uint64
	size    uint64
	records []record
}

type record struct{ offset, token uint64 }

// subject is a name in a directory, or one of the following parts of a fragment.
type subject struct {
	id   uint64
	name string
}

const (
	subjectMode    = "/mode"
	subjectContent = "/content"
	subjectLock    = "/lock"
)

func (key subject) String() string { return fmt.Sprintf("%s %q", fragment.Format(key.id), key.name) }

type mountSubject struct {
	mount uint64
	subject
}

type mutationID struct{ mount, sequence uint64 }

// write appends token at the end of a file, or at minOffset if that is higher.
type write struct {
	truncates        bool
	token, minOffset uint64
}

// mutationRecord is a mutation that a mount has sent.
type mutationRecord struct {
	mutation *pb.Mutation
	// writes is what a CommitWrite means to its application.
	writes []write
	// bufferedTick, if not 0, is when the mount acknowledged the first write or the create from its buffer.
	bufferedTick uint64
	// appliedTick and endTick are 0 until the mutation takes effect, and until its call returns.
	startTick, appliedTick, endTick uint64
	created                         uint64
	hasFailed                       bool
	// treeSource is set in the mutations of a seal or an unseal, which keep no lease. It is the tree that they reproduce.
	treeSource uint64
	// snapshotTick is that of treeCluster.
	snapshotTick uint64
}

func newModel(sim *simulation) *model {
	created := &model{sim: sim, fragments: map[uint64]*modelFragment{}, mutations: map[mutationID]*mutationRecord{}, lastApplied: map[mountSubject]*mutationRecord{}}
	created.treeModel, created.inspected = newTreeModel(), map[inspectedVersion]*pb.Inode{}
	created.addFragment(fragment.RootID, syscall.S_IFDIR|syscall.S_ISVTX|0o777)
	return created
}

func (model *model) addFragment(id uint64, mode uint32) {
	if model.fragments[id] != nil {
		model.sim.reportViolation("ID %s was assigned twice", fragment.Format(id))
	}
	first := &snapshot{tick: model.sim.lastTick, mode: mode, entries: map[string]uint64{}}
	model.fragments[id], model.ids = &modelFragment{history: []*snapshot{first}, locks: map[uint64]pb.LockType{}}, append(model.ids, id)
}

func (model *model) getCurrent(id uint64) *snapshot {
	history := model.fragments[id].history
	return history[len(history)-1]
}

func (model *model) isLinked(id uint64) bool {
	return id == fragment.RootID || model.fragments[id] != nil && len(model.getCurrent(id).links) > 0
}

// editFragment returns the snapshot of id that begins at the current tick.
func (model *model) editFragment(id uint64) *snapshot {
	current := model.getCurrent(id)
	if current.tick != model.sim.lastTick {
		current = &snapshot{model.sim.lastTick, current.mode, slices.Clone(current.links), maps.Clone(current.entries), current.size, slices.Clip(current.records)}
		model.fragments[id].history = append(model.fragments[id].history, current)
	}
	return current
}

// listSubjects returns what mutation changes. Mutations without a common subject commute.
func listSubjects(mutation *pb.Mutation) []subject {
	var subjects []subject
	for _, id := range fragment.ListAffected(mutation) {
		for _, name := range fragment.ListChangedNames(mutation, id) {
			subjects = append(subjects, subject{id, name})
		}
	}
	switch update := mutation.GetUpdate(); {
	case update.GetSetLock() != nil || update.GetCommitLocks() != nil:
		return []subject{{update.Fragment, subjectLock}}
	case update.GetSetAttributes() != nil && update.GetSetAttributes().Mode != nil, getAccessACL(update) != "":
		return []subject{{update.Fragment, subjectMode}}
	case update.GetSetAttributes() != nil || update.GetAcquireWrite().GetTruncate() || update.GetCommitWrite().GetChange() != nil || update.GetWriteThrough() != nil:
		return []subject{{update.Fragment, subjectContent}}
	}
	return subjects
}

// applyExecute is called at the instant at which command takes effect.
func (model *model) applyExecute(command *pb.Execute, created uint64) {
	sim := model.sim
	if command.Origin == nil {
		model.applyFences(command.Operations)
		model.applyDetachments(command.Operations)
		return
	}
	applied := model.mutations[mutationID{command.Origin.Mount, command.Origin.Sequence}]
	switch {
	case applied.appliedTick != 0:
		sim.reportViolation("mutation applied twice: %v", applied.mutation)
	case applied.hasFailed:
		sim.reportViolation("mutation applied after it was reported to have no effect: %v", applied.mutation)
	}
	applied.appliedTick, applied.created = sim.takeTick(), created
	for _, changed := range listSubjects(applied.mutation) {
		key := mountSubject{command.Origin.Mount, changed}
		if later := model.lastApplied[key]; later != nil && applied.endTick != 0 && applied.endTick < later.startTick {
			sim.reportViolation("refused mutation %v applied after its mount's next one %v", applied.mutation, later.mutation)
		}
		model.lastApplied[key] = applied
		model.checkBuffering(applied, changed)
	}
	if command.Decision != nil {
		sim.counts["transaction"]++
	}
	model.checkMutable(applied.mutation)
	model.applyMutation(applied)
	model.retireFiles(applied.mutation)
	for _, id := range fragment.ListAffected(applied.mutation) {
		sim.checkCaches(id)
		sim.checkPins(id)
	}
}

func (model *model) applyFences(operations []*pb.Operation) {
	for _, operation := range operations {
		if operation.GetRevokeLockDelegation() != nil {
			model.applyRevocation(operation.Fragment)
		}
		if fence := operation.GetFenceMount(); fence != nil {
			if model.sim.counts["fence"]++; model.sim.forbidsErrors && !model.isHidden[operation.Fragment] {
				model.sim.reportViolation("live mount %d was fenced on %s", fence.Mount, fragment.Format(operation.Fragment))
			}
			delete(model.fragments[operation.Fragment].locks, fence.Mount)
			model.applyGuardFence(operation.Fragment, fence.Mount)
		}
	}
}

func (model *model) applyMutation(applied *mutationRecord) {
	switch kind := applied.mutation.Kind.(type) {
	case *pb.Mutation_Create:
		model.addFragment(applied.created, kind.Create.Mode)
		if !kind.Create.IsUnnamed {
			model.replaceEntry(subject{kind.Create.Directory, string(kind.Create.Name)}, 0, applied.created)
		}
		model.applyWrites(applied.created, applied.writes)
		if template := kind.Create.Template; template != nil {
			model.hideLastFragment()
			model.applyRestore(applied.created, template.Size, kind.Create.InlineContent, nil)
		}
	case *pb.Mutation_Publish:
		model.applyPublish(kind.Publish, applied.treeSource, applied.snapshotTick)
	case *pb.Mutation_Link:
		if !model.isLinked(kind.Link.Entry.Child) {
			model.sim.reportViolation("hard link to the unlinked %s", fragment.Format(kind.Link.Entry.Child))
		}
		model.replaceEntry(subject{kind.Link.Directory, string(kind.Link.Entry.Name)}, 0, kind.Link.Entry.Child)
	case *pb.Mutation_Remove:
		model.replaceEntry(subject{kind.Remove.Directory, string(kind.Remove.Entry.Name)}, kind.Remove.Entry.Child, 0)
	case *pb.Mutation_Rename:
		rename, replacement := kind.Rename, uint64(0)
		if rename.Exchange {
			replacement = rename.Target.Child
		}
		target, replaced := subject{rename.TargetDirectory, string(rename.Target.Name)}, rename.Target.Child
		if current := model.getCurrent(target.id).entries[target.name]; rename.ReplacesAnyFile && !fragment.IsDirectory(current) && current != rename.Source.Child {
			replaced = current
		}
		model.replaceEntry(subject{rename.SourceDirectory, string(rename.Source.Name)}, rename.Source.Child, replacement)
		model.replaceEntry(target, replaced, rename.Source.Child)
		if replaced != rename.Target.Child && replaced != 0 {
			model.sim.checkCaches(replaced)
		}
	case *pb.Mutation_Update:
		model.applyUpdate(applied, kind.Update)
	}
	for _, id := range fragment.ListAffected(applied.mutation) {
		model.checkTree(id)
	}
}

func (model *model) replaceEntry(name subject, expected, child uint64) {
	directory := model.editFragment(name.id)
	if directory.entries[name.name] != expected {
		model.sim.reportViolation("a mutation replaced %v, which named %s and not %s", name, fragment.Format(directory.entries[name.name]), fragment.Format(expected))
	}
	if delete(directory.entries, name.name); expected != 0 {
		previous := model.editFragment(expected)
		previous.links = slices.DeleteFunc(previous.links, func(link subject) bool { return link == name })
	}
	if child != 0 {
		directory.entries[name.name] = child
		linked := model.editFragment(child)
		linked.links = append(linked.links, name)
	}
}

// checkTree checks that id is empty, reachable from the root or in a detached tree.
func (model *model) checkTree(id uint64) {
	if !model.isLinked(id) && len(model.getCurrent(id).entries) == 0 {
		return
	}
	for ancestor, depth := id, 0; ancestor != fragment.RootID && !model.isDetached[ancestor]; depth++ {
		if !model.isLinked(ancestor) || depth > len(model.ids) {
			model.sim.reportViolation("%s is unreachable: %s is unlinked or in a cycle", fragment.Format(id), fragment.Format(ancestor))
		}
		ancestor = model.getCurrent(ancestor).links[0].id
	}
}

func (model *model) applyUpdate(applied *mutationRecord, update *pb.Operation) {
	id := update.Fragment
	switch attributes := update.GetSetAttributes(); {
	case attributes != nil && attributes.Mode != nil:
		edited := model.editFragment(id)
		edited.mode = edited.mode&syscall.S_IFMT | attributes.GetMode()
	case getAccessACL(update) != "":
		edited := model.editFragment(id)
		edited.mode = edited.mode&^0o777 | getAccessACL(update).GetMode()
	case attributes != nil && attributes.Size != nil || update.GetAcquireWrite().GetTruncate():
		edited := model.editFragment(id)
		edited.size, edited.records = 0, nil
	case update.GetSetLock().GetStart() == guardedOffset:
		model.applyGuardLock(id, applied.mutation.Mount, update.GetSetLock().Type)
	case update.GetSetLock() != nil:
		model.applyLock(id, applied.mutation.Mount, update.GetSetLock().Type)
	case update.GetCommitLocks() != nil:
		model.applyLockCommit(id, applied.mutation.Mount)
	case applied.treeSource != 0 && update.GetCommitWrite().GetChange() != nil:
		model.applyRestore(id, update.GetCommitWrite().Change.Size, nil, update.GetCommitWrite().Change.Slices)
	default:
		model.applyWrites(id, applied.writes)
	}
}

func (model *model) applyWrites(file uint64, writes []write) {
	for _, next := range writes {
		edited := model.editFragment(file)
		if next.truncates {
			edited.size, edited.records = 0, nil
		}
		offset := max(edited.size, next.minOffset)
		edited.size, edited.records = offset+tokenLength, append(edited.records, record{offset, next.token})
	}
}

func (model *model) applyLock(file, mount uint64, lockType pb.LockType) {
	locks := model.fragments[file].locks
	if delete(locks, mount); lockType == pb.LockType_LOCK_TYPE_UNLOCK {
		return
	}
	for _, held := range locks {
		if held == pb.LockType_LOCK_TYPE_EXCLUSIVE || lockType == pb.LockType_LOCK_TYPE_EXCLUSIVE {
			model.sim.reportViolation("mount %d got a lock on %s that conflicts with %v", mount, fragment.Format(file), locks)
		}
	}
	if holders := model.listUnstoredLocks(file); len(holders) > 0 && lockType == pb.LockType_LOCK_TYPE_EXCLUSIVE {
		model.sim.reportViolation("mount %d got a lock on %s that conflicts with the delegated one of mount %d", mount, fragment.Format(file), holders[0].id)
	}
	locks[mount] = lockType
}
