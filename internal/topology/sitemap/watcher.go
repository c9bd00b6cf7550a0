package sitemap

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Hooks are a Watcher's notifications. Each may be nil. They run without a lock, on the goroutine
// that passed the update, and must not block.
type Hooks struct {
	// OnMap reports that GetMap returns a newer version.
	OnMap func()
	// OnLeader reports that node has become the leader of group and is ready for requests.
	OnLeader func(group, node uint32)
}

// Watcher holds the newest site map and leader hints that a process has heard of. It does no I/O
// and is safe for concurrent use.
//
// A mount subscribes by sending an empty transport.ServiceSiteMap frame on each new connection.
// The node answers with a pb.SiteUpdate, and sends another whenever the map or the set of groups
// that it leads changes. The mount passes these frames to Receive.
type Watcher struct {
	hooks   Hooks
	current atomic.Pointer[pb.SiteMap]
	// leaders is indexed by getGroupIndex. An element is 0 while the leader is unknown.
	leaders []atomic.Uint32
	// degradations maps the number of each degraded node to its *pb.Degradation.
	degradations sync.Map

	mutex sync.Mutex
	// terms holds the highest announced term of each group, so that a deposed leader that has not
	// noticed cannot replace the hint of its successor.
	terms []uint64
	// positions identifies the newest update of each node.
	positions map[uint32]updatePosition
}

type updatePosition struct{ processID, sequence uint64 }

// NewWatcher returns a Watcher that starts from initial, which it never modifies.
func NewWatcher(initial *pb.SiteMap, hooks Hooks) *Watcher {
	groupCount := len(initial.Shards) + 1
	watcher := &Watcher{
		hooks:     hooks,
		leaders:   make([]atomic.Uint32, groupCount),
		terms:     make([]uint64, groupCount),
		positions: map[uint32]updatePosition{},
	}
	watcher.current.Store(initial)
	return watcher
}

// GetMap returns the newest known map. The caller must not modify it.
func (watcher *Watcher) GetMap() *pb.SiteMap { return watcher.current.Load() }

// GetLeader returns the node that last announced that it leads group, or 0 if there is none.
// That node may have failed since.
func (watcher *Watcher) GetLeader(group uint32) uint32 {
	index, isValid := watcher.getGroupIndex(group)
	if !isValid {
		return 0
	}
	return watcher.leaders[index].Load()
}

// GetLeaderAndTerm is GetLeader with the highest term that any node has announced for group.
func (watcher *Watcher) GetLeaderAndTerm(group uint32) (node uint32, term uint64) {
	index, isValid := watcher.getGroupIndex(group)
	if !isValid {
		return 0, 0
	}
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	return watcher.leaders[index].Load(), watcher.terms[index]
}

// CountLeaderships returns the number of groups for which GetLeader returns each node. It takes no lock.
func (watcher *Watcher) CountLeaderships() map[uint32]int {
	counts := map[uint32]int{}
	for index := range watcher.leaders {
		counts[watcher.leaders[index].Load()]++
	}
	return counts
}

// GetDegradation returns the state that node last announced, which is nil for a healthy node.
func (watcher *Watcher) GetDegradation(node uint32) *pb.Degradation {
	stored, _ := watcher.degradations.Load(node)
	degradation, _ := stored.(*pb.Degradation)
	return degradation
}

// IsDegraded reports whether node has announced that other nodes should be preferred.
func (watcher *Watcher) IsDegraded(node uint32) bool { return watcher.GetDegradation(node) != nil }

// Receive applies an encoded pb.SiteUpdate.
func (watcher *Watcher) Receive(payload []byte) error {
	update := &pb.SiteUpdate{}
	if err := update.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode site update: %w", err)
	}
	if update.Map != nil {
		if err := watcher.SetMap(update.Map); err != nil {
			return err
		}
	}
	watcher.SetLeaderships(update)
	return nil
}

// SetLeaderships records that the sender of update leads exactly the groups that it lists, and its health, unless a
// later update of the same process has overtaken it.
func (watcher *Watcher) SetLeaderships(update *pb.SiteUpdate) {
	for _, group := range watcher.recordLeaderships(update) {
		if watcher.hooks.OnLeader != nil {
			watcher.hooks.OnLeader(group, update.Node)
		}
	}
}

// CheckMap returns an error unless siteMap is a valid map of the watcher's site.
func (watcher *Watcher) CheckMap(siteMap *pb.SiteMap) error {
	if current := watcher.GetMap(); siteMap.Site != current.Site || len(siteMap.Shards) != len(current.Shards) {
		return fmt.Errorf("site map has site %d and %d shards, expected site %d and %d shards",
			siteMap.Site, len(siteMap.Shards), current.Site, len(current.Shards))
	}
	return Validate(siteMap)
}

// SetMap adopts siteMap if it is newer than the current map.
func (watcher *Watcher) SetMap(siteMap *pb.SiteMap) error {
	for {
		current := watcher.current.Load()
		if siteMap.Version <= current.Version {
			return nil
		}
		if err := watcher.CheckMap(siteMap); err != nil {
			return err
		}
		if watcher.current.CompareAndSwap(current, siteMap) {
			if watcher.hooks.OnMap != nil {
				watcher.hooks.OnMap()
			}
			return nil
		}
	}
}

// ReplaceMap adopts siteMap, which has passed CheckMap, and forgets the terms, because both may be from another history.
// It calls no hook.
func (watcher *Watcher) ReplaceMap(siteMap *pb.SiteMap) {
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	watcher.current.Store(siteMap)
	clear(watcher.terms)
}

// recordLeaderships returns the groups whose leader or term changed.
func (watcher *Watcher) recordLeaderships(update *pb.SiteUpdate) (changedGroups []uint32) {
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	node := update.Node
	if newest := watcher.positions[node]; update.ProcessId == newest.processID && update.Sequence < newest.sequence {
		return nil
	}
	watcher.positions[node] = updatePosition{update.ProcessId, update.Sequence}
	if update.Degradation != nil {
		watcher.degradations.Store(node, update.Degradation)
	} else {
		watcher.degradations.Delete(node)
	}
	isAnnounced := make([]bool, len(watcher.leaders))
	for _, leadership := range update.Leaderships {
		index, isValid := watcher.getGroupIndex(leadership.Group)
		if !isValid || leadership.Term < watcher.terms[index] {
			continue
		}
		isAnnounced[index] = true
		if watcher.leaders[index].Swap(node) != node || leadership.Term > watcher.terms[index] {
			changedGroups = append(changedGroups, leadership.Group)
		}
		watcher.terms[index] = leadership.Term
	}
	for index := range watcher.leaders {
		if !isAnnounced[index] {
			watcher.leaders[index].CompareAndSwap(node, 0)
		}
	}
	return changedGroups
}

func (watcher *Watcher) getGroupIndex(group uint32) (index int, isValid bool) {
	shardCount := len(watcher.leaders) - 1
	if group == MapGroup {
		return shardCount, true
	}
	return int(group), int64(group) < int64(shardCount)
}
