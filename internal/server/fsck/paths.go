package fsck

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// makeSelfNames returns keys without a name, which stand for the fragments themselves.
func makeSelfNames(ids []uint64) []lookupKey {
	keys := make([]lookupKey, len(ids))
	for index, id := range ids {
		keys[index].fragment = id
	}
	return keys
}

// makeLinkNames returns one key for each name of the fragment id, which has links.
func makeLinkNames(id uint64, links []*pb.ParentLink) (keys []lookupKey) {
	if len(links) < 2 {
		return []lookupKey{{fragment: id}}
	}
	for _, link := range links {
		keys = append(keys, lookupKey{link.Directory, string(link.Name)})
	}
	return keys
}

// getPin returns the newest path pin of any site, or nil. With isRevoked, its link may have changed since.
func (sites observation) getPin() (newest *pb.Inode, isRevoked bool) {
	isRevoked = true
	for _, stored := range sites {
		if pin := cmp.Or(stored.record.GetPin(), stored.record.GetRevokedPin()); pin != nil && (newest == nil || pin.PinClock > newest.PinClock) {
			newest, isRevoked = pin, stored.record.Pin == nil
		}
	}
	return newest, isRevoked
}

// getLink returns the first link that the owner or, without one, a pin has, or nil.
func (sites observation) getLink() *pb.ParentLink {
	if owners := sites.listOwners(); len(owners) > 0 {
		return getFirstLink(owners[0].record.Links)
	}
	pin, _ := sites.getPin()
	return getFirstLink(pin.GetLinks())
}

func getFirstLink(links []*pb.ParentLink) *pb.ParentLink {
	if len(links) == 0 {
		return nil
	}
	return links[0]
}

// ancestry has the first link of some fragments and of their ancestors, and which of those a transaction is changing.
type ancestry struct {
	links      map[uint64]*pb.ParentLink
	isChanging map[uint64]bool
}

// addDetailPaths appends to each detail the path of its fragment, if that has one.
func (audit *audit) addDetailPaths(ctx context.Context) {
	tree, _ := collectAncestry(makeSelfNames(audit.detailFragments), nil, func(ids []uint64) (*reading, error) {
		return audit.readSuspects(ctx, makeOwnerSuspects(ids)), nil
	})
	for index, id := range audit.detailFragments {
		if tree.hasPath(id) {
			audit.report.Details[index] += fmt.Sprintf(" (%q)", tree.formatPath(lookupKey{fragment: id}))
		}
	}
}

// readAncestry is collectAncestry that fails if a shard is unreachable.
func (recovery *Recovery) readAncestry(ctx context.Context, names []lookupKey, plannedLinks map[uint64]*pb.ParentLink) (tree ancestry, err error) {
	return collectAncestry(names, plannedLinks, func(ids []uint64) (*reading, error) { return recovery.readFragments(ctx, ids) })
}

// collectAncestry reads one level per round. plannedLinks replaces the links of its fragments.
func collectAncestry(names []lookupKey, plannedLinks map[uint64]*pb.ParentLink, readFragments func(ids []uint64) (*reading, error)) (tree ancestry, err error) {
	tree = ancestry{map[uint64]*pb.ParentLink{fragment.RootID: nil}, map[uint64]bool{}}
	var level []uint64
	addToLevel := func(id uint64) {
		if _, isKnown := tree.links[id]; !isKnown && id != 0 {
			tree.links[id], level = nil, append(level, id)
		}
	}
	for _, name := range names {
		addToLevel(name.fragment)
	}
	for len(level) > 0 {
		current, readErr := readFragments(level)
		err, level = cmp.Or(err, readErr), nil
		for key, sites := range current.fragments {
			tree.links[key.fragment], tree.isChanging[key.fragment] = cmp.Or(plannedLinks[key.fragment], sites.getLink()), !sites.isSettled()
			addToLevel(tree.links[key.fragment].GetDirectory())
		}
	}
	return tree, err
}

// listAncestors returns id and its ancestors, as far as they have links.
func (tree ancestry) listAncestors(id uint64) []uint64 {
	ids := []uint64{id}
	for ; tree.links[id] != nil && len(ids) <= len(tree.links); ids = append(ids, id) { // The links may form a cycle.
		id = tree.links[id].Directory
	}
	return ids
}

func (tree ancestry) hasPath(id uint64) bool {
	return slices.Contains(tree.listAncestors(id), fragment.RootID)
}

func (tree ancestry) isPathChanging(id uint64) bool {
	return slices.ContainsFunc(tree.listAncestors(id), func(ancestor uint64) bool { return tree.isChanging[ancestor] })
}

func (tree ancestry) formatPath(name lookupKey) string {
	ids, suffix := tree.listAncestors(name.fragment), name.name
	for _, id := range ids[:len(ids)-1] {
		suffix = path.Join(string(tree.links[id].Name), suffix)
	}
	if top := ids[len(ids)-1]; top != fragment.RootID {
		return path.Join(fragment.Format(top), suffix)
	}
	return "/" + suffix
}
