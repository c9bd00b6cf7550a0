package diskidentity

import (
	"cmp"
	"slices"
)

// peer is another node of the site. It is kept after the node has left, because a record of its
// disk must outlive its membership.
type peer struct {
	node      uint32
	isListed  bool // is one of the configured peers
	isRemoved bool // the site map lists it as removed

	// record is the newest state of its disk that the peer has reported. Only a descendant replaces it.
	record           DiskPosition
	servedRecord     DiskPosition // is the newest record from a time when the peer was admitted
	isUnmetSinceCopy bool         // is that of pb.RaftPeerRecord
	isRecordChanged  bool         // the log has an older copy

	agreement
}

// getPeer returns the peer with number, which it creates if necessary.
func (machine *Machine) getPeer(number uint32) *peer {
	index, found := slices.BinarySearchFunc(machine.peers, number, func(remote *peer, number uint32) int {
		return cmp.Compare(remote.node, number)
	})
	if !found {
		machine.peers = slices.Insert(machine.peers, index, &peer{node: number})
	}
	return machine.peers[index]
}

// AddPeer includes a node that need not be listed, such as a member of a stored group, in the records.
func (machine *Machine) AddPeer(number uint32) { machine.getPeer(number) }

// SetPeers replaces the nodes of the site, which may include this one.
func (machine *Machine) SetPeers(nodes []uint32) {
	for _, remote := range machine.peers {
		remote.isListed = false
	}
	for _, number := range nodes {
		if number != machine.config.Node {
			machine.getPeer(number).isListed = true
		}
	}
}

// SetRemovedPeers replaces the nodes that the site map lists as removed.
func (machine *Machine) SetRemovedPeers(nodes []uint32) {
	for _, remote := range machine.peers {
		remote.isRemoved = false
	}
	for _, number := range nodes {
		machine.getPeer(number).isRemoved = true
	}
}

// IterateListedPeers yields the other nodes of SetPeers in ascending order.
func (machine *Machine) IterateListedPeers(yield func(node uint32) bool) {
	for _, remote := range machine.peers {
		if remote.isListed && !yield(remote.node) {
			return
		}
	}
}

// GetPeerIncarnation returns the newest incarnation that this disk has recorded of node number, or EmptyIncarnation.
func (machine *Machine) GetPeerIncarnation(number uint32) uint64 {
	return machine.getPeer(number).record.Incarnation
}

// GetAgreedRunID returns the last run of node number with which this node has agreed, or 0.
func (machine *Machine) GetAgreedRunID(number uint32) uint64 {
	return machine.getPeer(number).agreedRunID
}

// NeedsVerdict reports whether the incarnation of node number is unknown, or the two nodes do not agree.
func (machine *Machine) NeedsVerdict(number uint32) bool {
	remote := machine.getPeer(number)
	return remote.record.Incarnation == EmptyIncarnation || !remote.isAgreed()
}
