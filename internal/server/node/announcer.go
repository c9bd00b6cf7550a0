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
	update  *pb.SiteUpdate
	heardAt clock.Instant
}

// announcer exchanges pb.SiteUpdate messages. It pushes this node's leaderships and site map to the
// site's nodes and to subscribed mounts when they change and on each new connection, so nobody polls.
// One goroutine numbers and sends all updates.
type announcer struct {
	node *Node
	wake chan struct{}
	// processID and lastSequence number the updates. Only the sender uses them.
	processID, lastSequence uint64
	hasSentDiskVersion      bool

	mutex sync.Mutex
	// terms has the groups that this node leads.
	terms map[uint32]uint64
	peers map[uint32]peerRecord
	// subscribers has the map version that was last sent on each mount connection.
	subscribers map[*transport.Conn]uint64
	// hasChanged means that everybody needs an update; dueNodes and dueSubscribers, that these do.
	hasChanged     bool
	dueNodes       map[uint32]bool
	dueSubscribers map[*transport.Conn]bool
}

func newAnnouncer(node *Node) *announcer {
	return &announcer{
		node: node, processID: rand.Uint64(), wake: make(chan struct{}, 1), terms: map[uint32]uint64{}, peers: map[uint32]peerRecord{},
		subscribers: map[*transport.Conn]uint64{}, dueNodes: map[uint32]bool{}, dueSubscribers: map[*transport.Conn]bool{},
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
	if slices.Contains(siteMap.RemovedNodes, sender) {
		// Nobody dials a removed node, so only this reply tells it to exit.
		conn.Send(transport.ServiceSiteMap, state.Encode(&pb.SiteUpdate{MapVersion: siteMap.Version, Map: siteMap}))
		return nil
	}
	update := &pb.SiteUpdate{}
	if err := update.UnmarshalVT(payload); err != nil {
		return err
	}
	update.Node = sender
	announcer.node.lan.shareConn(conn)
	if update.Map != nil {
		announcer.node.offerMap(update.Map)
		update.Map = nil
	}
	announcer.node.admission.mergeState(update.Admission)
	announcer.node.watcher.SetLeaderships(update)
	announcer.node.space.recordCapacity(sender, update.Capacity)
	announcer.mutex.Lock()
	announcer.peers[sender] = peerRecord{update: update, heardAt: clock.Now()}
	announcer.mutex.Unlock()
	if update.MapVersion < siteMap.Version {
		announcer.updateNode(sender)
	}
	return nil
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

func (announcer *announcer) sendUpdates() {
	node, siteMap := announcer.node, announcer.node.watcher.GetMap()
	announcer.lastSequence++
	update := &pb.SiteUpdate{Node: node.number, MapVersion: siteMap.Version, ProcessId: announcer.processID, Sequence: announcer.lastSequence}
	update.ShardCount, update.Suspension = node.clusterFile.ShardCount, node.admission.describeSuspension()
	update.Degradation = node.health.degradation.Load()
	update.DiskVersion = node.getDiskVersion()
	nodeUpdate := update.CloneVT()
	nodeUpdate.Admission, nodeUpdate.HasOriginalDirectory = node.admission.state.Load(), node.admission.hasOriginalDirectory
	nodeUpdate.ReadyLearners, nodeUpdate.Capacity = node.learners.listReady(), node.getCapacity()
	announcer.mutex.Lock()
	// A mount sends no request to a restarted node before it has its disk version.
	if hasDiskVersion := update.DiskVersion != nil; hasDiskVersion != announcer.hasSentDiskVersion {
		announcer.hasSentDiskVersion, announcer.hasChanged = hasDiskVersion, true
	}
	for group, term := range announcer.terms {
		update.Leaderships = append(update.Leaderships, &pb.Leadership{Group: group, Term: term})
	}
	nodeUpdate.Leaderships = update.Leaderships
	announcer.peers[node.number] = peerRecord{update: nodeUpdate, heardAt: clock.Now()}
	announcer.sendToNodesLocked(newUpdateEncoder(nodeUpdate, siteMap))
	announcer.sendToSubscribersLocked(newUpdateEncoder(update, siteMap))
	announcer.hasChanged = false
	announcer.mutex.Unlock()
	node.watcher.SetLeaderships(update)
}

// sendToNodesLocked ignores a dropped frame, because the next connection or broadcast repeats it.
func (announcer *announcer) sendToNodesLocked(encoder *updateEncoder) {
	node := announcer.node
	for number := range node.topology.Load().lanAddresses {
		if number != node.number && (announcer.hasChanged || announcer.dueNodes[number]) {
			payload := encoder.encodeFor(announcer.peers[number].update.GetMapVersion())
			node.lan.sendToNode(number, transport.LaneControl, transport.ServiceSiteMap, payload)
		}
	}
	clear(announcer.dueNodes)
}

func (announcer *announcer) sendToSubscribersLocked(encoder *updateEncoder) {
	if announcer.hasChanged {
		for conn := range announcer.subscribers {
			announcer.dueSubscribers[conn] = true
		}
	}
	for conn := range announcer.dueSubscribers {
		if sentVersion, isSubscribed := announcer.subscribers[conn]; isSubscribed {
			if !conn.Send(transport.ServiceSiteMap, encoder.encodeFor(sentVersion)) {
				continue
			}
			announcer.subscribers[conn] = encoder.version
		}
		delete(announcer.dueSubscribers, conn)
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
