package fsck

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const maxConcurrentStepCount = 64

// Recovery makes a running cluster independent of its removed sites.
type Recovery struct {
	// Sleep and RunAll, which calls function for each index below count, let a simulation supply time and order.
	Sleep  func(context.Context, time.Duration) error
	RunAll func(count int, function func(index int) error) error
	// Output gets a line for each path before it is changed.
	Output io.Writer

	client       *admin.Client
	removedSites uint32
	// skippedSites is the bit set of the member sites that are not read.
	skippedSites uint32
	// sealedCopies has the lost sealed roots that a remaining site has a copy of.
	sealedCopies []uint64
	// pinnedDirectories has the unsealed directories whose names a remaining site knows from a path pin.
	pinnedDirectories []uint64
	isReported        map[reportLine]bool
	// absentNodes is set by Repair.
	absentNodes *absentNodeSet
}

// NewRecovery returns a Recovery from the removed sites that client knows.
func NewRecovery(client *admin.Client, output io.Writer) *Recovery {
	return &Recovery{
		Sleep: clock.SleepFor, RunAll: runConcurrently, Output: output,
		client: client, removedSites: client.GetConfig().GetRemovedSiteMask(), isReported: map[reportLine]bool{},
	}
}

func runConcurrently(count int, function func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentStepCount)
	for index := range count {
		group.Go(func() error { return function(index) })
	}
	return group.Wait()
}

// Repair runs a whole Recovery, unless no site was removed. output is Recovery.Output.
func Repair(ctx context.Context, client *admin.Client, owner *pb.Credentials, output io.Writer) (*RepairReport, error) {
	sites := client.GetStatus(ctx).Sites
	for _, site := range sites {
		if !site.IsReachable {
			return nil, fmt.Errorf("a repair needs site %q; if that is lost for good, run \"roamfs site remove %[1]s --accept-loss\" first: %s", site.Name, site.Error)
		}
		if site.Suspension != "" {
			return nil, fmt.Errorf("a repair needs site %q, which is suspended: %s", site.Name, site.Suspension)
		}
	}
	recovery := NewRecovery(client, output)
	if recovery.removedSites == 0 {
		skippedCount, err := replaceDivergedReplicas(ctx, client, sites, output)
		if err == nil && skippedCount > 0 {
			err = fmt.Errorf("the replicas of %d shards were not compared: repeat the repair at a quiet time, with all nodes up", skippedCount)
		}
		return recovery.GetReport(), err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	recovery.absentNodes = newAbsentNodeSet(client)
	recovery.absentNodes.addAbsentNodes(sites)
	go recovery.absentNodes.pollNodes(ctx)
	err := recovery.DetachSites(ctx)
	if err == nil {
		err = recovery.RepairNames(ctx, owner)
	}
	if err == nil { // The recovery from the loss of a site must succeed under load.
		_, err = replaceDivergedReplicas(ctx, client, sites, output)
	}
	return recovery.GetReport(), err
}

// DetachSites ends all that waits for the removed sites, and takes back the handoffs to them.
func (recovery *Recovery) DetachSites(ctx context.Context) error {
	var mutex sync.Mutex
	stranded, strandedLinks := map[siteShard][]*pb.Pointer{}, map[strandedCopy][]*pb.ParentLink{}
	var intents []*pb.InDoubtIntent
	err := recovery.runAtShards(func(target siteShard) error {
		reply, err := recovery.runStep(ctx, target, &pb.Recover{Step: &pb.Recover_Fence{Fence: true}})
		mutex.Lock()
		defer mutex.Unlock()
		recovery.sealedCopies = append(recovery.sealedCopies, reply.GetSealedCopies()...)
		recovery.pinnedDirectories = append(recovery.pinnedDirectories, reply.GetPinnedDirectories()...)
		if len(reply.GetStranded()) > 0 {
			stranded[target] = reply.Stranded
		}
		for index, inode := range reply.GetStrandedInodes() {
			strandedLinks[strandedCopy{inode.Id, reply.Stranded[index].Epoch}] = inode.Links
		}
		intents = append(intents, reply.GetInDoubtIntents()...)
		return err
	})
	if err != nil {
		return err
	}
	if err := recovery.resolveIntents(ctx, intents); err != nil {
		return err
	}
	if err := recovery.reclaimFragments(ctx, stranded, strandedLinks); err != nil {
		return err
	}
	return recovery.runAtShards(func(target siteShard) error { return recovery.detachShard(ctx, target) })
}

// detachShard detaches the fragments that target owns. It misses those that are in transfer.
func (recovery *Recovery) detachShard(ctx context.Context, target siteShard) error {
	for after := uint64(0); ; {
		reply, err := recovery.runStep(ctx, target, &pb.Recover{Step: &pb.Recover_DetachAfter{DetachAfter: after}})
		for _, root := range reply.GetFragments() {
			if err := recovery.salvageTree(ctx, target.site, root); err != nil {
				return err
			}
		}
		if after = reply.GetNextAfter(); after == 0 {
			return err
		}
	}
}

type strandedCopy struct{ fragment, epoch uint64 }

// reclaimFragments needs all shards fenced, so that no transfer from a removed site can still be installed.
func (recovery *Recovery) reclaimFragments(ctx context.Context, stranded map[siteShard][]*pb.Pointer, links map[strandedCopy][]*pb.ParentLink) error {
	var ids []uint64
	for _, copies := range stranded {
		for _, stored := range copies {
			ids = append(ids, stored.Fragment)
		}
	}
	current, err := recovery.readFragments(ctx, ids)
	if err != nil {
		return err
	}
	steps, reclaimed := map[siteShard]*pb.Recover{}, map[uint64]*pb.ParentLink{}
	var names []lookupKey
	for target, copies := range stranded {
		copies = slices.DeleteFunc(copies, func(stored *pb.Pointer) bool { return !current.isNewestCopy(stored) })
		steps[target] = &pb.Recover{Step: &pb.Recover_Reclaim{Reclaim: &pb.ReclaimFragments{Copies: copies}}}
		for _, stored := range copies {
			storedLinks := links[strandedCopy{stored.Fragment, stored.Epoch}]
			reclaimed[stored.Fragment], names = getFirstLink(storedLinks), append(names, makeLinkNames(stored.Fragment, storedLinks)...)
		}
	}
	if err := recovery.reportPaths(ctx, labelReclaimed, names, reclaimed); err != nil {
		return err
	}
	return recovery.runSteps(ctx, steps)
}

// isNewestCopy reports whether no remaining site has had the fragment since stored was released, or has deleted it.
func (current *reading) isNewestCopy(stored *pb.Pointer) bool {
	sites := current.getSites(stored.Fragment)
	return len(sites.listOwners()) == 0 && !sites.isDeleted(stored.Fragment) &&
		!slices.ContainsFunc(sites, func(other siteRecord) bool { return other.record.GetPointer().GetEpoch() > stored.Epoch })
}

func (current *reading) getSites(id uint64) observation {
	return current.fragments[lookupKey{fragment: id}]
}

func (recovery *Recovery) runSteps(ctx context.Context, steps map[siteShard]*pb.Recover) error {
	targets := slices.SortedFunc(maps.Keys(steps), compareTargets)
	return recovery.RunAll(len(targets), func(index int) error {
		_, err := recovery.runStep(ctx, targets[index], steps[targets[index]])
		return err
	})
}

func compareTargets(a, b siteShard) int {
	return cmp.Or(cmp.Compare(a.site, b.site), cmp.Compare(a.shard, b.shard))
}

func (recovery *Recovery) runAtShards(function func(siteShard) error) error {
	config := recovery.client.GetConfig()
	sites := config.GetSiteNumbers()
	return recovery.RunAll(len(sites)*int(config.ShardCount), func(index int) error {
		return function(siteShard{sites[index%len(sites)], uint32(index / len(sites))})
	})
}

func (recovery *Recovery) runStep(ctx context.Context, target siteShard, step *pb.Recover) (*pb.RecoveryReply, error) {
	step.RemovedSites = recovery.removedSites
	response, err := recovery.callShard(ctx, target, &pb.AdminRequest{Kind: &pb.AdminRequest_RecoverShard{RecoverShard: &pb.ShardRecovery{Shard: target.shard, Recover: step}}})
	return response.GetRecovery(), err
}

func (recovery *Recovery) readShard(ctx context.Context, target siteShard, read *pb.FsckRead) (*pb.FsckPage, error) {
	read.Shard = target.shard
	response, err := recovery.callShard(ctx, target, &pb.AdminRequest{Kind: &pb.AdminRequest_ReadShard{ReadShard: read}})
	return response.GetPage(), err
}

func (recovery *Recovery) callShard(ctx context.Context, target siteShard, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	request.Site = target.site
	response, err := recovery.client.Call(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("shard %d at %s: %w", target.shard, recovery.client.GetSiteName(target.site), err)
	}
	return response, nil
}

func (recovery *Recovery) newAudit() *audit {
	var sites []admin.SiteStatus
	for _, number := range recovery.client.GetConfig().GetSiteNumbers() {
		if recovery.skippedSites&(1<<number) == 0 {
			sites = append(sites, admin.SiteStatus{Number: number, IsReachable: true})
		}
	}
	created := newAudit(recovery.client, sites)
	created.removedSites = recovery.removedSites
	created.sleep, created.damage = recovery.Sleep, &damageList{dependentShards: map[siteShard]bool{}, unverified: newUnverifiedSet()}
	return created
}

// readKeys fails unless all sites answer.
func (recovery *Recovery) readKeys(ctx context.Context, suspects []suspect) (*reading, error) {
	reader := recovery.newAudit()
	return reader.readSuspects(ctx, suspects), reader.checkCompleteness()
}

func (recovery *Recovery) readFragments(ctx context.Context, ids []uint64) (*reading, error) {
	return recovery.readKeys(ctx, makeOwnerSuspects(ids))
}

func makeOwnerSuspects(ids []uint64) []suspect {
	suspects := make([]suspect, len(ids))
	for index, id := range ids {
		suspects[index] = ownerSuspect(id)
	}
	return suspects
}

func (audit *audit) checkCompleteness() error {
	if len(audit.report.Unreachable) > 0 {
		return fmt.Errorf("cannot read %s", audit.report.Unreachable[0])
	}
	return nil
}
