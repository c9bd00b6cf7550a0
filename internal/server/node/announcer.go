package node

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	// reportInterval is how often a node proves to the leader of the map group that it is alive.
	reportInterval = 500 * time.Millisecond
	// broadcastInterval is how old another node's record of this node's capacity may be.
	broadcastInterval = 5 * time.Second
)

// peerRecord is the last update of another node of the site.
type peerRecord struct {
	update *pb.SiteUpdate
	// firstUpdate is the first that this process has received from the process that sent update.
	firstUpdate *pb.SiteUpdate
	// isLate means that this node was admitted before firstUpdate.
	isLate bool
	// heardAt is the time of the last update with which the node took part in its groups, or 0.
	heardAt clock.Instant
	// isAgreed means that its disk and this node's belong to one history. Only then has all of update been applied.
	isAgreed bool
}

// announcer exchanges pb.SiteUpdate messages. It pushes this node's leaderships and site map to the
// site's nodes and to subscribed mounts when they change and on each new connection, so nobody polls.
// One goroutine numbers and sends all updates.
type announcer struct {
	node *Node
	wake chan struct{}
	// processID and lastSequence number the updates. Only the sender uses them.
	processID, lastSequence uint64
	// lastRole is that of the last update.
	lastRole announcedRole

	mutex sync.Mutex
	// terms has the groups that this node leads.
	terms map[uint32]uint64
	peers map[uint32]peerRecord
	// peerVersions has the map version that each node has announced on its current connection.
	peerVersions map[uint32]uint64
	// subscribers has the map version that was last sent on each mount connection.
	subscribers map[*transport.Conn]uint64
	// hasChanged means that everybody needs an update; dueNodes and dueSubscribers, that these do.
	hasChanged     bool
	dueNodes       map[uint32]bool
	dueSubscribers map[*transport.Conn]bool
}

// announcedRole is the part of an update that the node's identity decides.
type announcedRole struct {
	verifiedRunID        uint64
	isServing, sharesMap bool
	diskState            pb.DiskState
}

func newAnnouncer(node *Node) *announcer {
	return &announcer{
		node: node, processID: rand.Uint64(), wake: make(chan struct{}, 1), terms: map[uint32]uint64{}, peers: map[uint32]peerRecord{},
		subscribers: map[*transport.Conn]uint64{}, peerVersions: map[uint32]uint64{}, dueNodes: map[uint32]bool{}, dueSubscribers: map[*transport.Conn]bool{},
	}
}

// modifyState runs change under the mutex and then wakes the sender.
func (announcer *announcer) modifyState(change func()) {
	announcer.mutex.Lock()
	change()
	announcer.mutex.Unlock()
	sendWakeup(announcer.wake)
}

func (announcer *announcer) setLeadership(group uint32, term uint64, isLeader bool) {
	announcer.modifyState(func() {
		announcer.hasChanged = true
		if isLeader {
			announcer.terms[group] = term
		} else {
			delete(announcer.terms, group)
		}
	})
}

func (announcer *announcer) listLedGroups() []uint32 {
	announcer.mutex.Lock()
	defer announcer.mutex.Unlock()
	return slices.Sorted(maps.Keys(announcer.terms))
}

func (announcer *announcer) updateAll() {
	announcer.modifyState(func() { announcer.hasChanged = true })
}

func (announcer *announcer) updateNode(node uint32) {
	announcer.modifyState(func() { announcer.dueNodes[node] = true })
}

// greetNode sends the map too: the node may have lost its disk, and cannot say so if it does not know this node.
func (announcer *announcer) greetNode(node uint32) {
	announcer.modifyState(func() { announcer.dueNodes[node], announcer.peerVersions[node] = true, 0 })
}

func (announcer *announcer) forgetAgreements() {
	announcer.modifyState(func() {
		for number, record := range announcer.peers {
			record.isAgreed = false
			announcer.peers[number] = record
		}
	})
}

// restartPeerRecords treats the last update of each peer as its first, as if this process had just started.
func (announcer *announcer) restartPeerRecords() {
	announcer.modifyState(func() {
		for number, record := range announcer.peers {
			record.firstUpdate, record.isLate = record.update, false
			announcer.peers[number] = record
		}
	})
}

func (announcer *announcer) updateSubscribers() {
	announcer.modifyState(announcer.markSubscribersLocked)
}

func (announcer *announcer) markSubscribersLocked() {
	for conn := range announcer.subscribers {
		announcer.dueSubscribers[conn] = true
	}
}

func (announcer *announcer) addSubscriber(conn *transport.Conn) {
	announcer.modifyState(func() {
		if _, isSubscribed := announcer.subscribers[conn]; !isSubscribed {
			announcer.subscribers[conn] = 0
			context.AfterFunc(conn.Context(), func() { announcer.modifyState(func() { delete(announcer.subscribers, conn) }) })
		}
		announcer.dueSubscribers[conn] = true
	})
}

// receiveUpdate handles the update of another node.
func (announcer *announcer) receiveUpdate(conn *transport.Conn, payload []byte) error {
	sender, siteMap := conn.GetPeerIdentity().Node, announcer.node.watcher.GetMap()
	update := &pb.SiteUpdate{}
	if err := update.UnmarshalVT(payload); err != nil {
		return err
	}
	if slices.Contains(siteMap.RemovedNodes, sender) {
		announcer.answerRemovedNode(conn, update, siteMap)
		return nil
	}
	update.Node = sender
	announcer.node.lan.shareConn(conn)
	announcer.node.space.recordCapacity(sender, update.Capacity)
	announcer.mutex.Lock()
	record := announcer.peers[sender]
	if record.update = update; record.firstUpdate == nil || record.firstUpdate.ProcessId != update.ProcessId {
		record.firstUpdate, record.isLate = update, announcer.node.admission.isServing()
	}
	if record.isAgreed = announcer.peers[sender].isAgreed && announcer.peers[sender].update.VerifiedRunId == update.VerifiedRunId; update.VerifiedRunId != 0 {
		record.heardAt = clock.Now()
	}
	announcer.peers[sender], announcer.peerVersions[sender] = record, update.MapVersion
	if slices.Contains(update.Map.GetRemovedNodes(), announcer.node.number) {
		announcer.peerVersions[sender] = 0 // It sends this node no updates, so it could not ask for the map of its renewal.
	}
	announcer.mutex.Unlock()
	announcer.applyUpdate(record)
	if update.MapVersion < siteMap.Version && sharesMap(announcer.node.identity.Load()) {
		announcer.updateNode(sender)
	}
	return nil
}

// answerRemovedNode tells the sender of update to exit, because nobody dials a removed node. One that serves in another
// history does not obey that, so it also gets a verdict, which shows whether its disk lacks a state that this node has seen.
func (announcer *announcer) answerRemovedNode(conn *transport.Conn, update *pb.SiteUpdate, siteMap *pb.SiteMap) {
	node, identity := announcer.node, announcer.node.identity.Load()
	if sharesMap(identity) && identity.IsServing {
		conn.Send(transport.ServiceSiteMap, state.Encode(&pb.SiteUpdate{MapVersion: siteMap.Version, Map: siteMap, IsServing: true, History: node.admission.history.Load()}))
	}
	if update.IsServing && !node.host.SharesSiteHistory(update.History) {
		node.lan.shareConn(conn)
		node.host.RequestVerdict(conn.GetPeerIdentity().Node)
	}
}

// applyUpdate keeps the site map, the admission and the leaders of one history from reaching the nodes of another.
// A node that has yet to join follows the nodes that serve.
func (announcer *announcer) applyUpdate(peer peerRecord) {
	node, update := announcer.node, peer.update
	identity, isAgreed := node.identity.Load(), node.host.AgreesWith(update.Node, update.VerifiedRunId)
	announcer.mutex.Lock()
	if record := announcer.peers[update.Node]; record.update == update {
		record.isAgreed = isAgreed
		announcer.peers[update.Node] = record
	}
	announcer.mutex.Unlock()
	switch {
	case isAgreed:
		node.acceptFormat(update.Format)
		node.admission.mergePeerState(peer)
		if node.mayTakeHistory(update) {
			node.admission.mergeHistory(update.History)
		}
		if node.mayTakeMap(update) {
			node.offerMap(update.Map)
		}
	case update.IsServing && slices.Contains(identity.LeadingNodes, update.Node):
		node.offerServingMap(update)
	case update.IsServing && slices.Contains(update.Map.GetRemovedNodes(), node.number):
		node.exitAfterRemoval(update)
		fallthrough
	case !update.IsServing || identity.VerifiedRunID != 0:
		update = &pb.SiteUpdate{Node: update.Node, ProcessId: update.ProcessId, Sequence: update.Sequence, Degradation: update.Degradation}
	}
	node.watcher.SetLeaderships(update)
}

// mayTakeHistory keeps a node that serves from announcing a history that only disks without an admission have committed.
// Mounts would then refuse the current disks.
func (node *Node) mayTakeHistory(update *pb.SiteUpdate) bool {
	return !node.admission.isServing() || update.Admission.GetIsAdmitted() || update.DiskState == pb.DiskState_DISK_STATE_CURRENT
}

// mayTakeMap reports whether the map of an agreed peer belongs to this node's history. A rebuilt node also agrees with one
// of an abandoned history, and the map of that one has a higher version.
func (node *Node) mayTakeMap(update *pb.SiteUpdate) bool {
	if update.IsServing || slices.ContainsFunc(update.Leaderships, func(led *pb.Leadership) bool { return led.Group == sitemap.MapGroup }) {
		return true
	}
	// The peer's election may need this disk, which cannot vote while the voters or sites of its old map are absent.
	incarnation, isMember := update.MapGroupIncarnations[node.number]
	return isMember && incarnation == node.identity.Load().Incarnation && !node.admission.isServing() &&
		(update.Admission.GetIsAdmitted() || !node.admission.hasAgreedMajority())
}

func (node *Node) getMapGroupIncarnations() map[uint32]uint64 {
	incarnations := map[uint32]uint64{}
	if replica := node.mapReplica.Load(); replica != nil {
		for _, member := range replica.group.GetStatus().Members {
			incarnations[member.Node] = member.Incarnation
		}
	}
	return incarnations
}

// sharesMap reports whether the node's site map is known to belong to the history of its peers.
func sharesMap(identity *multiraft.IdentityStatus) bool {
	return identity.VerifiedRunID != 0 && !identity.NeedsRenewal
}

// getPeers returns the last update of each node that has sent one, this node included.
func (announcer *announcer) getPeers() map[uint32]peerRecord {
	announcer.mutex.Lock()
	defer announcer.mutex.Unlock()
	return maps.Clone(announcer.peers)
}

func (announcer *announcer) runSender(ctx context.Context) {
	timer := time.NewTimer(reportInterval)
	defer timer.Stop()
	for tickCount := time.Duration(0); ; {
		select {
		case <-announcer.wake:
		case <-timer.C:
			timer.Reset(clock.GetTickDelay(reportInterval))
			tickCount++
			announcer.markPeriodicUpdates(tickCount%(broadcastInterval/reportInterval) == 0)
		case <-ctx.Done():
			return
		}
		announcer.node.refreshIdentity()
		for _, peer := range announcer.getPeers() {
			if !peer.isAgreed && peer.update.Node != announcer.node.number {
				announcer.applyUpdate(peer)
			}
		}
		announcer.node.recordServedHistory()
		announcer.sendUpdates()
	}
}

func (announcer *announcer) markPeriodicUpdates(isBroadcast bool) {
	announcer.mutex.Lock()
	defer announcer.mutex.Unlock()
	announcer.dueNodes[announcer.node.watcher.GetLeader(sitemap.MapGroup)] = true
	if isBroadcast {
		for node := range announcer.node.topology.Load().lanAddresses {
			announcer.dueNodes[node] = true
		}
	}
}

// recipients are those that get one update.
type recipients struct {
	isEverybody bool
	nodes       map[uint32]bool
	subscribers map[*transport.Conn]bool
}

// takeRecipients must precede the reads of the announced state. A change that those miss then causes another update.
func (announcer *announcer) takeRecipients() recipients {
	announcer.mutex.Lock()
	defer announcer.mutex.Unlock()
	due := recipients{announcer.hasChanged, announcer.dueNodes, announcer.dueSubscribers}
	announcer.hasChanged, announcer.dueNodes, announcer.dueSubscribers = false, map[uint32]bool{}, map[*transport.Conn]bool{}
	return due
}

func (announcer *announcer) sendUpdates() {
	due := announcer.takeRecipients()
	node, identity := announcer.node, announcer.node.identity.Load()
	role := announcedRole{identity.VerifiedRunID, identity.IsServing && !identity.NeedsRenewal, sharesMap(identity), node.evidence.getState()}
	announcer.lastSequence++
	update := &pb.SiteUpdate{Node: node.number, ProcessId: announcer.processID, Sequence: announcer.lastSequence, ShardCount: node.clusterFile.ShardCount}
	update.Suspension, _ = node.admission.describeSuspension()
	node.gateway.SetSuspended(update.Suspension != "")
	update.Degradation = node.health.degradation.Load()
	nodeUpdate := update.CloneVT()
	nodeUpdate.Format = node.formats.GetActive().Encode()
	nodeUpdate.Admission, nodeUpdate.History = node.admission.state.Load(), node.admission.history.Load()
	nodeUpdate.VerifiedRunId, nodeUpdate.IsServing, nodeUpdate.DiskState = role.verifiedRunID, role.isServing, role.diskState
	nodeUpdate.ConfirmationTimes, nodeUpdate.MapGroupIncarnations = node.admission.listConfirmationTimes(), node.getMapGroupIncarnations()
	nodeUpdate.ReadyLearners, nodeUpdate.Capacity = node.learners.listReady(), node.getCapacity()
	nodeUpdate.Rack = node.getConfiguredRack()
	// Version 0 is never sent, and makes the peers send their maps.
	nodeMap, mountMap := &pb.SiteMap{}, &pb.SiteMap{}
	if role.sharesMap {
		// The admission may have been withdrawn between the reads of Suspension and History.
		if nodeMap = node.watcher.GetMap(); update.Suspension == "" && node.admission.isServing() {
			mountMap, update.History = nodeMap, nodeUpdate.History
		}
	}
	nodeUpdate.MapVersion, update.MapVersion = nodeMap.Version, mountMap.Version
	announcer.mutex.Lock()
	if role != announcer.lastRole {
		announcer.lastRole, due.isEverybody = role, true
	}
	for group, term := range announcer.terms {
		update.Leaderships = append(update.Leaderships, &pb.Leadership{Group: group, Term: term})
	}
	nodeUpdate.Leaderships = update.Leaderships
	announcer.peers[node.number] = peerRecord{update: nodeUpdate, heardAt: clock.Now(), isAgreed: role.verifiedRunID != 0}
	announcer.sendToNodesLocked(due, newUpdateEncoder(nodeUpdate, nodeMap))
	announcer.sendToSubscribersLocked(due, newUpdateEncoder(update, mountMap))
	announcer.mutex.Unlock()
	node.watcher.SetLeaderships(update)
}

// sendToNodesLocked ignores a dropped frame, because the next connection or broadcast repeats it.
func (announcer *announcer) sendToNodesLocked(due recipients, encoder *updateEncoder) {
	node := announcer.node
	for number := range node.topology.Load().lanAddresses {
		if number != node.number && (due.isEverybody || due.nodes[number]) {
			payload := encoder.encodeFor(announcer.peerVersions[number])
			node.lan.sendToNode(number, transport.LaneControl, transport.ServiceSiteMap, payload)
		}
	}
}

func (announcer *announcer) sendToSubscribersLocked(due recipients, encoder *updateEncoder) {
	for conn, sentVersion := range announcer.subscribers {
		switch {
		case !due.isEverybody && !due.subscribers[conn]:
		case conn.Send(transport.ServiceSiteMap, encoder.encodeFor(sentVersion)):
			announcer.subscribers[conn] = encoder.version
		default:
			announcer.dueSubscribers[conn] = true
		}
	}
}

// updateEncoder encodes an update at most once with the map and once without it.
type updateEncoder struct {
	version                         uint64
	encodeWithMap, encodeWithoutMap func() []byte
}

func newUpdateEncoder(update *pb.SiteUpdate, siteMap *pb.SiteMap) *updateEncoder {
	return &updateEncoder{
		version:          siteMap.Version,
		encodeWithoutMap: sync.OnceValue(func() []byte { return state.Encode(update) }),
		encodeWithMap: sync.OnceValue(func() []byte {
			withMap := update.CloneVT()
			withMap.Map = siteMap
			return state.Encode(withMap)
		}),
	}
}

func (encoder *updateEncoder) encodeFor(receiverVersion uint64) []byte {
	if receiverVersion < encoder.version {
		return encoder.encodeWithMap()
	}
	return encoder.encodeWithoutMap()
}
