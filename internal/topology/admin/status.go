package admin

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/health"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// Status is the state of a cluster. Its totals cover the reachable sites, and count a site map as a shard.
type Status struct {
	Cluster               string       `json:"cluster"`
	Sites                 []SiteStatus `json:"sites"`
	Links                 []LinkStatus `json:"links"`
	MovesInFlight         uint64       `json:"moves_in_flight"`
	UnderReplicatedShards int          `json:"under_replicated_shards"`
	// Protections has the policies of the directories that the reachable sites own.
	Protections []Protection `json:"protections"`
	// SitesWithUnknownProtections do not serve, so Protections may lack their policies.
	SitesWithUnknownProtections []string `json:"sites_with_unknown_protections,omitempty"`
	// RunningRemovedSites have answered, although another site reports their removal. That site may run on wrong disks.
	RunningRemovedSites []string `json:"running_removed_sites,omitempty"`
}

// SiteStatus is the state of one site. If Error is set, only Name, Number and Health are.
type SiteStatus struct {
	Name        string `json:"name"`
	Number      uint32 `json:"number"`
	IsReachable bool   `json:"reachable"`
	Error       string `json:"error,omitempty"`
	Health      Health `json:"health"`
	// Suspension, if not empty, is why the site serves nothing although its nodes run.
	Suspension string `json:"suspension,omitempty"`
	// IsOutdated means that the site needs other disks, or an administrator's acceptance of these.
	IsOutdated bool `json:"outdated"`
	// UnknownTo has the serving sites that lack this one, after a restore or a failed "site add". Only GetStatus sets it, also with Error.
	UnknownTo []string `json:"unknown_to,omitempty"`
	// CapacityBytes and AvailableBytes count file data, with replication taken into account.
	CapacityBytes  uint64   `json:"capacity_bytes"`
	AvailableBytes uint64   `json:"available_bytes"`
	MovesInFlight  uint64   `json:"moves_in_flight"`
	Mobility       Mobility `json:"mobility"`
	// UnderReplicatedShards have a replica of their metadata or of their extents that is silent or behind.
	UnderReplicatedShards []uint32 `json:"under_replicated_shards"`
	// IsMapUnderReplicated means the same for the site map.
	IsMapUnderReplicated bool `json:"site_map_under_replicated"`
	// ShardsLackingVoters are those of them whose metadata has such a replica. They include LeaderlessShards.
	ShardsLackingVoters []uint32 `json:"shards_lacking_voters"`
	// ShardsCopyingExtents have a node that is still receiving their extents.
	ShardsCopyingExtents []uint32 `json:"shards_copying_extents"`
	LeaderlessShards     []uint32 `json:"leaderless_shards"`
	// RebalancingShardCount counts the shards with a replica on its way to another node.
	RebalancingShardCount int `json:"rebalancing_shards"`
	// Rebuild is nil unless file data is being copied from dead or draining nodes, or to empty disks.
	Rebuild *Rebuild `json:"rebuild,omitempty"`
	// ExtentGroupCount is the number of units in which the site places its file data.
	ExtentGroupCount int `json:"extent_groups"`
	// RackViolations is empty once the replicas are spread over the racks as far as possible.
	RackViolations []RackViolation `json:"rack_violations"`
	Nodes          []NodeStatus    `json:"nodes"`

	Map         *pb.SiteMap `json:"-"`
	links       []LinkStatus
	protections []*pb.ProtectionStatus
	// linkedSites is the bit set of the sites that any leader of its groups knows. Other nodes may have an old site map.
	linkedSites uint32
}

// NodeStatus is the state of one node.
type NodeStatus struct {
	Name   string `json:"id"`
	Number uint32 `json:"number"`
	Rack   string `json:"rack,omitempty"`
	// State is "up", "degraded", "down", or "starting" until the node's peers have confirmed its disk.
	State string `json:"state"`
	Error string `json:"error,omitempty"`
	// Suspension is why the node serves nothing, if that needs an administrator.
	Suspension string `json:"suspension,omitempty"`
	// Degradation is set while the node is too slow for its roles or cannot write its state. For a node
	// that is down, it is the last one that the node announced.
	Degradation *Degradation `json:"degraded,omitempty"`
	// Membership is "active", "draining", or "dead" once the node's replicas are being replaced.
	Membership string `json:"membership"`
	// HasUncopiedData means that the node is down or was replaced, and may have the only replicas of some file data.
	HasUncopiedData bool `json:"uncopied_data,omitempty"`
	// ReplicaCount counts the groups whose state or extents the site map assigns to the node, or that still include it.
	ReplicaCount   int    `json:"replicas"`
	LeaderCount    int    `json:"leaders"`
	MountCount     uint32 `json:"mounts"`
	CapacityBytes  uint64 `json:"capacity_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	ExtentBytes    uint64 `json:"extent_bytes"`
	CacheBytes     uint64 `json:"cache_bytes"`
	// Disks is empty for a node that is down.
	Disks []DiskStatus `json:"disks"`
	// QueuedRepairCount is that of pb.NodeStatus.
	QueuedRepairCount uint32 `json:"queued_repairs"`
	// LostExtentCount is that of pb.NodeStatus.
	LostExtentCount uint32 `json:"lost_extents"`
	// RequestCount counts the requests of mounts since the node started, without heartbeats.
	RequestCount uint64 `json:"requests"`
	// IncompleteSearchCount is that of pb.NodeStatus.
	IncompleteSearchCount uint64 `json:"-"`
	NodeVersion
}

// Degradation is why a node holds no role.
type Degradation struct {
	// Cause is "write_failure", "cpu", "disk", "read", "apply", "network" or "loss".
	Cause  string `json:"cause"`
	Detail string `json:"detail"`
}

// LinkStatus is one direction of a WAN link, as its source site sees it.
type LinkStatus struct {
	From    string `json:"from"`
	To      string `json:"to"`
	Gateway string `json:"gateway"`
	IsUp    bool   `json:"up"`
	// Relay is the site that carries the traffic while the link is down.
	Relay           string  `json:"relay,omitempty"`
	RoundTripMillis float64 `json:"rtt_ms"`
	SentBytes       uint64  `json:"sent_bytes"`
	// MigrationBytes is the part of SentBytes that copied extents for handoffs.
	MigrationBytes uint64 `json:"migration_bytes"`
}

// GetStatus asks all sites at once. A site that does not answer is reported as unreachable.
func (client *Client) GetStatus(ctx context.Context) *Status {
	var reachableSites atomic.Uint32
	config := client.GetConfig()
	status := &Status{Cluster: config.Name, Links: []LinkStatus{}}
	status.Sites = askAllSites(client, func(number uint32) SiteStatus {
		site := client.GetSiteStatus(ctx, number)
		if site.IsReachable {
			reachableSites.Or(1 << number)
		}
		return site
	})
	status.Protections = client.summarizeProtections(status.Sites)
	for _, site := range config.Sites {
		if reachableSites.Load()&client.GetConfig().GetRemovedSiteMask()&(1<<site.Number) != 0 {
			status.RunningRemovedSites = append(status.RunningRemovedSites, site.Name)
		}
	}
	for index, site := range status.Sites {
		for _, other := range status.Sites {
			if other.lacksSite(site.Number) {
				status.Sites[index].UnknownTo = append(status.Sites[index].UnknownTo, other.Name)
			}
		}
		status.Sites[index].Health = status.Sites[index].assessHealth()
		status.Links = append(status.Links, site.links...)
		status.MovesInFlight += site.MovesInFlight
		status.UnderReplicatedShards += len(site.UnderReplicatedShards)
		if site.IsMapUnderReplicated {
			status.UnderReplicatedShards++
		}
	}
	status.assessProtections()
	return status
}

// GetSiteStatus returns the state of one site.
func (client *Client) GetSiteStatus(ctx context.Context, site uint32) (status SiteStatus) {
	defer func() { status.Health = status.assessHealth() }()
	status = SiteStatus{
		Name: client.GetSiteName(site), Number: site,
		UnderReplicatedShards: []uint32{}, ShardsLackingVoters: []uint32{}, ShardsCopyingExtents: []uint32{},
		LeaderlessShards: []uint32{}, Nodes: []NodeStatus{}, RackViolations: []RackViolation{},
	}
	response, err := client.sendQuery(ctx, site, pb.AdminQuery_ADMIN_QUERY_SITE_STATUS)
	if err != nil {
		status.Error = err.Error()
		return status
	}
	status.IsReachable, status.Map = true, response.Map
	status.CapacityBytes, status.AvailableBytes = response.Capacity.GetTotalBytes(), response.Capacity.GetAvailableBytes()
	leaders := findLeaders(response.Nodes)
	status.summarizeShards(leaders, response.Nodes)
	client.summarizePlacement(&status)
	status.Rebuild = summarizeRebuild(response.Map, response.Nodes)
	status.Suspension = findSuspension(response.Nodes, len(status.LeaderlessShards) < len(response.Map.GetShards()))
	status.IsOutdated = status.Suspension != "" && slices.ContainsFunc(response.Nodes, (*pb.NodeStatus).GetIsOutdated)
	status.IsMapUnderReplicated = lacksVoter(leaders[sitemap.MapGroup], response.Map.GetMapGroup(), response.Nodes)
	for _, node := range response.Nodes {
		for _, link := range node.Links {
			if len(node.Leaders) > 0 {
				status.linkedSites |= 1 << link.PeerSite
			}
		}
		status.Mobility.addCounters(node.Mobility)
		status.protections = append(status.protections, node.Protections...)
		status.Nodes = append(status.Nodes, client.summarizeNode(node, response, leaders))
	}
	status.links = client.summarizeLinks(status.Name, response.Nodes)
	return status
}

func (status SiteStatus) isServing() bool {
	return status.IsReachable && status.Suspension == "" && len(status.LeaderlessShards) == 0
}

// lacksSite reports whether this site serves without knowing the other site number.
func (status SiteStatus) lacksSite(number uint32) bool {
	return status.isServing() && number != status.Number && status.linkedSites&(1<<number) == 0
}

// GetNode returns the status of a node, or the zero value if the site has no such node.
func (status SiteStatus) GetNode(number uint32) NodeStatus {
	for _, node := range status.Nodes {
		if node.Number == number {
			return node
		}
	}
	return NodeStatus{}
}

// findSuspension returns "" if any node serves, and otherwise the most detailed cause. A node that is still
// admitted serves nothing if no shard has a leader because its peers are not.
func findSuspension(nodes []*pb.NodeStatus, hasLeader bool) (cause string) {
	isOutdated := false
	isBlocked := !hasLeader && slices.ContainsFunc(nodes, func(node *pb.NodeStatus) bool { return node.IsVerified && node.Suspension != "" })
	for _, node := range nodes {
		if node.Error == "" && node.Suspension == "" && !isBlocked {
			return ""
		}
		if node.IsOutdated && !isOutdated || node.IsOutdated == isOutdated && len(node.Suspension) > len(cause) {
			cause, isOutdated = node.Suspension, node.IsOutdated
		}
	}
	// An acceptance overrules no objection.
	for _, node := range nodes {
		if strings.Contains(cause, UnprovenDisksCause) && strings.Contains(node.Suspension, ObjectionCause) {
			return node.Suspension
		}
	}
	return cause
}

// findLeaders keeps the highest term of each group.
func findLeaders(nodes []*pb.NodeStatus) map[uint32]*pb.LeaderStatus {
	leaders := map[uint32]*pb.LeaderStatus{}
	for _, node := range nodes {
		for _, leader := range node.Leaders {
			if leader.Term > leaders[leader.Group].GetTerm() {
				leaders[leader.Group] = leader
			}
		}
	}
	return leaders
}

func (status *SiteStatus) summarizeShards(leaders map[uint32]*pb.LeaderStatus, nodes []*pb.NodeStatus) {
	// An extent group is reported with the shard from which it was split.
	shardCount := uint32(len(status.Map.GetShards()))
	lacksExtents, isCopying, isMoving := make([]bool, shardCount), make([]bool, shardCount), make([]bool, shardCount)
	for group, set := range sitemap.ListExtentSets(status.Map) {
		shard := group % shardCount
		completeCount, incompleteCount := countExtentVoters(group, set, nodes)
		lacksExtents[shard] = lacksExtents[shard] || completeCount < len(sitemap.ListTargetVoters(set)) || len(set.UncopiedVoters) > 0
		isCopying[shard] = isCopying[shard] || set.Learner != 0 || incompleteCount > 0
		isMoving[shard] = isMoving[shard] || set.Learner != 0
	}
	for index, set := range status.Map.GetShards() {
		shard := uint32(index)
		leader := leaders[shard]
		status.MovesInFlight += leader.GetMovesInFlight()
		status.Mobility.addLeader(leader)
		if leader == nil {
			status.LeaderlessShards = append(status.LeaderlessShards, shard)
		}
		isLackingVoter := lacksVoter(leader, set, nodes)
		if isLackingVoter {
			status.ShardsLackingVoters = append(status.ShardsLackingVoters, shard)
		}
		if isLackingVoter || lacksExtents[shard] {
			status.UnderReplicatedShards = append(status.UnderReplicatedShards, shard)
		}
		if isCopying[shard] {
			status.ShardsCopyingExtents = append(status.ShardsCopyingExtents, shard)
		}
		if set.Learner != 0 || isMoving[shard] {
			status.RebalancingShardCount++
		}
	}
}

// countExtentVoters counts the running voters of set that have all extents of group, and those that are being rebuilt.
func countExtentVoters(group uint32, set *pb.ReplicaSet, nodes []*pb.NodeStatus) (completeCount, incompleteCount int) {
	for _, node := range nodes {
		if !node.IsVerified || !slices.Contains(set.Voters, node.Node) {
			continue
		}
		if !slices.Contains(node.CompleteExtentSets, group) {
			incompleteCount++
		} else if !slices.Contains(node.LaggingExtentSets, group) {
			completeCount++
		}
	}
	return completeCount, incompleteCount
}

// lacksVoter reports whether the group of leader might not survive a power loss with the loss of one more disk. It does
// if all its voters are healthy, are as many as set is to have, and would count just each other after a restart.
func lacksVoter(leader *pb.LeaderStatus, set *pb.ReplicaSet, nodes []*pb.NodeStatus) bool {
	isCurrent := func(replica *pb.ReplicaStatus) bool {
		return replica.Group == leader.Group && slices.Equal(replica.VoterReplicaIds, leader.VoterReplicaIds)
	}
	voterCount := 0
	for _, node := range nodes {
		if slices.Contains(leader.GetHealthyVoters(), node.Node) && !isFailing(node) && slices.ContainsFunc(node.Replicas, isCurrent) {
			voterCount++
		}
	}
	return voterCount < max(len(sitemap.ListTargetVoters(set)), len(leader.GetVoterReplicaIds()))
}

// includesNode reports whether the group of leader has node as a member, or would count it as a voter after a power loss.
func includesNode(leader *pb.LeaderStatus, node uint32, nodes []*pb.NodeStatus) bool {
	countsNode := func(replica *pb.ReplicaStatus) bool {
		return replica.Group == leader.Group && slices.Contains(replica.Voters, node)
	}
	memberCount := 0
	for _, member := range nodes {
		if slices.Contains(leader.GetMembers(), member.Node) && slices.ContainsFunc(member.Replicas, countsNode) {
			memberCount++
		}
	}
	return slices.Contains(leader.GetMembers(), node) || memberCount > 0 && 2*memberCount >= len(leader.VoterReplicaIds)
}

func (client *Client) summarizeNode(node *pb.NodeStatus, site *pb.AdminResponse, leaders map[uint32]*pb.LeaderStatus) NodeStatus {
	siteMap := site.Map
	membership := sitemap.FindNode(siteMap, node.Node).GetState().String()
	status := NodeStatus{
		Name: client.GetNodeName(node.Node), Number: node.Node, Rack: sitemap.FindNode(siteMap, node.Node).GetRack(), State: "up", Error: node.Error,
		Membership: strings.ToLower(strings.TrimPrefix(membership, "SITE_NODE_STATE_")), LeaderCount: len(node.Leaders),
		MountCount: node.MountCount, ExtentBytes: node.ExtentBytes, CacheBytes: node.CacheBytes, RequestCount: node.RequestCount,
		IncompleteSearchCount: node.IncompleteSearchCount, QueuedRepairCount: node.QueuedRepairCount, LostExtentCount: node.LostExtentCount,
		CapacityBytes: node.Capacity.GetTotalBytes(), AvailableBytes: node.Capacity.GetAvailableBytes(),
	}
	status.NodeVersion, status.Disks = summarizeVersion(node.Version), summarizeDisks(node.Disks)
	if node.IsOutdated {
		status.Suspension = node.Suspension
	}
	if degradation := node.Degradation; degradation != nil {
		status.Degradation = &Degradation{Cause: health.FormatCause(degradation.Cause), Detail: health.FormatDegradation(degradation)}
	}
	switch {
	case node.Error != "":
		status.State = "down"
	case !node.IsVerified:
		status.State = "starting"
	case node.Degradation != nil:
		status.State = "degraded"
	}
	for group, set := range sitemap.ListExtentSets(siteMap) {
		if !sitemap.HasReplica(set, node.Node) {
			continue
		}
		completeCount := 0
		for _, voter := range site.Nodes {
			if slices.Contains(voter.CompleteExtentSets, group) {
				completeCount++
			}
		}
		// The voters that are down or incomplete may have been a write quorum.
		isNeededVoter := node.Error != "" && slices.Contains(set.GetVoters(), node.Node) && 2*completeCount < len(set.Voters)
		status.HasUncopiedData = status.HasUncopiedData || isNeededVoter || slices.Contains(set.GetUncopiedVoters(), node.Node)
	}
	for _, group := range sitemap.ListGroups(siteMap) {
		if sitemap.StoresGroup(siteMap, group, node.Node) || includesNode(leaders[group], node.Node, site.Nodes) {
			status.ReplicaCount++
		}
	}
	return status
}

// summarizeLinks takes each link's state from its gateway and sums the bytes of all nodes.
func (client *Client) summarizeLinks(siteName string, nodes []*pb.NodeStatus) (links []LinkStatus) {
	for _, peer := range client.GetConfig().Sites {
		var view *pb.LinkStatus
		var sentBytes, migrationBytes uint64
		for _, node := range nodes {
			for _, link := range node.Links {
				if link.PeerSite != peer.Number {
					continue
				}
				sentBytes += link.SentBytes
				migrationBytes += link.MigrationBytes
				if view == nil || link.GatewayNode == node.Node {
					view = link
				}
			}
		}
		if view == nil {
			continue
		}
		link := LinkStatus{
			From: siteName, To: peer.Name, Gateway: client.GetNodeName(view.GatewayNode), IsUp: view.IsUp, SentBytes: sentBytes, MigrationBytes: migrationBytes,
			RoundTripMillis: float64(time.Duration(view.RoundTripNs).Microseconds()) / 1000,
		}
		if view.RelaySite != 0 {
			link.Relay = client.GetSiteName(view.RelaySite)
		}
		links = append(links, link)
	}
	return links
}
