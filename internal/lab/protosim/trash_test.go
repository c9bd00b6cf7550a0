package protosim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// trashModel has what the checks know about the trash of a run.
type trashModel struct {
	// retention is that of all leaders.
	retention time.Duration
	// checkedNumbers has the last entry of each shard that checkNewEntries has seen.
	checkedNumbers map[*group]uint64
	// entryCounts counts the entries by fragment, those of truncations aside.
	entryCounts map[uint64]int
	// sharedContents has the first inline content of each existing entry that has used that of its file.
	sharedContents map[*group]map[uint64][]byte
	// discarders is indexed by site.
	discarders map[uint32]*discarder
}

// checkNewEntries checks that each new entry of group has a state that its name has really had.
func (sim *simulation) checkNewEntries(group *group) {
	trash := &sim.trash
	sim.checkSharedContents(group)
	for _, entry := range group.view.ListTrashEntries(trash.checkedNumbers[group], math.MaxInt) {
		trash.checkedNumbers[group] = entry.Key.Number
		content, inode, name := group.view.GetTrashContent(entry.Key.Number), entry.Inode.CloneVT(), subject{entry.Link.Directory, string(entry.Link.Name)}
		inode.Slices = content.Slices
		records := sim.model.listRecords(inode, content.InlineContent)
		if !slices.ContainsFunc(sim.model.fragments[inode.Id].history, func(past *snapshot) bool {
			return slices.Contains(past.links, name) && past.mode == inode.Mode && past.size == inode.Size && slices.Equal(past.records, records)
		}) {
			sim.reportViolation("the trash entry %v has the records %v, which its name has never had", entry, records)
		}
		if sim.counts[entry.Reason.String()]++; entry.Reason == pb.TrashReason_TRASH_REASON_REMOVED || entry.Reason == pb.TrashReason_TRASH_REASON_REPLACED {
			trash.entryCounts[inode.Id]++
		}
		if entry.LinkedContent != nil {
			sim.counts["linked content"]++
		}
		if entry.ForeignSites != 0 {
			sim.counts["trash entry with a foreign extent"]++
		}
		if group.view.HasSharedContent(entry) {
			if sim.counts["shared inline content"]++; trash.sharedContents[group] == nil {
				trash.sharedContents[group] = map[uint64][]byte{}
			}
			trash.sharedContents[group][entry.Key.Number] = content.InlineContent
		}
	}
}

// checkSharedContents checks that no write, handoff or purge of a file has changed the inline content of its entry.
func (sim *simulation) checkSharedContents(group *group) {
	contents := sim.trash.sharedContents[group]
	for _, number := range slices.Sorted(maps.Keys(contents)) {
		entry := group.view.GetTrashEntry(number)
		if entry == nil {
			delete(contents, number)
		} else if actual := group.view.GetTrashContent(number).InlineContent; !bytes.Equal(actual, contents[number]) {
			sim.reportViolation("the inline content of the trash entry %v has changed from %x to %x", entry, contents[number], actual)
		}
	}
}

// checkTrashExtents checks that no extent of an entry has been freed.
func (sim *simulation) checkTrashExtents() {
	if sim.trash.retention == 0 {
		return
	}
	for _, site := range sim.sites {
		for _, group := range site.groups {
			for _, entry := range group.view.ListTrashEntries(0, math.MaxInt) {
				for _, slice := range group.view.GetTrashContent(entry.Key.Number).Slices {
					if sim.extents.getReplica(slice.Extent.Site, slice.Extent) == nil {
						sim.reportViolation("the trash entry %v references the missing extent %v", entry, slice.Extent)
					}
				}
			}
		}
	}
}

// checkTrashCounts checks that each removed name has had exactly one entry, and that the expiry has left no row.
func (sim *simulation) checkTrashCounts() {
	for _, id := range sim.model.ids {
		history, removalCount := sim.model.fragments[id].history, 0
		for index := range history[1:] {
			removalCount += max(0, len(history[index].links)-len(history[index+1].links))
		}
		if sim.trash.entryCounts[id] != removalCount {
			sim.reportViolation("%s has lost %d names, and has had %d trash entries for them", fragment.Format(id), removalCount, sim.trash.entryCounts[id])
		}
	}
	sim.waitForNoError(quiescenceTimeout, func() (err error) {
		for _, site := range sim.sites {
			for _, group := range site.groups {
				for _, table := range []byte("DKSTVXY") {
					group.rows.Scan([]byte{table}, nil, func(key, _ []byte) bool {
						err = fmt.Errorf("shard %d of site %d keeps the trash row %q", group.shard, site.number, key)
						return false
					})
				}
				group.rows.Scan(state.GetInodePrefix(), nil, func(key, _ []byte) bool {
					if id := binary.BigEndian.Uint64(key[1:]); !fragment.IsDirectory(id) && !group.view.IsOwned(id) {
						err = fmt.Errorf("shard %d of site %d keeps the row %q of a file that it does not own", group.shard, site.number, key)
					}
					return err == nil
				})
				if byteCount := group.view.GetTrashBytes() + group.view.GetTrashRowBytes(); byteCount != 0 && err == nil {
					err = fmt.Errorf("shard %d of site %d counts %d bytes in its empty trash", group.shard, site.number, byteCount)
				}
			}
		}
		return err
	})
}

// cloneRandomSlice appends a token of one file to another by sharing its extent, as copy_file_range does.
func (load *workload) cloneRandomSlice(mount *mount) {
	source, target := load.drawFragment(false), load.drawFragment(false)
	if source == 0 || target == 0 {
		return
	}
	if read, _ := mount.readFragment(source, query{}); len(read.inode.GetSlices()) > 0 {
		mount.appendShared(target, fragment.ShareSlices(read.inode.Slices, source))
	}
}

// restoreRandomSlice is cloneRandomSlice from a trash entry.
func (load *workload) restoreRandomSlice(mount *mount) {
	group, target := drawElement(load.sim, drawElement(load.sim, load.sim.sites).groups), load.drawFragment(false)
	entries := group.view.ListTrashEntries(0, math.MaxInt)
	if len(entries) == 0 || target == 0 {
		return
	}
	entry := drawElement(load.sim, entries)
	request := &pb.TrashRequest{Site: entry.Key.Site, Kind: &pb.TrashRequest_ReadContent{ReadContent: entry.Key.Number}}
	reply, _ := treeCluster{mount: mount}.Call(&pb.Message{Fragment: entry.Inode.Id, Body: &pb.Message_Trash{Trash: request}})
	if shared := reply.GetTrash().GetContent().GetSlices(); len(shared) > 0 {
		mount.appendShared(target, shared)
	}
}

// changeRemovedFile writes or moves the file of a trash entry, as a descriptor that is still open can.
func (load *workload) changeRemovedFile(mount *mount) {
	sim := load.sim
	entries := drawElement(sim, drawElement(sim, sim.sites).groups).view.ListTrashEntries(0, math.MaxInt)
	switch {
	case len(entries) == 0 || fragment.IsDirectory(entries[len(entries)-1].Inode.Id):
	case sim.drawChance(0.5):
		mount.writeFile(entries[len(entries)-1].Inode.Id, sim.drawChance(0.1), mount.writeRandomly)
	default:
		mount.requestMove([]uint64{entries[len(entries)-1].Inode.Id}, drawElement(sim, sim.sites).number, false)
	}
}

// sharingCluster accepts each refusal, because an extent can be freed before its reference arrives.
type sharingCluster struct{ treeCluster }

func (cluster sharingCluster) Call(message *pb.Message) (*pb.Reply, error) {
	return cluster.session.Call(context.Background(), message)
}

// appendShared appends the first token of one of shared to file. The source may lose it at any time.
func (mount *mount) appendShared(file uint64, shared []*pb.Slice) {
	sim, slice := mount.sim, drawElement(mount.sim, shared).CloneVT()
	mount.writeFile(file, sim.drawChance(0.2), func(pending *buffer) *pb.Reply {
		site := drawElement(sim, []uint32{slice.Extent.Site, mount.site.number, cmp.Or(sim.findOwner(file), mount.site.number)})
		if sealedtree.ShareExtents(sharingCluster{treeCluster{mount: mount}}, []*pb.Slice{slice}, file, pending.fence, site) != nil {
			return nil
		}
		slice.Extent.Site = site
		mount.scheduler.Sleep(sim.drawDuration(2 * time.Second))
		isHeld := sim.findOwner(file) != 0 && sim.getSite(sim.findOwner(file)).getGroup(file).view.GetHeader(file).Writer.GetFence() == pending.fence
		if isHeld && sim.extents.getReplica(slice.Extent.Site, slice.Extent) == nil {
			sim.reportViolation("the writer of %s references the missing extent %v", fragment.Format(file), slice.Extent)
		}
		next := mount.drawWrite()
		next.truncates, next.token = false, sim.extents.getTokens(slice)[0]
		slice.FileOffset, slice.Length = max(pending.size, next.minOffset), tokenLength
		pending.change, pending.writes = &pb.ContentChange{Slices: []*pb.Slice{slice}, Size: fragment.GetSliceEnd(slice)}, []write{next}
		sim.counts["shared extent"]++
		return nil
	})
}

func (sim *simulation) enableTrash(retention time.Duration) {
	sim.trash = trashModel{retention, map[*group]uint64{}, map[uint64]int{}, map[*group]map[uint64][]byte{}, map[uint32]*discarder{}}
}

func (load *workload) addTrashOperations() {
	added := []func(*mount){load.cloneRandomSlice, load.cloneRandomSlice, load.restoreRandomSlice, load.writeRandomFile, load.changeRandomTree, load.changeRemovedFile}
	load.operations = append(load.operations, slices.Repeat(added, 1+len(load.operations)/16)...)
}

func TestRandomTrashAndClones(t *testing.T) {
	var mutex sync.Mutex
	counts := map[string]int{}
	runInParallel(t, (*seedCount+4)/5, func(index uint64) error {
		seed := *firstSeed + index
		selected := getProfile(seed)
		sim, err := runSimulation(seed, getTraceOutput(), func(sim *simulation) {
			sim.enableTrash(sim.drawMilliseconds(3000, 15000, 60000))
			sim.runWorkload(profile{selected.name, selected.mayMoveOnAccess, func(sim *simulation, load *workload) {
				load.addTrashOperations()
				selected.run(sim, load)
			}})
			sim.checkTrashCounts()
		})
		if err != nil {
			return fmt.Errorf("-seed %d (%s): %w", seed, selected.name, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range sim.counts {
			counts[name] += count
		}
		return nil
	})
	for _, name := range []string{"TRASH_REASON_REMOVED", "TRASH_REASON_TRUNCATED", "shared extent", "shared inline content", "linked content"} {
		if t.Logf("%s: %d", name, counts[name]); counts[name] == 0 {
			t.Errorf("the runs have had no %s", name)
		}
	}
}

// The entry is at site 2 and its extent at site 1, while the file goes on to site 3 and is deleted there.
func TestTrashKeepsExtentAtAnotherSite(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		const retention = 5 * time.Minute
		sim.enableTrash(retention)
		started := newFixture(sim)
		sim.extents.runSweeps()
		user, file := started.mounts[0], started.sourceFile
		user.runTask(func() {
			user.writeFile(file, true, func(pending *buffer) *pb.Reply {
				user.addWrite(pending, write{minOffset: fragment.AttachedLength}, false)
				return nil
			})
		})
		sim.getSite(2).stageError = fmt.Errorf("the test keeps the extent at site 1")
		user.runTask(func() { user.requestMove([]uint64{file}, 2, false) })
		sim.waitUntil("site 2 owns the file", time.Minute, func() bool { return sim.findOwner(file) == 2 })
		user.runTask(func() { user.setAttributes(file, &pb.SetAttributes{Size: new(uint64)}) })
		if sim.getSite(2).stageError = nil; sim.counts["trash entry with a foreign extent"] != 1 {
			sim.reportViolation("the truncation has made no entry with an extent at another site")
		}
		user.runTask(func() {
			user.moveFragments(3, file)
			user.removeEntry(subject{started.source, "a"})
		})
		sim.runFor(retention - time.Minute)
		if len(sim.getSite(2).groups[0].view.ListForeignTrash(0, 1)) == 0 {
			sim.reportViolation("the entry is gone before its expiry")
		}
		sim.checkRecovery()
		sim.checkTrashCounts()
	})
}
