package fsck

import (
	"context"
	"fmt"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// unverifiedSet has what an audit could neither confirm nor rule out as damage, because of a handoff or a transaction.
type unverifiedSet struct {
	// fragments had no owner in the scan, or may be part of a cycle.
	fragments map[uint64]bool
	edges     map[edge]bool
}

func newUnverifiedSet() *unverifiedSet {
	return &unverifiedSet{fragments: map[uint64]bool{}, edges: map[edge]bool{}}
}

func (set *unverifiedSet) isEmpty() bool { return len(set.fragments)+len(set.edges) == 0 }

// intersectWith removes what the previous audit has verified, unless previous is nil. That audit must have found no
// damage. A cluster in use creates none, so a repair can finish although each single audit overlaps some handoff.
func (set *unverifiedSet) intersectWith(previous *unverifiedSet) {
	if previous == nil {
		return
	}
	endpoints := map[uint64]bool{}
	for name := range previous.edges {
		endpoints[name.directory], endpoints[name.child] = true, true
	}
	for id := range set.fragments {
		if !previous.fragments[id] && !endpoints[id] {
			delete(set.fragments, id)
		}
	}
	for name := range set.edges {
		if !previous.edges[name] && !previous.fragments[name.directory] && !previous.fragments[name.child] {
			delete(set.edges, name)
		}
	}
}

// addUnscanned records a fragment whose entries and links the scan has not read.
func (list *damageList) addUnscanned(id uint64) {
	if list != nil {
		list.mutex.Lock()
		defer list.mutex.Unlock()
		list.unverified.fragments[id] = true
	}
}

// addArrivals records the fragments in the move log of target above the sequence number after as unscanned. A whole
// handoff can fall between the scan's page of its destination and that of its source.
func (audit *audit) addArrivals(ctx context.Context, target siteShard, after uint64) {
	for hasMore := true; hasMore; {
		page := audit.readPage(ctx, target.site, &pb.FsckRead{Shard: target.shard, AfterMove: &after})
		for _, move := range page.GetMoves() {
			audit.damage.addUnscanned(move.Fragment)
		}
		if page != nil && page.MoveSequence != after+uint64(len(page.Moves)) {
			audit.addUnreachable(fmt.Sprintf("shard %d at %s: too many fragments have arrived during its scan", target.shard, audit.client.GetSiteName(target.site)))
		}
		after, hasMore = page.GetMoveSequence(), page.GetHasMore()
	}
}

// addUnconfirmed records a suspect that the recheck drops, unless current shows it to be intact. found may be nil.
func (list *damageList) addUnconfirmed(candidate suspect, found *finding, current *reading) {
	if list == nil {
		return
	}
	keys := candidate.listKeys()
	if found == nil && !slices.ContainsFunc(keys, func(key lookupKey) bool { return !current.fragments[key].isSettled() }) {
		return
	}
	list.mutex.Lock()
	defer list.mutex.Unlock()
	switch typed := candidate.(type) {
	case edge:
		list.unverified.edges[typed] = true
	case cycleSuspect:
		for _, key := range keys {
			list.unverified.fragments[key.fragment] = true
		}
	}
}
