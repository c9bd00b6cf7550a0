package protosim

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// treeModel is the part of the model that sealing adds.
type treeModel struct {
	// sealed has each published sealed tree, and sealedRoots its keys in order.
	sealed      map[uint64]*sealedModel
	sealedRoots []uint64
	// isDetached has the drafts, and the directories that kept their entries when they lost their link.
	isDetached map[uint64]bool
	// isHidden has the drafts and what is below them. No workload knows these, so they are not in model.ids.
	isHidden map[uint64]bool
	// retiredBy has the sealed root that has replaced a fragment.
	retiredBy map[uint64]uint64
	// unlinkedFences has the write lease that a file had when the removal of its last outside name retired it. That lease
	// may still commit, like one on any unlinked file.
	unlinkedFences map[uint64]uint64
}

type sealedModel struct {
	description string
	extents     []*pb.Extent
	isScheduled bool
}

func newTreeModel() treeModel {
	return treeModel{
		sealed: map[uint64]*sealedModel{}, isDetached: map[uint64]bool{}, isHidden: map[uint64]bool{}, retiredBy: map[uint64]uint64{},
		unlinkedFences: map[uint64]uint64{},
	}
}

// hideLastFragment takes the fragment that was just added from the workloads.
func (model *model) hideLastFragment() {
	last := len(model.ids) - 1
	model.isHidden[model.ids[last]], model.ids = true, model.ids[:last]
}

func (model *model) addDraft(command *pb.CreateDraft, id uint64) {
	model.addFragment(id, syscall.S_IFDIR|command.Template.Mode)
	model.hideLastFragment()
	model.isDetached[id] = true
}

// isReachable reports whether a path from the root leads to id.
func (model *model) isReachable(id uint64) bool {
	return id == fragment.RootID || model.isLinked(id) && slices.ContainsFunc(model.getCurrent(id).links, func(link subject) bool { return model.isReachable(link.id) })
}

// listSubtree returns id and the fragments below it, with a file once per link.
func (model *model) listSubtree(id uint64) []uint64 {
	ids, entries := []uint64{id}, model.getCurrent(id).entries
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		ids = append(ids, model.listSubtree(entries[name])...)
	}
	return ids
}

func describeNode(mode uint32, size uint64, records []record, children []string) string {
	return fmt.Sprintf("{%o %d %x %s}", mode, size, records, strings.Join(children, " "))
}

// describeTree returns the names, modes and content at and below id.
func (model *model) describeTree(id uint64) string {
	return model.describeTreeAt(id, model.sim.lastTick, ".", nil)
}

// describeTreeAt takes the path of id. With mark, it leaves out what a scheduled snapshot with that may.
func (model *model) describeTreeAt(id, tick uint64, treePath string, mark *pb.ScheduledSnapshot) string {
	if tree := model.sealed[id]; tree != nil {
		return tree.description
	}
	history := model.fragments[id].history
	nextIndex, _ := slices.BinarySearchFunc(history, tick+1, func(state *snapshot, tick uint64) int { return cmp.Compare(state.tick, tick) })
	state := history[max(nextIndex-1, 0)]
	var children []string
	for _, name := range slices.Sorted(maps.Keys(state.entries)) {
		child, childPath := state.entries[name], path.Join(treePath, name)
		isOmitted := slices.ContainsFunc(mark.GetOmissions(), func(omission *pb.Omission) bool { return string(omission.Path) == childPath })
		if !isOmitted && (mark == nil || model.sealed[child] == nil || !model.sealed[child].isScheduled) {
			children = append(children, name+model.describeTreeAt(child, tick, childPath, mark))
		}
	}
	return describeNode(state.mode, state.size, state.records, children)
}

// hasHadDescription reports whether source had description at any instant from firstTick on.
func (model *model) hasHadDescription(source uint64, description string, firstTick uint64, mark *pb.ScheduledSnapshot) bool {
	ticks := map[uint64]bool{firstTick: true}
	for _, changed := range model.fragments {
		for _, state := range changed.history {
			ticks[max(state.tick, firstTick)] = true
		}
	}
	return slices.ContainsFunc(slices.Sorted(maps.Keys(ticks)), func(tick uint64) bool { return model.describeTreeAt(source, tick, ".", mark) == description })
}

func (model *model) describeManifest(tree *sealedtree.Tree, id uint64) string {
	node, err := tree.GetNode(id)
	model.sim.requireSuccess(err)
	var children []string
	for _, entry := range node.Entries {
		children = append(children, string(entry.Name)+model.describeManifest(tree, entry.Child))
	}
	return describeNode(node.Inode.Mode, node.Inode.Size, model.listRecords(node.Inode, node.Content), children)
}

func (sim *simulation) requireSuccess(err error) {
	if err != nil {
		sim.reportViolation("%v", err)
	}
}

// applyPublish checks that the new tree is its source at this instant or, if snapshotTick is not 0, at one instant since.
func (model *model) applyPublish(publish *pb.Publish, source, snapshotTick uint64) {
	draft, replaced := publish.Draft, publish.Replaced
	if publish.IncompleteSites != 0 { // It cancels the copies of replaced.
		source = replaced
	}
	if publish.Seal != nil {
		unguarded := publish.Seal.CloneVT()
		unguarded.Guard = nil
		tree, err := sealedtree.Load(&pb.Inode{Id: draft, Seal: unguarded}, nil)
		model.sim.requireSuccess(err)
		extents, err := tree.ListExtents()
		model.sim.requireSuccess(err)
		model.sealed[draft], model.sealedRoots = &sealedModel{model.describeManifest(tree, draft), extents, publish.Seal.Scheduled != nil}, append(model.sealedRoots, draft)
	}
	if draft != 0 {
		switch actual, expected := model.describeTree(draft), model.describeTree(source); {
		case actual == expected:
		case snapshotTick != 0 && model.hasHadDescription(source, actual, snapshotTick, publish.Seal.GetScheduled()):
			model.sim.counts["snapshot of a source that has changed since"]++
		default:
			model.sim.reportViolation("the published tree %s differs from its source %s", actual, expected)
		}
		for _, id := range model.listSubtree(draft) {
			if model.isHidden[id] {
				model.ids = append(model.ids, id)
			}
			delete(model.isHidden, id)
		}
		delete(model.isDetached, draft)
	}
	if publish.Seal != nil && replaced != 0 && publish.IncompleteSites == 0 {
		for _, id := range model.listSubtree(replaced) {
			if tree := model.sealed[id]; tree != nil && model.sim.getSeal(id).GetCopySites() != 0 {
				model.sim.reportViolation("%s has absorbed %s, which has copies", fragment.Format(draft), fragment.Format(id))
			}
			if fragment.IsDirectory(id) {
				model.retiredBy[id] = draft
			}
		}
	}
	model.replaceEntry(subject{publish.Directory, string(publish.Name)}, replaced, draft)
	model.isDetached[replaced] = true
	model.sim.counts[fmt.Sprintf("publish (sealed %t, replacing %t)", publish.Seal != nil, replaced != 0)]++
	model.sim.checkSealedExtents()
}

// retireFiles retires each file that has links, but only in replaced directories, after mutation.
func (model *model) retireFiles(mutation *pb.Mutation) {
	if len(model.retiredBy) == 0 {
		return
	}
	for _, id := range model.ids {
		links := model.getCurrent(id).links
		if model.retiredBy[id] == 0 && len(links) > 0 && !slices.ContainsFunc(links, func(link subject) bool { return model.retiredBy[link.id] == 0 }) {
			model.retiredBy[id] = model.retiredBy[links[0].id]
			if owners := model.sim.listOwners(fragment.GetShard(id), []uint64{id})[id]; mutation.GetPublish() == nil && len(owners) > 0 {
				model.unlinkedFences[id] = owners[0].inode.Writer.GetFence()
			}
		}
	}
}

// applyRestore adds the content that a mutation of an unseal gives the file id.
func (model *model) applyRestore(id, size uint64, content []byte, fileSlices []*pb.Slice) {
	edited := model.editFragment(id)
	edited.size, edited.records = size, append(edited.records, model.listRecords(&pb.Inode{Slices: fileSlices}, content)...)
}

// applyDetachments applies a shard's own operations on the children of a detached directory, which keeps its entries.
func (model *model) applyDetachments(operations []*pb.Operation) {
	for _, operation := range operations {
		removed := operation.GetChangeLink().GetRemoved()
		if removed == nil {
			continue
		}
		if model.isLinked(removed.Directory) {
			model.sim.reportViolation("%s was detached from the linked %s", fragment.Format(operation.Fragment), fragment.Format(removed.Directory))
		}
		model.sim.takeTick()
		child := model.editFragment(operation.Fragment)
		child.links = slices.DeleteFunc(child.links, func(link subject) bool { return link == subject{removed.Directory, string(removed.Name)} })
		model.isDetached[operation.Fragment] = true
		model.sim.checkCaches(operation.Fragment)
		model.sim.checkPins(operation.Fragment)
	}
}

// checkMutable checks a mutation that is being applied. A write to a replaced tree would be lost.
func (model *model) checkMutable(mutation *pb.Mutation) {
	subjects := listSubjects(mutation)
	if len(subjects) == 0 || subjects[0].name == subjectLock {
		return
	}
	if commit := mutation.GetUpdate().GetCommitWrite(); commit != nil && commit.Fence == model.unlinkedFences[mutation.GetUpdate().Fragment] {
		return
	}
	for _, id := range fragment.ListAffected(mutation) {
		if root := model.retiredBy[id]; root != 0 && model.isLinked(root) || fragment.IsSealed(id) && slices.ContainsFunc(subjects, func(key subject) bool { return key.id == id }) {
			model.sim.reportViolation("mutation %v changed %s, which is sealed or has been replaced", mutation, fragment.Format(id))
		}
	}
}

func (model *model) isReadOnly(id uint64) bool {
	return fragment.IsSealed(id) || model.retiredBy[id] != 0
}

// getSeal returns the stored seal of root, or nil if it is deleted or its publication is not yet resolved.
func (sim *simulation) getSeal(root uint64) *pb.Seal {
	return sim.getSite(fragment.GetHome(root)).getGroup(root).view.GetInode(root).GetSeal()
}

// checkSealedExtents checks that each sealed tree, and each file that shares its extents, has all replicas.
func (sim *simulation) checkSealedExtents() {
	for _, root := range sim.model.sealedRoots {
		if sim.findOwner(root) == 0 {
			continue
		}
		for _, extent := range sim.model.sealed[root].extents {
			for _, site := range append(fragment.ListSites(sim.getSeal(root).GetCompleteSites()), extent.Site) {
				if sim.extents.getReplica(site, extent) == nil && !slices.Contains(sim.lostSites, sim.getSite(site)) {
					sim.reportViolation("site %d lacks the extent %v of the sealed tree %s", site, extent, fragment.Format(root))
				}
			}
		}
	}
	if len(sim.model.sealedRoots) > 0 || sim.counts["shared extent"] > 0 {
		for shard := range sim.shardCount {
			sim.checkOwners(shard, slices.DeleteFunc(slices.Clone(sim.model.ids), func(id uint64) bool { return fragment.GetShard(id) != shard || fragment.IsDirectory(id) }))
		}
	}
}

// listCopies returns the sealed roots that have a name and a copy at site.
func (sim *simulation) listCopies(site uint32) []uint64 {
	return slices.DeleteFunc(slices.Clone(sim.model.sealedRoots), func(root uint64) bool {
		return !sim.model.isReachable(root) || sim.getSeal(root).GetCopySites()&(1<<site) == 0
	})
}

// isShared reports whether a sealed tree with a name, or a file that an unseal has created, may need the replica of key.
func (sim *simulation) isShared(key replicaKey) bool {
	replica := sim.extents.replicas[key]
	for _, reference := range sim.getSite(key.site).getGroup(replica.claim.File).view.ListExtentReferences(replica.claim.Extent) {
		owners := sim.listOwners(fragment.GetShard(reference.Holder), []uint64{reference.Holder})[reference.Holder]
		if len(owners) > 0 && (owners[0].inode.Seal != nil || slices.ContainsFunc(owners[0].inode.Slices, func(slice *pb.Slice) bool {
			return slice.Extent.Site == key.site && fragment.GetExtentID(slice.Extent) == key.id
		})) {
			return true
		}
	}
	return false
}
