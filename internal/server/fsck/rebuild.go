package fsck

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// One step rebuilds at most maxRepairsPerStep directories, and takes no further one after maxRebuiltEntryCount
// entries. A larger directory gets the rest of its entries in the next round.
const maxRebuiltEntryCount = 1 << 14

// rebuildPlan has the lost directories that have something below them, by ID. An inode is nil until it is planned.
type rebuildPlan map[uint64]*pb.RebuiltDirectory

// addEntry reports whether directory is new to the plan.
func (plan rebuildPlan) addEntry(directory uint64, entry *pb.Entry) (isNew bool) {
	if isNew = plan[directory] == nil; isNew {
		plan[directory] = new(pb.RebuiltDirectory)
	}
	if entries := &plan[directory].Entries; len(*entries) < maxRebuiltEntryCount {
		*entries = append(*entries, entry)
	}
	return isNew
}

// rebuildDirectories gives an owner, with the same ID, to a lost root, to each lost sealed tree that has a copy, and to
// each lost ancestor of those and of a surviving fragment. Each starts with its entries, so that a path which pins have answered for never stops working.
func (repair *namespaceRepair) rebuildDirectories(ctx context.Context, damage *damageList) (hasRebuilt bool, err error) {
	plan, err := repair.planRebuild(ctx, damage)
	if err != nil || len(plan) == 0 {
		return false, err
	}
	if err := repair.reportLostSubdirectories(ctx, plan); err != nil {
		return true, err
	}
	// The root is first, because lost+found is in it.
	if root := plan[fragment.RootID]; root != nil {
		delete(plan, fragment.RootID)
		if err := repair.applyRebuild(ctx, rebuildPlan{fragment.RootID: root}); err != nil {
			return true, err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(plan)) {
		if inode := plan[id].Inode; len(inode.Links) == 0 {
			link, err := repair.makeRelocatedLink(ctx, id, "")
			if err != nil {
				return true, err
			}
			inode.Links = []*pb.ParentLink{link}
		}
	}
	return true, repair.applyRebuild(ctx, plan)
}

// reportLostSubdirectories lists the lost directories in those of plan whose names a path pin has kept. No entry has
// survived that would name them, and nothing below them that would have them rebuilt.
func (repair *namespaceRepair) reportLostSubdirectories(ctx context.Context, plan rebuildPlan) error {
	current, err := repair.readFragments(ctx, repair.pinnedDirectories)
	if err != nil {
		return err
	}
	links := map[uint64]*pb.ParentLink{}
	for id, directory := range plan {
		links[id] = getFirstLink(directory.Inode.Links)
	}
	var lost []lookupKey
	for key, sites := range current.fragments {
		link := sites.getLink()
		parent := plan[link.GetDirectory()]
		if parent == nil || plan[key.fragment] != nil || !current.isLost(key) {
			continue
		}
		// A revoked pin may have a name that a survivor has taken since.
		if !slices.ContainsFunc(parent.Entries, func(entry *pb.Entry) bool { return bytes.Equal(entry.Name, link.Name) }) {
			lost = append(lost, lookupKey{link.Directory, string(link.Name)})
		}
	}
	return repair.reportPaths(ctx, labelLost, lost, links)
}

// planRebuild climbs one level per round of reads. A directory takes its permissions and its link from a path
// pin. An entry that names it supplies the link if that pin is missing or revoked.
func (repair *namespaceRepair) planRebuild(ctx context.Context, damage *damageList) (rebuildPlan, error) {
	plan, entryLinks := rebuildPlan{fragment.RootID: new(pb.RebuiltDirectory)}, map[uint64]*pb.ParentLink{}
	for _, root := range repair.sealedCopies {
		plan[root] = new(pb.RebuiltDirectory)
	}
	for _, name := range damage.names {
		if name.isDirectoryLost {
			plan.addEntry(name.directory, name.getEntry())
		} else if !name.hasLink {
			entryLinks[name.child] = &pb.ParentLink{Directory: name.directory, Name: []byte(name.name)}
		}
	}
	for level := slices.Sorted(maps.Keys(plan)); len(level) > 0; {
		current, err := repair.readFragments(ctx, level)
		if err != nil {
			return nil, err
		}
		var parents []uint64
		for _, id := range level {
			pin, isRevoked := current.getSites(id).getPin()
			if !current.isLost(lookupKey{fragment: id}) || fragment.IsSealed(id) && pin == nil {
				continue
			}
			inode := repair.buildInode(id, pin)
			if plan[id].Inode = inode; isRevoked && entryLinks[id] != nil {
				inode.Links = []*pb.ParentLink{entryLinks[id]}
			}
			for _, link := range inode.Links {
				if plan.addEntry(link.Directory, &pb.Entry{Name: link.Name, Child: id, FileType: syscall.S_IFDIR}) {
					parents = append(parents, link.Directory)
				}
			}
		}
		level = parents
	}
	maps.DeleteFunc(plan, func(_ uint64, directory *pb.RebuiltDirectory) bool { return directory.Inode == nil })
	return plan, nil
}

// buildInode returns a directory with the attributes of pin. Without one, only the owner of the repair may enter it.
func (repair *namespaceRepair) buildInode(id uint64, pin *pb.Inode) *pb.Inode {
	inode := &pb.Inode{Id: id, Mode: syscall.S_IFDIR | 0o700, Uid: repair.owner.Uid, Gid: repair.owner.Gid}
	switch {
	case pin.GetSeal() != nil:
		pin.Freeze, pin.Seal.SalvagedSites = nil, 0 // Both describe rows of the lost owner.
		return pin
	case pin != nil:
		inode.Mode, inode.Uid, inode.Gid, inode.Links, inode.Xattrs = pin.Mode, pin.Uid, pin.Gid, pin.Links, pin.Xattrs
		inode.Quota = pin.Quota
	case id == fragment.RootID:
		inode.Mode = syscall.S_IFDIR | 0o755
	}
	markAsRebuilt(inode)
	return inode
}

// markAsRebuilt adds fragment.RebuiltXattr to directory, unless its extended attributes lack the space.
func markAsRebuilt(directory *pb.Inode) {
	byteCount := len(fragment.RebuiltXattr)
	for _, xattr := range directory.Xattrs {
		byteCount += len(xattr.Name) + len(xattr.Value)
	}
	mark := &pb.Xattr{Name: []byte(fragment.RebuiltXattr)}
	index, isMarked := slices.BinarySearchFunc(directory.Xattrs, mark, func(a, b *pb.Xattr) int { return bytes.Compare(a.Name, b.Name) })
	if !isMarked && byteCount <= fragment.MaxXattrBytes {
		directory.Xattrs = slices.Insert(slices.Clone(directory.Xattrs), index, mark)
	}
}

// chooseOwner returns the same site in each run, so that concurrent repairs cannot make two owners. It is the home
// if that remains, because a home must know of each of its fragments.
func (repair *namespaceRepair) chooseOwner(id uint64) uint32 {
	config := repair.client.GetConfig()
	if home := fragment.GetHome(id); config.GetSite(home) != nil {
		return home
	}
	return config.GetSiteNumbers()[0]
}

func (repair *namespaceRepair) applyRebuild(ctx context.Context, plan rebuildPlan) error {
	links := map[uint64]*pb.ParentLink{}
	var sealed, ordinary []uint64
	for _, id := range slices.Sorted(maps.Keys(plan)) {
		if links[id] = getFirstLink(plan[id].Inode.Links); fragment.IsSealed(id) {
			sealed = append(sealed, id)
		} else {
			ordinary = append(ordinary, id)
		}
	}
	if err := errors.Join(repair.reportPaths(ctx, labelRestored, makeSelfNames(sealed), links), repair.reportPaths(ctx, labelRebuilt, makeSelfNames(ordinary), links)); err != nil {
		return err
	}
	if err := repair.installDirectories(ctx, plan); err != nil {
		return err
	}
	return repair.RunAll(len(sealed), func(index int) error {
		return repair.salvageTree(ctx, repair.chooseOwner(sealed[index]), sealed[index])
	})
}

func (repair *namespaceRepair) installDirectories(ctx context.Context, plan rebuildPlan) (err error) {
	for pending := slices.Sorted(maps.Keys(plan)); len(pending) > 0 && err == nil; {
		steps, entryCounts := map[siteShard]*pb.Recover{}, map[siteShard]int{}
		pending = slices.DeleteFunc(pending, func(id uint64) bool {
			target := siteShard{repair.chooseOwner(id), fragment.GetShard(id)}
			if steps[target] == nil {
				steps[target] = &pb.Recover{Step: &pb.Recover_Rebuild{Rebuild: new(pb.RebuildDirectories)}}
			}
			batch := steps[target].GetRebuild()
			if len(batch.Directories) == maxRepairsPerStep || entryCounts[target] >= maxRebuiltEntryCount {
				return false
			}
			batch.Directories, entryCounts[target] = append(batch.Directories, plan[id]), entryCounts[target]+len(plan[id].Entries)
			return true
		})
		err = repair.runSteps(ctx, steps)
	}
	return err
}
