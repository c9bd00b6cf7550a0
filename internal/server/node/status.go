package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	nodeStatusTimeout = 2 * time.Second
	// extentComparisonTimeout leaves the rest of nodeStatusTimeout for the transfer of the status.
	extentComparisonTimeout = time.Second
)

func (node *Node) serveQuery(ctx context.Context, query pb.AdminQuery) (*pb.AdminResponse, error) {
	switch query {
	case pb.AdminQuery_ADMIN_QUERY_CAPACITY:
		return &pb.AdminResponse{Capacity: node.getSiteCapacity()}, nil
	case pb.AdminQuery_ADMIN_QUERY_SITE_MAP:
		return &pb.AdminResponse{Map: node.getReportedMap()}, nil
	case pb.AdminQuery_ADMIN_QUERY_NODE_STATUS:
		return &pb.AdminResponse{Map: node.getReportedMap(), Nodes: []*pb.NodeStatus{node.getStatus(ctx)}}, nil
	case pb.AdminQuery_ADMIN_QUERY_SITE_STATUS:
		return node.getSiteStatus(ctx), nil
	default:
		return nil, fmt.Errorf("this node does not know the admin query %v", query)
	}
}

// getReportedMap omits the removed sites unless the node serves. It may run on a wrong disk, and a command completes each removal that it learns of.
func (node *Node) getReportedMap() *pb.SiteMap {
	siteMap := node.watcher.GetMap()
	if identity := node.host.GetIdentityStatus(); siteMap.RemovedSites != 0 && (!identity.IsServing || identity.NeedsRenewal) {
		siteMap = siteMap.CloneVT()
		siteMap.RemovedSites = 0
	}
	return siteMap
}

func (node *Node) getCapacity() *pb.Capacity {
	status := node.extents.GetStatus()
	capacity := &pb.Capacity{TotalBytes: uint64(status.CapacityBytes), AvailableBytes: uint64(max(0, status.AvailableBytes))}
	capacity.FragmentCount, capacity.FragmentBytes = node.sumUsage()
	capacity.TrashBytes, capacity.TrashRowBytes = node.sumTrashBytes()
	capacity.IncludesRows, capacity.AwaitsDiscard, capacity.AwaitsDisk = status.IncludesRows, status.AwaitsDiscard, status.AwaitsDisk
	return capacity
}

// getSiteCapacity divides the last reported capacity of the active nodes by the number of replicas.
func (node *Node) getSiteCapacity() *pb.Capacity {
	siteMap, peers, total := node.watcher.GetMap(), node.announcer.getPeers(), &pb.Capacity{}
	replicaCount := uint64(len(siteMap.MapGroup.Voters))
	totalBytes, availableBytes := map[uint32]uint64{}, map[uint32]uint64{}
	for _, member := range siteMap.Nodes {
		capacity := peers[member.Number].update.GetCapacity()
		if capacity.GetTotalBytes() > 0 && member.State == pb.SiteNodeState_SITE_NODE_STATE_ACTIVE {
			totalBytes[member.Number], availableBytes[member.Number] = capacity.GetTotalBytes(), capacity.GetAvailableBytes()
			total.FragmentCount += capacity.GetFragmentCount()
			total.FragmentBytes += capacity.GetFragmentBytes() / replicaCount
		}
	}
	total.TotalBytes = sitemap.ComputeDataBytes(siteMap, totalBytes)
	total.AvailableBytes = sitemap.ComputeDataBytes(siteMap, availableBytes)
	freed := sitemap.CountTrashAsAvailable(siteMap, func(number uint32) *pb.Capacity {
		if clock.Now().Sub(peers[number].heardAt) >= capacityReportDuration { // Other nodes lead its shards by now.
			return nil
		}
		return peers[number].update.GetCapacity()
	})
	for number, byteCount := range availableBytes {
		availableBytes[number] = max(byteCount, freed[number].GetAvailableBytes())
	}
	total.TrashBytes = sitemap.ComputeDataBytes(siteMap, availableBytes) - total.AvailableBytes
	total.FragmentCount /= max(1, replicaCount)
	return total
}

// getSiteStatus takes the newest map of the nodes that lead a group, because this node's disk may be empty or outdated.
// Without a leader, any stored map replaces the initial one, which lacks the added nodes.
func (node *Node) getSiteStatus(ctx context.Context) *pb.AdminResponse {
	siteMap, responses := node.getReportedMap(), map[uint32]*pb.AdminResponse{}
	node.addNodeStatuses(ctx, siteMap, responses)
	var leaderMap *pb.SiteMap
	isInitial := siteMap.Version == 0
	for _, response := range responses {
		if isInitial && response.Map.GetVersion() > siteMap.Version {
			siteMap = response.Map
		}
		if len(response.Nodes[0].Leaders) > 0 && response.Map.GetVersion() > leaderMap.GetVersion() {
			leaderMap = response.Map
		}
	}
	result := &pb.AdminResponse{Capacity: node.getSiteCapacity(), Map: cmp.Or(leaderMap, siteMap)}
	node.addNodeStatuses(ctx, result.Map, responses)
	for _, member := range result.Map.Nodes {
		result.Nodes = append(result.Nodes, responses[member.Number].Nodes[0])
	}
	return result
}

// addNodeStatuses asks the nodes of siteMap that responses lacks. Each response has one element in Nodes.
func (node *Node) addNodeStatuses(ctx context.Context, siteMap *pb.SiteMap, responses map[uint32]*pb.AdminResponse) {
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	var group sync.WaitGroup
	var numbers []uint32
	if siteMap.Version == 0 {
		numbers = node.listSiteNodes()
	}
	for _, member := range siteMap.Nodes {
		numbers = append(numbers, member.Number)
	}
	for _, number := range numbers {
		if responses[number] != nil {
			continue
		}
		added := &pb.AdminResponse{}
		responses[number] = added
		group.Go(func() {
			response, err := node.routeAdminRequest(ctx, &pb.AdminRequest{
				Site: node.site, Node: number, Kind: &pb.AdminRequest_Query{Query: pb.AdminQuery_ADMIN_QUERY_NODE_STATUS},
			})
			if len(response.GetNodes()) == 1 {
				added.Map, added.Nodes = response.Map, response.Nodes
			} else {
				added.Nodes = []*pb.NodeStatus{{Node: number, Error: fmt.Sprint(err), Degradation: node.watcher.GetDegradation(number)}}
			}
		})
	}
	group.Wait()
}

func (node *Node) getStatus(ctx context.Context) *pb.NodeStatus {
	comparisonContext, cancel := context.WithTimeout(ctx, extentComparisonTimeout)
	defer cancel()
	currentGroups := node.extents.ListCurrentGroups(comparisonContext)
	host, extents := node.host.GetStatus(), node.extents.GetStatus()
	shards := node.collectShardStatuses(ctx)
	status := &pb.NodeStatus{
		Node: node.number, IsVerified: host.IsVerified, Capacity: node.getCapacity(), MountCount: uint32(node.router.mounts.getCount()),
		ExtentBytes: uint64(extents.ReplicaBytes), CacheBytes: uint64(extents.CacheBytes), RequestCount: node.router.requestCount.Load(),
		Degradation: host.Degradation, CompleteExtentSets: node.learners.listCaughtUpGroups(), Mobility: sumMobilityCounters(shards),
		IncompleteSearchCount: uint64(extents.IncompleteSearchCount),
		RebuiltBytes:          uint64(extents.RebuiltBytes), RebuildBytesPerSecond: uint64(extents.RebuildBytesPerSecond),
	}
	status.Version, status.Disks = node.getVersion(), node.listDisks()
	status.Protections = node.listProtections(ctx)
	status.QueuedRepairCount = uint32(node.extents.GetQueuedRepairCount())
	status.LostExtentCount = uint32(node.extents.GetLostExtentCount())
	status.LaggingExtentSets = slices.DeleteFunc(slices.Clone(status.CompleteExtentSets), func(group uint32) bool { return slices.Contains(currentGroups, group) })
	status.Suspension, status.IsOutdated = node.admission.describeSuspension()
	ledGroups := node.announcer.listLedGroups()
	for _, group := range host.Groups {
		status.Replicas = append(status.Replicas, &pb.ReplicaStatus{
			Group: group.Group, Voters: group.ListDurableVoters(), VoterReplicaIds: group.DurableVoterIDs,
		})
		if !group.IsLeader || !slices.Contains(ledGroups, group.Group) {
			continue
		}
		leader := &pb.LeaderStatus{
			Group: group.Group, Term: group.Term, HealthyVoters: listHealthyVoters(group), VoterReplicaIds: group.VoterIDs,
			Members: listMembers(group, func(multiraft.Member) bool { return true }),
		}
		if group.Group != sitemap.MapGroup {
			shardStatus := shards[group.Group]
			leader.MovesInFlight, leader.Mobility = uint64(shardStatus.MovesInFlight), encodeMobility(&shardStatus)
		}
		status.Leaders = append(status.Leaders, leader)
	}
	for _, link := range node.gateway.GetLinkStatuses() {
		status.Links = append(status.Links, &pb.LinkStatus{
			PeerSite: link.Site, GatewayNode: link.GatewayNode, IsUp: link.IsUp, RelaySite: link.RelaySite,
			RoundTripNs: int64(link.RoundTripTime), SentBytes: uint64(sumCounts(link.SentBytes[:])),
			MigrationBytes: uint64(link.SentBytes[pb.Class_CLASS_MIGRATION]),
		})
	}
	return status
}

func sumCounts(counts []int64) (total int64) {
	for _, count := range counts {
		total += count
	}
	return total
}

// listHealthyVoters is meaningful only on the group's leader.
func listHealthyVoters(group multiraft.GroupStatus) []uint32 {
	return listMembers(group, func(member multiraft.Member) bool { return !member.IsLearner && member.IsActive && member.IsCaughtUp })
}

func listMembers(group multiraft.GroupStatus, isIncluded func(multiraft.Member) bool) (nodes []uint32) {
	for _, member := range group.Members {
		if isIncluded(member) {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

func encodeMobility(status *shard.Status) *pb.MobilityStatus {
	return &pb.MobilityStatus{
		MovesStaging: uint64(status.MovesStaging), MovesRecalling: uint64(status.MovesRecalling), MovesInTransfer: uint64(status.MovesInTransfer),
		MoveLogEnd: status.MoveLogEnd, PulledMoveCount: status.PulledMoveCount,
	}
}

func (node *Node) getSiteName(site uint32) string { return node.getConfig().GetSiteName(site) }
