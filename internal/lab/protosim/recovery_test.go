package protosim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/fsck"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// recoveryNode is the node number in the requests of a recovery. Audits use 1.
const recoveryNode = 2

var errInterrupted = errors.New("the recovery was interrupted")

// destroySite ends a site for good. The others do not know that yet.
func (sim *simulation) destroySite(lost *site) {
	for _, mount := range slices.Clone(sim.mounts) {
		if mount.site == lost {
			mount.crashProcess()
		}
	}
	crashSite(lost)
	cutSite(lost)
	sim.sites = slices.DeleteFunc(sim.sites, func(other *site) bool { return other == lost })
	sim.lostSites = append(sim.lostSites, lost)
	for _, key := range sim.extents.listKeys() {
		if key.site == lost.number {
			delete(sim.extents.replicas, key)
		}
	}
}

func (sim *simulation) getLostSiteMask() (siteMask uint32) {
	for _, lost := range sim.lostSites {
		siteMask |= 1 << lost.number
	}
	return siteMask
}

func (sim *simulation) getRemovedSiteMask() (siteMask uint32) {
	for _, lost := range sim.lostSites {
		if lost.isRemoved {
			siteMask |= 1 << lost.number
		}
	}
	return siteMask
}

// checkNothingIsGone checks that no site reports a named fragment of the last lost site as deleted before the
// repair, which may restore it. An audit would free its extents.
func (sim *simulation) checkNothingIsGone() {
	lost := sim.lostSites[len(sim.lostSites)-1]
	reader := sim.startMount(drawElement(sim, sim.sites).number, largeCacheBytes)
	reader.runTask(func() {
		reader.scheduler.RunAll(len(sim.model.ids), func(index int) {
			if id := sim.model.ids[index]; sim.model.isReachable(id) && lost.getGroup(id).view.IsOwned(id) && reader.sendRead(id).Code == pb.Code_CODE_GONE {
				sim.reportViolation("%s is gone before the repair", fragment.Format(id))
			}
		})
	})
	reader.crashProcess()
}

// sendRead returns the reply to a read, which the model does not check.
func (mount *mount) sendRead(id uint64) *pb.Reply {
	return mount.callShard(&pb.Message{Fragment: id, Body: &pb.Message_Read{Read: new(pb.Read)}})
}

// isLostExtent is true for an extent that a recovery has not yet found a copy of, or never will.
func (sim *simulation) isLostExtent(extent *pb.Extent) bool {
	return sim.getLostSiteMask()&(1<<extent.Site) != 0
}

func (sim *simulation) addSite() {
	sim.siteCount++
	added := newSite(sim, sim.siteCount)
	sim.sites = append(sim.sites, added)
	for _, site := range sim.sites {
		for _, node := range site.nodes {
			for _, replica := range node.replicas {
				replica.Post(func() {
					if replica.leader != nil {
						replica.leader.SetSites([]uint32{added.number})
					}
				})
			}
		}
	}
	added.startNodes()
	sim.runFor(3 * time.Second)
}

// newRecovery returns the product's recovery on the simulated cluster. It is interrupted after stepCount steps,
// the last of which it leaves in flight.
func (sim *simulation) newRecovery(stepCount int) *fsck.Recovery {
	config := &cluster.Config{ShardCount: sim.shardCount}
	for _, site := range sim.sites {
		config.Sites = append(config.Sites, cluster.Site{Number: site.number})
	}
	config.RemoveSites(sim.getLostSiteMask())
	var readMutex sync.Mutex
	recovery := fsck.NewRecovery(admin.NewForwardingClient(func(_ context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
		if read := request.GetReadShard(); read != nil {
			readMutex.Lock()
			defer readMutex.Unlock()
			return &pb.AdminResponse{Page: fsck.ReadPage(sim.getSite(request.Site).groups[read.Shard].rows, read)}, nil
		}
		stepCount--
		return sim.runRecoveryStep(request.Site, request.GetRecoverShard(), stepCount <= 0)
	}, config), io.Discard)
	recovery.Sleep = func(_ context.Context, duration time.Duration) error {
		sim.runFor(duration)
		return nil
	}
	recovery.RunAll = func(count int, function func(int) error) (err error) {
		for _, index := range sim.random.Perm(count) {
			if err == nil {
				err = function(index)
			}
		}
		return err
	}
	return recovery
}

func (sim *simulation) runRecoveryStep(site uint32, step *pb.ShardRecovery, isInterrupted bool) (*pb.AdminResponse, error) {
	request := &pb.Message{
		From: &pb.Address{Site: site, Node: recoveryNode}, To: &pb.Address{Site: site, Shard: step.Shard}, RequestId: sim.takeTick(),
		Body: &pb.Message_Recover{Recover: step.Recover},
	}
	var reply *pb.Reply
	sim.network.isDropped = func(message *pb.Message) bool {
		if message.To.Node == recoveryNode && message.RequestId == request.RequestId {
			reply = message.GetReply().CloneVT()
		}
		return message.To.Node == recoveryNode || sim.delaysTransfers && message.GetDeliver() != nil
	}
	for attemptCount := 0; reply == nil; attemptCount++ {
		if sim.network.sendMessage(site, request); isInterrupted {
			return nil, errInterrupted
		}
		if sim.loop.RunUntil(time.Second, func() bool { return reply != nil }); attemptCount > 120 {
			sim.reportViolation("shard %d of site %d does not answer %v", step.Shard, site, step.Recover)
		}
	}
	if reply.Code != pb.Code_CODE_OK {
		return nil, fmt.Errorf("%v", reply)
	}
	return &pb.AdminResponse{Recovery: reply.Recovery}, nil
}

// listStored returns the fragments that the remaining sites own or are handing to each other.
func (sim *simulation) listStored() map[uint64]*pb.Inode {
	stored := map[uint64]*pb.Inode{}
	for _, site := range sim.sites {
		for _, group := range site.groups {
			group.view.ScanFragments(0, func(inode *pb.Inode, _ []*pb.Entry) bool {
				stored[inode.Id] = inode
				return true
			})
			group.view.ScanOutboxes(func(destination uint32, sequence uint64, inode *pb.Inode) {
				if receiver := sim.getSite(destination); !slices.Contains(sim.lostSites, receiver) && receiver.groups[group.shard].view.GetReceived(site.number) < sequence {
					stored[inode.Id] = inode
				}
			})
		}
	}
	return stored
}

// listSurvivors is listStored with the links that the recovery must leave: those after each transaction of a lost
// site that a remaining one has committed.
func (sim *simulation) listSurvivors() map[uint64]*pb.Inode {
	stored := sim.listStored()
	for id, inode := range stored {
		if owner := sim.findOwner(id); owner != 0 {
			for _, intent := range sim.getSite(owner).getGroup(id).view.GetIntents(id) {
				for _, operation := range intent.Prepare.Operations {
					if change := operation.GetChangeLink(); change != nil && sim.isCommittedAtRemainingSite(intent.Prepare.Transaction) {
						inode.Links = slices.DeleteFunc(append(inode.Links, change.Added), func(link *pb.ParentLink) bool { return link == nil || proto.Equal(link, change.Removed) })
					}
				}
			}
		}
	}
	return stored
}

// isCommittedAtRemainingSite reads the logs, and not the rows that a recovery uses.
func (sim *simulation) isCommittedAtRemainingSite(transaction *pb.TransactionID) bool {
	for _, site := range sim.sites {
		for _, group := range site.groups {
			for _, logged := range group.commands {
				command := new(pb.Command)
				sim.requireSuccess(command.UnmarshalVT(logged.encoded))
				if resolve := command.GetResolve(); resolve.GetSerial() != 0 && proto.Equal(resolve.Transaction, transaction) {
					return true
				}
			}
		}
	}
	return false
}

// stopMounts returns when their requests have ended.
func (sim *simulation) stopMounts() {
	for len(sim.mounts) > 0 {
		sim.mounts[0].crashProcess()
	}
	sim.runFor(10 * time.Second)
}

// recoverCluster checks the result of a recovery. The model then continues from the stored state.
func (sim *simulation) recoverCluster() {
	sim.stopMounts()
	before := sim.listSurvivors()
	sim.runRecoveries()
	sim.finishRecovery(before)
}

// finishRecovery waits for pending work, and checks the stored state against before, the fragments that had survived.
func (sim *simulation) finishRecovery(before map[uint64]*pb.Inode) {
	sim.runFor(5 * time.Second)
	sim.waitForNoError(time.Minute, sim.findPendingWork)
	sim.network.isDropped, sim.isRecovering = nil, false
	sim.adoptStoredState(before)
}

// runRecoveries runs recoveries with interruptions and node faults until one finishes.
func (sim *simulation) runRecoveries() {
	sim.isRecovering, sim.lostSites[len(sim.lostSites)-1].isRemoved = true, true
	if sim.drawChance(0.3) { // New leaders know of the removal before their logs do.
		crashSite(drawElement(sim, sim.sites))()
		sim.checkNothingIsGone()
	}
	ctx, owner := context.Background(), new(pb.Credentials)
	// The last step of an interrupted recovery may overlap the next one, and rebuild a directory during its check.
	for attempt, mayOverlap := 0, false; ; attempt++ {
		stepCount := 1 << 30
		if attempt < 3 && sim.drawChance(0.6) {
			stepCount = 1 + sim.random.IntN(30)
			sim.loop.Schedule(sim.drawDuration(3*time.Second), func() {
				sim.loop.Schedule(time.Second, crashRandomNode(drawElement(sim, sim.sites)))
			})
		}
		recovery := sim.newRecovery(stepCount)
		err := recovery.DetachSites(ctx)
		if err == nil && !mayOverlap {
			sim.checkDetachment()
		}
		if err == nil && attempt == 0 {
			sim.checkNothingIsGone()
		}
		if err == nil {
			err = recovery.RepairNames(ctx, owner)
		}
		report := recovery.GetReport()
		for name, paths := range map[string][]string{
			"lost": report.Lost, "restored": report.Restored, "rebuilt": report.Rebuilt, "reclaimed": report.Reclaimed, "undone": report.Undone,
			"relinked": report.Relinked, "incomplete": report.Incomplete,
		} {
			sim.counts[name] += len(paths)
		}
		if err == nil {
			break
		} else if attempt > 6 {
			sim.reportViolation("the recovery keeps failing: %v", err)
		} else if mayOverlap = sim.drawChance(0.5); !mayOverlap {
			sim.runFor(10 * time.Second)
		}
	}
}

// checkDetachment checks that no stored row still waits for a lost site.
func (sim *simulation) checkDetachment() {
	for _, site := range sim.sites {
		for _, group := range site.groups {
			if stranded, _ := group.view.ListStranded(); len(stranded) > 0 {
				sim.reportViolation("site %d still hands %v to a lost site", site.number, stranded)
			}
			for _, id := range group.view.ListIntentFragments(0, 1<<30) {
				for _, intent := range group.view.GetIntents(id) {
					if sim.getLostSiteMask()&(1<<intent.Prepare.Transaction.Site) != 0 {
						sim.reportViolation("%s still has an intent of a lost site", fragment.Format(id))
					}
				}
			}
			group.view.ScanFragments(0, func(inode *pb.Inode, _ []*pb.Entry) bool {
				if state.DependsOnSites(inode, sim.getLostSiteMask()) {
					sim.reportViolation("%s", formatTrace("site %d stores %v, which depends on a lost site", []any{site.number, inode}))
				}
				return true
			})
		}
	}
}

// adoptStoredState checks the stored tree against before, the fragments that had survived, and makes it the model.
func (sim *simulation) adoptStoredState(before map[uint64]*pb.Inode) {
	previous, stored := sim.model, sim.listStored()
	for id, inode := range before {
		if after := stored[id]; !state.IsOrphan(inode) && (len(after.GetLinks()) != len(inode.Links) || after == nil || after.Mode != inode.Mode || after.Size != inode.Size) {
			sim.reportViolation("%s", formatTrace("the recovery has changed %v to %v", []any{inode, after}))
		}
	}
	sim.model = &model{treeModel: newTreeModel(), sim: sim, fragments: map[uint64]*modelFragment{}, mutations: previous.mutations, lastApplied: previous.lastApplied, lostSiteCount: len(sim.lostSites)}
	sim.model.addStoredTree(previous, stored, fragment.RootID, nil)
	for id, inode := range stored {
		if !state.IsOrphan(inode) && sim.model.fragments[id] == nil {
			sim.reportViolation("no path reaches %s", fragment.Format(id))
		}
	}
	sim.checkStoredState()

	user := sim.startMount(drawElement(sim, sim.sites).number, largeCacheBytes)
	user.runTask(func() {
		for _, id := range previous.ids {
			if stored[id] == nil {
				if reply := user.sendRead(id); reply.Code != pb.Code_CODE_GONE {
					sim.reportViolation("a read of the lost or deleted %s gives %v, expected CODE_GONE", fragment.Format(id), reply)
				}
			} else if sim.model.isLinked(id) && len(state.ListExtentsAt(stored[id], sim.getLostSiteMask())) > 0 {
				user.checkUsable(id)
				user.moveFragments(drawElement(sim, sim.sites).number, id) // A lost extent must not keep its file from moving.
				user.setAttributes(id, &pb.SetAttributes{Size: new(uint64)})
			}
		}
	})
}

// addStoredTree adds id, which link names, and all below it, from the entries alone. A file must have a content that it once had.
func (model *model) addStoredTree(previous *model, stored map[uint64]*pb.Inode, id uint64, link *subject) {
	sim, inode := model.sim, stored[id]
	if inode == nil {
		sim.reportViolation("%v names %s, which has no owner", link, fragment.Format(id))
	}
	isNew := model.fragments[id] == nil
	if isNew {
		model.addFragment(id, inode.Mode)
	}
	if link != nil {
		model.replaceEntry(*link, 0, id)
	}
	if !isNew {
		return
	}
	rows := sim.getSite(sim.findOwner(id)).getGroup(id).view
	for _, entry := range rows.ListEntries(id) {
		model.addStoredTree(previous, stored, entry.Child, &subject{id, string(entry.Name)})
	}
	if !fragment.IsDirectory(id) {
		adopted := model.editFragment(id)
		adopted.size, adopted.records = inode.Size, model.listRecords(inode, rows.GetContent(id))
		if !previous.hasMatched(id, 0, func(old *snapshot) bool {
			return old.size == adopted.size && slices.Equal(old.records, adopted.records)
		}) {
			sim.reportViolation("%s has a content that it never had", fragment.Format(id))
		}
		for _, lock := range inode.Locks {
			model.fragments[id].locks[lock.Mount] = lock.Type
		}
	}
}
