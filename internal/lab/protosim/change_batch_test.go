package protosim

import (
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// applyBatchedChanges is called at the instant at which the changes of command with indices take effect. Each must find its
// fragment as its sender has seen it, which also rules out that it is applied twice.
func (model *model) applyBatchedChanges(command *pb.ApplyChanges, indices []uint32) {
	for _, index := range indices {
		change := command.Changes[index]
		key := inspectedVersion{change.Fragment, change.Version}
		inspected, current := model.inspected[key], model.getCurrent(change.Fragment)
		if inspected == nil || inspected.Mode != current.mode || inspected.Size != current.size || len(inspected.Links) != len(current.links) {
			model.sim.reportViolation("the batched change %v was applied to %v, but its sender has seen %v", change, current, inspected)
		}
		delete(model.inspected, key)
		model.sim.takeTick()
		model.sim.counts["batched change"]++
		affected := []uint64{change.Fragment}
		if link := change.GetRemoved(); link != nil {
			model.replaceEntry(subject{link.Directory, string(link.Name)}, change.Fragment, 0)
			affected = append(affected, link.Directory)
		} else {
			model.editFragment(change.Fragment).mode = current.mode&syscall.S_IFMT | change.GetSetAttributes().GetMode()
		}
		for _, id := range affected {
			model.sim.checkCaches(id)
			model.sim.checkPins(id)
		}
	}
}

type inspectedVersion struct{ id, version uint64 }

// changeRandomTree inspects a directory with its descendants, and changes those of its shard in one batch.
func (load *workload) changeRandomTree(mount *mount) {
	sim, top, startTick := load.sim, load.drawFragment(true), load.sim.takeTick()
	inspect := &pb.Inspect{Fragments: []uint64{top}, Descent: pb.Descent_DESCENT_ALL}
	reply := mount.callShard(&pb.Message{Fragment: top, Body: &pb.Message_Inspect{Inspect: inspect}})
	batch := new(pb.ChangeBatch)
	for _, grant := range slices.Concat(reply.Grants, reply.Descendants) {
		inode := grant.Inode
		if grant.HasAllEntries {
			sim.model.checkView(mount, inode.Id, startTick, query{list: true}, view{inode: inode, entries: grant.Entries})
			sim.counts["inspected listing"]++
		}
		if fragment.GetShard(inode.Id) != fragment.GetShard(top) || len(inode.Links) == 0 {
			continue
		}
		change := &pb.BatchedChange{Fragment: inode.Id, Version: inode.Version}
		if change.Kind = (&pb.BatchedChange_Removed{Removed: inode.Links[0]}); fragment.IsDirectory(inode.Id) || sim.drawChance(0.7) {
			change.Kind = &pb.BatchedChange_SetAttributes{SetAttributes: &pb.SetAttributes{Mode: new(0o700 | sim.random.Uint32N(0o100))}}
		}
		batch.Changes, sim.model.inspected[inspectedVersion{inode.Id, inode.Version}] = append(batch.Changes, change), inode
	}
	if len(batch.Changes) > 0 {
		request := &pb.TreeRequest{Credentials: new(pb.Credentials), Kind: &pb.TreeRequest_ChangeBatch{ChangeBatch: batch}}
		mount.callShard(&pb.Message{Fragment: batch.Changes[0].Fragment, Body: &pb.Message_TreeRequest{TreeRequest: request}})
	}
}

func TestRandomChangeBatches(t *testing.T) {
	var changeCount, listingCount atomic.Int64
	runInParallel(t, (*seedCount+4)/5, func(index uint64) error {
		seed := *firstSeed + index
		selected := getProfile(seed)
		sim, err := runProfile(seed, profile{selected.name, selected.mayMoveOnAccess, func(sim *simulation, load *workload) {
			load.operations = append(load.operations, slices.Repeat([]func(*mount){load.changeRandomTree}, 1+len(load.operations)/8)...)
			selected.run(sim, load)
		}})
		if err != nil {
			return fmt.Errorf("-seed %d (%s): %w", seed, selected.name, err)
		}
		changeCount.Add(int64(sim.counts["batched change"]))
		listingCount.Add(int64(sim.counts["inspected listing"]))
		return nil
	})
	if changeCount.Load() == 0 || listingCount.Load() == 0 {
		t.Errorf("the runs have applied %d batched changes and checked %d listings, expected some of each", changeCount.Load(), listingCount.Load())
	}
}

// A site is suspect from 1.5 s of silence, which a failover or a relayed link can cause. No call may fail then.
func TestBatchOfASuspectSiteIsNotRefused(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 10 * time.Millisecond})
		local, remote := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		directory, _ := local.createPopulated("shot")
		sim.network.isDropped = func(message *pb.Message) bool {
			return message.From.Site != message.To.Site && message.GetTreeRequest() == nil && message.GetReply().GetTree() == nil && message.GetReply().GetCode() != pb.Code_CODE_UNREACHABLE
		}
		sim.runFor(1800 * time.Millisecond)
		inode := sim.listStored()[directory]
		change := &pb.BatchedChange{Fragment: directory, Version: inode.Version, Kind: &pb.BatchedChange_SetAttributes{SetAttributes: &pb.SetAttributes{Mode: new(uint32(0o700))}}}
		request := &pb.TreeRequest{Credentials: new(pb.Credentials), Kind: &pb.TreeRequest_ChangeBatch{ChangeBatch: &pb.ChangeBatch{Changes: []*pb.BatchedChange{change}}}}
		var reply *pb.Reply
		remote.runTask(func() {
			reply = remote.callShard(&pb.Message{Fragment: directory, Body: &pb.Message_TreeRequest{TreeRequest: request}})
		})
		if sim.network.isDropped = nil; reply.Code != pb.Code_CODE_OK || len(reply.Tree.GetAppliedChanges()) > 0 {
			sim.reportViolation("the batch got {%v}, expected a success without a change", reply)
		}
	})
}
