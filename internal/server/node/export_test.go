package node

import (
	"runtime"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// RecordObjection acts as a shard that has detected a rollback.
func (node *Node) RecordObjection(site uint32) { node.admission.recordLastingObjection(site) }

// IsVerified is pb.NodeStatus.is_verified, for a node that its site does not know.
func (node *Node) IsVerified() bool { return node.host.GetStatus().IsVerified }

// ApplyRunOfCopy applies the update in which node number announces a new run from a copied disk without an admission.
// It returns false, and applies nothing, until that node has agreed and has sent a history.
func (node *Node) ApplyRunOfCopy(number uint32) bool {
	peer := node.announcer.getPeers()[number]
	if !peer.isAgreed || peer.update.History == nil {
		return false
	}
	update := peer.update.CloneVT()
	update.Admission, update.DiskState = &pb.SiteAdmission{}, pb.DiskState_DISK_STATE_COPIED
	update.History.Tick += 1000
	update.History.Runs = append(update.History.Runs, &pb.SiteRun{Id: 1, FirstTick: update.History.Tick})
	peer.update = update
	node.announcer.applyUpdate(peer)
	return true
}

// ToggleDegradation changes the announced health while the announcer builds an update, delay after that was requested.
func (node *Node) ToggleDegradation(delay time.Duration) {
	var degradation *pb.Degradation
	if !node.IsDegraded() {
		degradation = &pb.Degradation{Cause: pb.HealthCause_HEALTH_CAUSE_CPU}
	}
	node.announcer.updateAll()
	for start := time.Now(); time.Since(start) < delay; {
		runtime.Gosched()
	}
	node.announceHealth(degradation)
}

// IsDegraded reports the health that the node must announce.
func (node *Node) IsDegraded() bool { return node.isDegraded(node.number) }

// CountLedGroups includes the site map group.
func (node *Node) CountLedGroups() int { return len(node.announcer.listLedGroups()) }

// AddStrayRow makes the node's replica of shard differ from all others, from its next command on.
func (node *Node) AddStrayRow(shard uint32) {
	replica := node.replicas[shard].Load()
	replica.Post(func() { replica.group.GetReader().(kv.Store).Set([]byte{0xff, byte(node.number)}, []byte{1}) })
}

// IsLeading reports whether the node leads shard.
func (node *Node) IsLeading(shard uint32) bool { return node.router.getLeadingReplica(shard) != nil }
