package protosim

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// quiescenceTimeout covers two orphan timeouts and the collection of pins along the deepest path.
const quiescenceTimeout = 10 * time.Minute

// ownership is an Inode row at site, or in a transfer that site has not installed.
type ownership struct {
	site  uint32
	inode *pb.Inode
}

// listOwners audits the stored rows of one shard number at all sites.
func (sim *simulation) listOwners(shard uint32, ids []uint64) map[uint64][]ownership {
	owners := make(map[uint64][]ownership, len(ids))
	for _, site := range sim.sites {
		rows := site.groups[shard].view
		for _, id := range ids {
			if inode := rows.GetInode(id); inode != nil {
				owners[id] = append(owners[id], ownership{site.number, inode})
			}
		}
		rows.ScanOutboxes(func(destination uint32, sequence uint64, inode *pb.Inode) {
			if sim.getSite(destination).groups[shard].view.GetReceived(site.number) < sequence {
				owners[inode.Id] = append(owners[inode.Id], ownership{destination, inode})
			}
		})
	}
	return owners
}

// findOwner returns the site that has the Inode row of id, or 0.
func (sim *simulation) findOwner(id uint64) uint32 {
	for _, site := range sim.sites {
		if site.getGroup(id).view.IsOwned(id) {
			return site.number
		}
	}
	return 0
}

// checkOwners checks that each of ids has one owner unless it was unlinked, and that its extents are stored.
func (sim *simulation) checkOwners(shard uint32, ids []uint64) {
	if len(ids) == 0 {
		return
	}
	owners := sim.listOwners(shard, ids)
	for _, id := range ids {
		if len(owners[id]) > 1 {
			sim.reportViolation("%s has two owners: sites %d and %d", fragment.Format(id), owners[id][0].site, owners[id][1].site)
		}
		for _, owner := range owners[id] {
			for _, slice := range owner.inode.Slices {
				extent := slice.Extent
				if sim.isLostExtent(extent) {
					continue
				}
				if sim.extents.getReplica(extent.Site, extent) == nil || slice.FileOffset < fragment.AttachedLength && extent.Site != owner.site && !owner.inode.GetLastMove().GetIsLoan() {
					sim.reportViolation("%s at site %d references the missing or detached extent %v", fragment.Format(id), owner.site, extent)
				}
			}
		}
		// The model learns of a deletion after this check, at the same instant.
		if len(owners[id]) == 0 {
			sim.loop.Schedule(0, func() {
				if sim.model.lostSiteCount == len(sim.lostSites) && sim.model.isLinked(id) && len(sim.listOwners(shard, []uint64{id})[id]) == 0 {
					sim.reportViolation("%s has no owner", fragment.Format(id))
				}
			})
		}
	}
}

// checkPins checks that no site has an outdated pin on id.
func (sim *simulation) checkPins(id uint64) {
	for _, site := range sim.sites {
		if pinned := site.getGroup(id).view.GetPin(id).GetInode(); pinned != nil && !sim.model.hasInode(sim.model.getCurrent(id), pinned, nil) {
			sim.reportViolation("site %d has the stale pin %v; the current state is %v", site.number, pinned, sim.model.getCurrent(id))
		}
	}
}

// checkStoredState compares all rows with the model. No transaction or handoff may be in progress.
func (sim *simulation) checkStoredState() {
	for _, id := range sim.model.ids {
		sim.checkPins(id)
		if sim.checkOwners(fragment.GetShard(id), []uint64{id}); !sim.model.isLinked(id) {
			continue
		}
		owner := sim.findOwner(id)
		if owner == 0 {
			sim.reportViolation("%s has no owner", fragment.Format(id))
		}
		rows, expected := sim.getSite(owner).getGroup(id).view, sim.model.getCurrent(id)
		inode, entries := rows.GetInode(id), rows.ListEntries(id)
		subdirectories := slices.DeleteFunc(slices.Clone(entries), func(entry *pb.Entry) bool { return !fragment.IsDirectory(entry.Child) })
		if !sim.model.hasInode(expected, inode, rows.GetContent(id)) || !expected.hasEntries(entries) ||
			int(inode.EntryCount) != len(entries) || int(inode.SubdirectoryCount) != len(subdirectories) {
			sim.reportViolation("%s", formatTrace("site %d stores %v with entries %v; expected %v", []any{owner, inode, entries, expected}))
		}
	}
}

// findUnpinnedAncestor returns an error if a site cannot resolve the path of something that it owns.
func (sim *simulation) findUnpinnedAncestor() error {
	for _, site := range sim.sites {
		for _, directory := range sim.listOwnedOrPinned(site) {
			if rows := site.getGroup(directory).view; !rows.IsOwned(directory) && rows.GetPin(directory).GetInode() == nil {
				return fmt.Errorf("site %d owns a fragment below %s and has no pin on it", site.number, fragment.Format(directory))
			}
		}
	}
	return nil
}

// listOwnedOrPinned returns the sealed roots that site has a copy of, their ancestors, and those of the fragments that it owns.
func (sim *simulation) listOwnedOrPinned(site *site) []uint64 {
	pathPins := sim.listCopies(site.number)
	var addParents func(id uint64)
	addParents = func(id uint64) {
		for _, link := range sim.model.getCurrent(id).links {
			if !slices.Contains(pathPins, link.id) && sim.model.isReachable(link.id) {
				pathPins = append(pathPins, link.id)
				addParents(link.id)
			}
		}
	}
	for _, id := range sim.model.ids {
		if site.getGroup(id).view.IsOwned(id) || slices.Contains(pathPins, id) {
			addParents(id)
		}
	}
	return pathPins
}

func (group *group) isBorrowed(id uint64) bool {
	return group.view.GetInode(id).GetLastMove().GetIsLoan()
}

// findPendingWork returns an error if a transaction, a handoff or the pinning of a path is in progress.
func (sim *simulation) findPendingWork() error {
	for _, site := range sim.sites {
		for _, group := range site.groups {
			rows, transferCount := group.view, 0
			rows.ScanOutboxes(func(uint32, uint64, *pb.Inode) { transferCount++ })
			if group.leader.leader == nil {
				return fmt.Errorf("shard %d of site %d has no leader", group.shard, site.number)
			}
			counts := []int{
				len(rows.ListIntentFragments(0, 1)), len(rows.ListDecisions(1)), transferCount,
				len(rows.ListPinRequests(0, 1)), len(slices.DeleteFunc(rows.ListGatherRequests(0, math.MaxInt), group.isBorrowed)), group.leader.leader.GetStatus().MovesInFlight,
				len(rows.ListFreezingDrafts(0, 1)), len(rows.ListIncompleteCopies(0, 1)),
				len(slices.DeleteFunc(rows.ListPendingHolders(0, math.MaxInt), func(root uint64) bool { return sim.isUnrecordedCopy(root, site.number) })),
			}
			if slices.Max(counts) > 0 {
				return fmt.Errorf("shard %d of site %d has intents, decisions, transfers, pin requests, gather requests, moves, freezes, copies, pending references: %v", group.shard, site.number, counts)
			}
		}
	}
	return nil
}

// findGarbage returns an error for a row, an extent or a leader's table element that an idle cluster does not need.
func (sim *simulation) findGarbage() error {
	for _, site := range sim.sites {
		pathPins := sim.listOwnedOrPinned(site)
		for _, group := range site.groups {
			if ids := group.view.ListGatherRequests(0, 1); len(ids) > 0 {
				return fmt.Errorf("site %d has not returned %s", site.number, fragment.Format(ids[0]))
			}
			if ids := group.listActiveOrders(); len(ids) > 0 {
				return fmt.Errorf("site %d has not carried out the move of %s", site.number, fragment.Format(ids[0]))
			}
			if ids := group.view.ListLoans(0, 1); len(ids) > 0 {
				return fmt.Errorf("site %d keeps a backup of %s", site.number, fragment.Format(ids[0]))
			}
			if err := errors.Join(group.findGarbageRow(pathPins), group.findStrayEntries(), findLeaderGarbage(reflect.ValueOf(group.leader.leader).Elem(), map[uintptr]bool{})); err != nil {
				return fmt.Errorf("shard %d of site %d: %w", group.shard, site.number, err)
			}
		}
	}
	for _, key := range sim.extents.listKeys() {
		if sim.isShared(key) {
			continue
		}
		file := sim.extents.replicas[key].claim.File
		owners := sim.listOwners(fragment.GetShard(file), []uint64{file})[file]
		if len(owners) == 0 || !slices.ContainsFunc(owners[0].inode.Slices, func(slice *pb.Slice) bool {
			return slice.Extent.Site == key.site && fragment.GetExtentID(slice.Extent) == key.id
		}) {
			return fmt.Errorf("site %d keeps the unreferenced extent %v of %s", key.site, key.id, fragment.Format(file))
		}
	}
	return nil
}

func (group *group) findGarbageRow(pathPins []uint64) (err error) {
	sim := group.site.sim
	group.view.ScanFragments(0, func(inode *pb.Inode, _ []*pb.Entry) bool {
		if !sim.model.isLinked(inode.Id) || inode.Writer != nil || len(inode.Locks) > 0 {
			err = errors.New(formatTrace("orphan, write lease or lock remains: %v", []any{inode}))
		}
		return err == nil
	})
	for _, directory := range group.view.ListPins(0, math.MaxInt) {
		if !slices.Contains(pathPins, directory) {
			err = fmt.Errorf("unused pin on %s remains", fragment.Format(directory))
		}
	}
	group.view.ScanHolderRegistry(func(site uint32, id uint64) {
		if id != 0 && !slices.ContainsFunc(sim.mounts, func(live *mount) bool { return live.id == id }) {
			err = fmt.Errorf("crashed mount %d of site %d remains in the holderRegistry", id, site)
		}
	})
	if mounts := group.view.ListCandidates(); len(mounts) > 0 {
		err = fmt.Errorf("the candidates %v remain", mounts)
	}
	for _, id := range sim.model.ids {
		pointer := group.view.GetPointer(id)
		if pointer != nil && pointer.Site != sim.findOwner(id) {
			err = fmt.Errorf("stored pointer of %s names site %d, not %d", fragment.Format(id), pointer.Site, sim.findOwner(id))
		}
	}
	if len(group.view.ListOrphans(0, 1)) > 0 {
		err = errors.New("a row of the orphan table remains")
	}
	if len(group.view.ListOrphanHolds(0, math.MaxUint64))+len(group.view.ListSilentMounts()) > 0 {
		err = errors.New("a hold or a silent mount remains")
	}
	return err
}

// lastingTables are the maps of a shard.Leader that are not empty in an idle cluster.
var lastingTables = []string{"registered", "changed"}

// findLeaderGarbage inspects every map field of a shard.Leader and of its components, so that a new table is covered too.
func findLeaderGarbage(value reflect.Value, visited map[uintptr]bool) (err error) {
	for field, element := range value.Fields() {
		if element.Kind() == reflect.Pointer && !visited[element.Pointer()] {
			visited[element.Pointer()], element = true, element.Elem()
		}
		if element.Kind() == reflect.Struct && element.Type().PkgPath() == value.Type().PkgPath() {
			err = errors.Join(err, findLeaderGarbage(element, visited))
		} else if element.Kind() == reflect.Map && element.Len() > 0 && !slices.Contains(lastingTables, field.Name) {
			err = errors.Join(err, fmt.Errorf("table %s has %d elements", field.Name, element.Len()))
		}
	}
	return err
}

// waitForNoError polls find until it returns nil.
func (sim *simulation) waitForNoError(timeout time.Duration, find func() error) {
	const pollInterval = 1130 * time.Millisecond // It is no multiple of a period of the leader.
	deadline := sim.loop.GetElapsedTime() + timeout
	for err := find(); err != nil; err = find() {
		if sim.loop.GetElapsedTime() > deadline {
			sim.reportViolation("%v after the faults ended: %v", timeout, err)
		}
		sim.runFor(pollInterval)
	}
}

// waitForIdleMounts waits until every call has returned.
func (sim *simulation) waitForIdleMounts() {
	sim.waitForNoError(30*time.Second+fragment.OrphanTimeout, func() error {
		for _, mount := range sim.mounts {
			if mount.taskCount > 0 {
				var mutations []*pb.Mutation
				for _, record := range mount.unresolved {
					mutations = append(mutations, record.mutation)
				}
				return errors.New(formatTrace("mount %d has %d stuck tasks; its unresolved mutations are %v", []any{mount.id, mount.taskCount, mutations}))
			}
		}
		return nil
	})
}

// waitForSettlement waits until no work is pending and all paths are pinned, and checks all rows.
func (sim *simulation) waitForSettlement() {
	sim.waitForIdleMounts()
	sim.waitForNoError(30*time.Second, func() error { return errors.Join(sim.findPendingWork(), sim.findUnpinnedAncestor()) })
	sim.checkStoredState()
}

// checkRecovery runs after the faults have ended. Everything must be usable from every site, and
// the cluster must then become idle.
func (sim *simulation) checkRecovery() {
	sim.waitForSettlement()
	sim.runFor(fragment.RefusalTimeout)
	for _, site := range sim.sites {
		reader := sim.startMount(site.number, largeCacheBytes)
		reader.runTask(func() {
			reader.scheduler.RunAll(len(sim.model.ids), func(index int) { reader.checkUsable(sim.model.ids[index]) })
		})
	}
	for len(sim.mounts) > 0 {
		sim.mounts[0].crashProcess()
	}
	sim.waitForNoError(quiescenceTimeout, func() error {
		if err := errors.Join(sim.findPendingWork(), sim.findUnpinnedAncestor()); err != nil {
			return err
		}
		return errors.Join(sim.findGarbage(), sim.findDivergentReplica())
	})
	sim.checkStoredState()
}

// checkUsable reads id and removes the locks and write leases that failed mounts have left on it.
func (mount *mount) checkUsable(id uint64) {
	result, failure := mount.readFragment(id, query{list: fragment.IsDirectory(id), isUncached: true})
	if failure != nil && failure.Code != pb.Code_CODE_GONE {
		mount.sim.reportViolation("after the faults ended, mount %d cannot read %s: %v", mount.id, fragment.Format(id), failure)
	}
	if len(result.inode.GetLocks()) > 0 {
		for mount.setLock(id, pb.LockType_LOCK_TYPE_EXCLUSIVE).Code == pb.Code_CODE_ERRNO {
			mount.scheduler.Sleep(time.Second)
		}
		mount.setLock(id, pb.LockType_LOCK_TYPE_UNLOCK)
	}
}

func encodeRows(reader kv.Reader) string {
	rows := new(pb.Transfer)
	reader.Scan(nil, nil, func(key, value []byte) bool {
		rows.Rows = append(rows.Rows, &pb.Row{Key: key, Value: value})
		return true
	})
	return string(state.Encode(rows))
}

func (sim *simulation) findDivergentReplica() error {
	for _, site := range sim.sites {
		for _, node := range site.nodes {
			for _, replica := range node.replicas {
				if encodeRows(replica.raftGroup.GetReader()) != encodeRows(replica.group.rows) {
					return fmt.Errorf("node %d of site %d has different rows of shard %d", node.machine.Node, site.number, replica.group.shard)
				}
			}
		}
	}
	return nil
}

func (sim *simulation) countMountTasks() (taskCount int) {
	for _, mount := range sim.mounts {
		taskCount += mount.taskCount
	}
	return taskCount
}
