package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// Without concurrent changes, a repair rebuilds directories, repairs names, breaks cycles, and then finds nothing.
	maxRepairRoundCount = 12
	// roundPause lets the transactions of a round complete, because an audit skips the fragments that have an intent.
	roundPause        = time.Second
	maxRepairsPerStep = 256
	lostAndFoundName  = "lost+found"
)

// damagedName is an entry without a link, or a link without an entry.
type damagedName struct {
	edge
	hasLink bool
	// fileType is that of the entry or of the child.
	fileType uint32
	// current is the entry that the directory has under the name, or nil.
	current *pb.Entry
	// directorySite owns the directory. It is 0 if that is lost, unlinked or deleted, and so can get no entry.
	directorySite                uint32
	isDirectoryLost, isChildLost bool
}

// damageList has what an audit has confirmed. Its methods do nothing on a nil list.
type damageList struct {
	mutex           sync.Mutex
	names           []damagedName
	cycleMembers    []uint64
	incompleteFiles []uint64
	// scheduledSnapshots has the intact ones that precede the removal of a site.
	scheduledSnapshots []*pb.FsckRecord
	// retired has the owners' records of the fragments that sealed trees have replaced.
	retired []siteRecord
	// dependentShards own a fragment that was in transfer during Recovery.DetachSites.
	dependentShards map[siteShard]bool
	unverified      *unverifiedSet
}

// isIncomplete reports whether a file or a sealed tree needs extents that only removedSites, a bit set, had.
func isIncomplete(record *pb.FsckRecord, removedSites uint32) bool {
	return state.LacksExtents(record.Seal, removedSites) ||
		slices.ContainsFunc(record.Extents, func(extent *pb.Extent) bool { return removedSites&(1<<extent.Site) != 0 })
}

func (list *damageList) addIncompleteFile(record *pb.FsckRecord) {
	if list != nil && len(record.Links) > 0 {
		list.mutex.Lock()
		defer list.mutex.Unlock()
		list.incompleteFiles = append(list.incompleteFiles, record.Fragment)
	}
}

func (list *damageList) addIfDependent(owner siteRecord) {
	if owner.record.DependsOnRemovedSite {
		list.mutex.Lock()
		defer list.mutex.Unlock()
		list.dependentShards[siteShard{owner.site, fragment.GetShard(owner.record.Fragment)}] = true
	}
}

func (list *damageList) addSuspect(candidate suspect, found *finding, current *reading) {
	if list == nil {
		return
	}
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if name, isEdge := candidate.(edge); isEdge && found.kind == danglingEntry {
		// The entries of an unlinked tree go with it.
		if damaged := current.describeName(name); damaged.hasLink || damaged.directorySite != 0 {
			list.names = append(list.names, damaged)
		}
	} else if members, isCycle := candidate.(cycleSuspect); isCycle {
		list.cycleMembers = append(list.cycleMembers, members[0])
	}
}

func (current *reading) describeName(name edge) damagedName {
	keys := name.listKeys()
	damaged := damagedName{edge: name, hasLink: true, isDirectoryLost: current.isLost(keys[0]), isChildLost: current.isLost(keys[1])}
	if owners := current.fragments[keys[1]].listOwners(); len(owners) > 0 {
		damaged.fileType = owners[0].record.Mode & syscall.S_IFMT
	}
	for _, owner := range current.fragments[keys[0]].listOwners() {
		entry := owner.record.Entries[0]
		if entry.Child == name.child {
			damaged.hasLink, damaged.fileType = false, entry.FileType
		}
		if len(owner.record.Links) == 0 && name.directory != fragment.RootID {
			continue
		}
		if damaged.directorySite = owner.site; entry.Child != 0 {
			damaged.current = entry
		}
	}
	return damaged
}

func (name *damagedName) getEntry() *pb.Entry {
	return &pb.Entry{Name: []byte(name.name), Child: name.child, FileType: name.fileType}
}

// namespaceRepair is the state of Recovery.RepairNames.
type namespaceRepair struct {
	*Recovery
	// owner gets the directories whose permissions were lost, and lost+found.
	owner *pb.Credentials
	// lostAndFound and lostAndFoundSite are 0 until a round needs them.
	lostAndFound     uint64
	lostAndFoundSite uint32
}

// RepairNames must follow DetachSites. It makes the entries agree with the links of the surviving fragments:
// it rebuilds the lost directories above those, and frees each other name. It finishes when consecutive
// audits without damage have together verified every name.
func (recovery *Recovery) RepairNames(ctx context.Context, owner *pb.Credentials) error {
	var unverified *unverifiedSet
	var incompleteFiles []uint64
	for range maxRepairRoundCount {
		audit := recovery.newAudit()
		if _, err := audit.scanCluster(ctx); err != nil {
			return err
		}
		if err := audit.checkCompleteness(); err != nil {
			return err
		}
		hasDamage, err := (&namespaceRepair{Recovery: recovery, owner: owner}).runRound(ctx, audit.damage)
		if err != nil {
			return err
		}
		if hasDamage {
			unverified, incompleteFiles = nil, nil
		} else {
			audit.damage.unverified.intersectWith(unverified)
			unverified, incompleteFiles = audit.damage.unverified, append(incompleteFiles, audit.damage.incompleteFiles...)
		}
		if !hasDamage && unverified.isEmpty() {
			err := errors.Join(recovery.reportIncomplete(ctx, incompleteFiles), recovery.reportPreLossSnapshots(ctx, audit.damage.scheduledSnapshots))
			return errors.Join(err, recovery.runAtShards(func(target siteShard) error {
				_, err := recovery.runStep(ctx, target, &pb.Recover{Step: &pb.Recover_Finish{Finish: true}})
				return err
			}))
		}
		if err := recovery.Sleep(ctx, roundPause); err != nil {
			return err
		}
	}
	return fmt.Errorf("names are still damaged, moving or changing after %d rounds: repeat the repair", maxRepairRoundCount)
}

// reportIncomplete lists each hard link of files, unless an absent node may have their bytes.
func (recovery *Recovery) reportIncomplete(ctx context.Context, files []uint64) error {
	if len(files) == 0 {
		return nil
	}
	if err := recovery.absentNodes.checkEmpty(ctx); err != nil {
		return err
	}
	current, err := recovery.readFragments(ctx, files)
	if err != nil {
		return err
	}
	var names []lookupKey
	for _, id := range files {
		var links []*pb.ParentLink
		if owners := current.getSites(id).listOwners(); len(owners) > 0 {
			links = owners[0].record.Links
		}
		names = append(names, makeLinkNames(id, links)...)
	}
	return recovery.reportPaths(ctx, labelIncomplete, names, nil)
}

// runRound frees no name while a directory is to be rebuilt, because that name may be the directory's.
func (repair *namespaceRepair) runRound(ctx context.Context, damage *damageList) (hasDamage bool, err error) {
	if targets := slices.SortedFunc(maps.Keys(damage.dependentShards), compareTargets); len(targets) > 0 {
		return true, repair.RunAll(len(targets), func(index int) error { return repair.detachShard(ctx, targets[index]) })
	}
	slices.SortFunc(damage.names, func(a, b damagedName) int {
		return cmp.Or(cmp.Compare(a.directory, b.directory), cmp.Compare(a.name, b.name), cmp.Compare(a.child, b.child))
	})
	if hasRebuilt, err := repair.rebuildDirectories(ctx, damage); hasRebuilt || err != nil {
		return true, err
	}
	planned, err := repair.planCycleRepairs(ctx, damage.cycleMembers)
	if err != nil {
		return true, err
	}
	// A name with a dangling entry is freed in this round, and given to a child in the next.
	isFreed := map[lookupKey]bool{}
	for _, name := range damage.names {
		if !name.hasLink {
			isFreed[name.listKeys()[0]] = true
		}
	}
	for _, name := range damage.names {
		next := plannedRepair{site: name.directorySite, NameRepair: &pb.NameRepair{Directory: name.directory, Entry: name.getEntry(), Current: name.current}}
		switch {
		case !name.hasLink:
			next.isLoss = name.isChildLost
		case isFreed[name.listKeys()[0]]:
			continue
		case name.directorySite != 0 && name.current == nil:
			next.Link = &pb.ParentLink{Directory: name.directory, Name: next.Entry.Name}
		default:
			if err := repair.planRelocation(ctx, &next); err != nil {
				return true, err
			}
		}
		planned = append(planned, next)
	}
	if len(planned) == 0 {
		return repair.reinstateFragments(ctx, damage.retired)
	}
	return true, repair.applyRepairs(ctx, planned)
}

// plannedRepair goes to site, which owns the directory that gets the entry or, without a link, loses it.
type plannedRepair struct {
	*pb.NameRepair
	site   uint32
	isLoss bool
}

// planCycleRepairs moves each of members to lost+found. Only a reclaimed directory's old link can close a cycle.
func (repair *namespaceRepair) planCycleRepairs(ctx context.Context, members []uint64) (planned []plannedRepair, err error) {
	current, err := repair.readFragments(ctx, members)
	if err != nil {
		return nil, err
	}
	for _, member := range slices.Compact(slices.Sorted(slices.Values(members))) {
		if link := current.getSites(member).getLink(); link != nil {
			entry := &pb.Entry{Name: link.Name, Child: member, FileType: syscall.S_IFDIR}
			planned = append(planned, plannedRepair{NameRepair: &pb.NameRepair{Directory: link.Directory, Entry: entry, Current: entry}})
			if err := repair.planRelocation(ctx, &planned[len(planned)-1]); err != nil {
				return nil, err
			}
		}
	}
	return planned, nil
}

func (repair *namespaceRepair) planRelocation(ctx context.Context, next *plannedRepair) (err error) {
	next.Link, err = repair.makeRelocatedLink(ctx, next.Entry.Child, string(next.Entry.Name))
	next.site = repair.lostAndFoundSite
	return err
}

// makeRelocatedLink returns a link in lost+found whose name has the ID of child and its previous name, which may be empty.
func (repair *namespaceRepair) makeRelocatedLink(ctx context.Context, child uint64, previousName string) (*pb.ParentLink, error) {
	if err := repair.ensureLostAndFound(ctx); err != nil {
		return nil, err
	}
	name := strings.TrimSuffix(strings.Replace(fragment.Format(child), ":", "-", 1)+"-"+previousName, "-")
	return &pb.ParentLink{Directory: repair.lostAndFound, Name: []byte(name[:min(len(name), fragment.MaxNameLength)])}, nil
}

// ensureLostAndFound appends a number to the name while something else has it: anyone may create names in the root.
func (repair *namespaceRepair) ensureLostAndFound(ctx context.Context) error {
	for number, attemptCount := 0, 0; repair.lostAndFound == 0; {
		name := edge{directory: fragment.RootID, name: strings.TrimSuffix(fmt.Sprintf("%s.%d", lostAndFoundName, number), ".0")}
		root, err := repair.readOwner(ctx, name)
		if err != nil {
			return err
		}
		if root.record != nil && root.record.Entries[0].Child != 0 {
			existing, err := repair.readOwner(ctx, ownerSuspect(root.record.Entries[0].Child))
			if err != nil {
				return err
			}
			if record := existing.record; record.GetMode() == syscall.S_IFDIR|0o700 && record.Uid == repair.owner.Uid && !fragment.IsSealed(record.Fragment) {
				repair.lostAndFound, repair.lostAndFoundSite = record.Fragment, existing.site
			}
			number++
			continue
		}
		if attemptCount++; root.record == nil || attemptCount > maxRepairRoundCount {
			return fmt.Errorf("cannot create %q while the root directory is moving or changing: repeat the repair", name.name)
		}
		template := &pb.Inode{Mode: 0o700, Uid: repair.owner.Uid, Gid: repair.owner.Gid, Links: []*pb.ParentLink{{Directory: fragment.RootID, Name: []byte(name.name)}}}
		step := &pb.Recover{Step: &pb.Recover_CreateDirectory{CreateDirectory: template}}
		if _, err := repair.runStep(ctx, siteShard{root.site, fragment.GetShard(fragment.RootID)}, step); err != nil {
			return err
		}
	}
	return nil
}

// readOwner returns the owner's record for the first key of subject, or the zero value if it has no owner.
func (repair *namespaceRepair) readOwner(ctx context.Context, subject suspect) (siteRecord, error) {
	current, err := repair.readKeys(ctx, []suspect{subject})
	return append(current.fragments[subject.listKeys()[0]].listOwners(), siteRecord{})[0], err
}

// applyRepairs ignores a repair whose name has changed. The next round finds it again if it is still needed.
func (repair *namespaceRepair) applyRepairs(ctx context.Context, planned []plannedRepair) error {
	byTarget := map[siteShard][]*pb.NameRepair{}
	var lost, relinked []lookupKey
	for _, next := range planned {
		target := siteShard{next.site, fragment.GetShard(cmp.Or(next.Link.GetDirectory(), next.Directory))}
		if byTarget[target] = append(byTarget[target], next.NameRepair); next.Link != nil {
			relinked = append(relinked, lookupKey{next.Link.Directory, string(next.Link.Name)})
		} else if next.isLoss {
			lost = append(lost, lookupKey{next.Directory, string(next.Entry.Name)})
		}
	}
	if err := errors.Join(repair.reportPaths(ctx, labelLost, lost, nil), repair.reportPaths(ctx, labelRelinked, relinked, nil)); err != nil {
		return err
	}
	targets := slices.SortedFunc(maps.Keys(byTarget), compareTargets)
	return repair.RunAll(len(targets), func(index int) error {
		for batch := range slices.Chunk(byTarget[targets[index]], maxRepairsPerStep) {
			if _, err := repair.runStep(ctx, targets[index], &pb.Recover{Step: &pb.Recover_RepairNames{RepairNames: &pb.RepairNames{Repairs: batch}}}); err != nil {
				return err
			}
		}
		return nil
	})
}
