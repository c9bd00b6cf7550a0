package sitemap

import (
	"fmt"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// mapKey is the row of the pb.SiteMap.
var mapKey = []byte("map")

// Load returns the map that the map group has committed, or nil before the first commit.
func Load(reader kv.Reader) *pb.SiteMap {
	value, found := reader.Get(mapKey)
	if !found {
		return nil
	}
	return decodeCommitted(value, new(pb.SiteMap))
}

// ApplyCommand applies a log entry of the map group that is an encoded pb.SiteMap. It stores
// that map, and returns true, if it is the successor of the stored one.
func ApplyCommand(store kv.Store, command []byte) bool {
	if decodeCommitted(command, new(pb.SiteMap)).Version != Load(store).GetVersion()+1 {
		return false
	}
	store.Set(mapKey, slices.Clone(command))
	return true
}

func decodeCommitted[Message interface{ UnmarshalVT([]byte) error }](encoded []byte, message Message) Message {
	if err := message.UnmarshalVT(encoded); err != nil {
		panic(fmt.Errorf("decode committed %T: %w", message, err))
	}
	return message
}

// ApplyChange returns the next version of current with change made.
func ApplyChange(current *pb.SiteMap, change *pb.MembershipChange) (*pb.SiteMap, error) {
	next := current.CloneVT()
	next.Version++
	if next.RemovedSites |= change.RemovedSites; next.RemovedSites&(1<<next.Site|1) != 0 {
		return nil, fmt.Errorf("site %d cannot remove itself or site 0", next.Site)
	}
	if err := raiseFormats(next, change.Formats); err != nil {
		return nil, err
	}
	if err := AddEvictions(next, change.Evictions); err != nil {
		return nil, err
	}
	for _, added := range change.AddedNodes {
		if err := addNode(next, added); err != nil {
			return nil, err
		}
	}
	var err error
	switch {
	case change.DrainedNode != 0:
		err = drainNode(next, change.DrainedNode)
	case change.ReactivatedNode != 0:
		err = setNodeState(next, change.ReactivatedNode, pb.SiteNodeState_SITE_NODE_STATE_ACTIVE)
	case change.LabelledNode != 0:
		err = setNodeRack(next, change.LabelledNode, change.Rack)
	case change.RemovedNode != 0:
		err = removeNode(next, change.RemovedNode)
	}
	if err != nil {
		return nil, err
	}
	return next, nil
}

func addNode(siteMap *pb.SiteMap, added *pb.AddedNode) error {
	if siteMap.RemovedSites&(1<<added.Site) != 0 {
		return fmt.Errorf("site number %d belonged to a removed site and cannot be reused", added.Site)
	}
	if slices.Contains(siteMap.RemovedNodes, added.Number) {
		return fmt.Errorf("node number %d belonged to a removed node and cannot be reused", added.Number)
	}
	index := slices.IndexFunc(siteMap.AddedNodes, func(node *pb.AddedNode) bool { return node.Number == added.Number })
	if index < 0 {
		siteMap.AddedNodes = append(siteMap.AddedNodes, added)
	} else if known := siteMap.AddedNodes[index]; known.Name != added.Name || known.Site != added.Site {
		return fmt.Errorf("node number %d already belongs to node %q", added.Number, known.Name)
	} else if known.Address != added.Address {
		return fmt.Errorf("node %q was added with address %q: remove it and add one with another name, "+
			"or give every node and mount the new cluster file and restart them", known.Name, known.Address)
	} else {
		// Only gateways dial it, and they follow the map. A mount keeps the first address that it learns.
		known.WanAddress = added.WanAddress
	}
	if added.Site == siteMap.Site && FindNode(siteMap, added.Number) == nil {
		siteMap.Nodes = append(siteMap.Nodes, &pb.SiteNode{Number: added.Number, Rack: added.Rack, ConfiguredRack: added.Rack})
		sortNodes(siteMap)
	}
	return nil
}

func drainNode(siteMap *pb.SiteMap, number uint32) error {
	if err := setNodeState(siteMap, number, pb.SiteNodeState_SITE_NODE_STATE_DRAINING); err != nil {
		return err
	}
	return CheckDrain(siteMap, number)
}

// CheckDrain fails if too few nodes are active to take the replicas of the draining node number.
func CheckDrain(siteMap *pb.SiteMap, number uint32) error {
	activeCount := 0
	for _, node := range siteMap.Nodes {
		if node.State == pb.SiteNodeState_SITE_NODE_STATE_ACTIVE {
			activeCount++
		}
	}
	if required := len(siteMap.MapGroup.Voters); activeCount < required {
		return fmt.Errorf("draining node %d would leave %d active nodes for %d replicas: add a node first", number, activeCount, required)
	}
	return nil
}

func setNodeState(siteMap *pb.SiteMap, number uint32, state pb.SiteNodeState) error {
	return changeNode(siteMap, number, func(node *pb.SiteNode) { node.State = state })
}

func setNodeRack(siteMap *pb.SiteMap, number uint32, rack string) error {
	if err := cluster.CheckRack("rack", rack); err != nil {
		return err
	}
	return changeNode(siteMap, number, func(node *pb.SiteNode) { node.Rack = rack })
}

func changeNode(siteMap *pb.SiteMap, number uint32, change func(*pb.SiteNode)) error {
	node := FindNode(siteMap, number)
	if node == nil {
		return fmt.Errorf("node %d is not a member of site %d", number, siteMap.Site)
	}
	change(node)
	return nil
}

func removeNode(siteMap *pb.SiteMap, number uint32) error {
	if replicaCount := CountReplicas(siteMap, number); replicaCount > 0 {
		return fmt.Errorf("node %d still has %d replicas: drain it first", number, replicaCount)
	}
	siteMap.Nodes = slices.DeleteFunc(siteMap.Nodes, func(node *pb.SiteNode) bool { return node.Number == number })
	siteMap.AddedNodes = slices.DeleteFunc(siteMap.AddedNodes, func(node *pb.AddedNode) bool { return node.Number == number })
	if !slices.Contains(siteMap.RemovedNodes, number) {
		siteMap.RemovedNodes = append(siteMap.RemovedNodes, number)
	}
	return nil
}

// CountReplicas returns the number of groups, the map group included, that have their state or their extents on node.
func CountReplicas(siteMap *pb.SiteMap, node uint32) (replicaCount int) {
	for _, group := range ListGroups(siteMap) {
		if StoresGroup(siteMap, group, node) {
			replicaCount++
		}
	}
	return replicaCount
}
