package fsck

import "slices"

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
