package fsck

import (
	"cmp"
	"context"
	"path"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

// makeSelfNames returns keys without a name, which stand for the fragments themselves.
func makeSelfNames(ids []uint64) []lookupKey {
	keys := make([]lookupKey, len(ids))
	for index, id := range ids {
		keys[index].fragment = id
	}
	return keys
}

// getPin returns the newest path pin of any site, or nil.
func (sites observation) getPin() (newest *pb.Inode) {
	for _, stored := range sites {
		if pin := stored.record.GetPin(); pin != nil && (newest == nil || pin.PinClock > newest.PinClock) {
			newest = pin
		}
	}
	return newest
}

// getLink returns the first link that the owner or, without one, a pin has, or nil.
func (sites observation) getLink() *pb.ParentLink {
	links := sites.getPin().GetLinks()
	if owners := sites.listOwners(); len(owners) > 0 {
		links = owners[0].record.Links
	}
	if len(links) == 0 {
		return nil
	}
	return links[0]
}

// addPaths appends the path of each of names to paths, even if it fails to read some ancestors.
func (recovery *Recovery) addPaths(ctx context.Context, paths *[]string, names []lookupKey) (err error) {
	links := map[uint64]*pb.ParentLink{fragment.RootID: nil}
	var level []uint64
	addToLevel := func(id uint64) {
		if _, isKnown := links[id]; !isKnown && id != 0 {
			links[id], level = nil, append(level, id)
		}
	}
	for _, name := range names {
		addToLevel(name.fragment)
	}
	for len(level) > 0 {
		current, readErr := recovery.readFragments(ctx, level)
		err, level = cmp.Or(err, readErr), nil
		for key, sites := range current.fragments {
			links[key.fragment] = sites.getLink()
			addToLevel(links[key.fragment].GetDirectory())
		}
	}
	for _, name := range names {
		*paths = append(*paths, formatPath(links, name))
	}
	return err
}

func formatPath(links map[uint64]*pb.ParentLink, name lookupKey) string {
	id, suffix := name.fragment, name.name
	for depth := 0; links[id] != nil && depth < len(links); depth++ { // The links may form a cycle.
		id, suffix = links[id].Directory, path.Join(string(links[id].Name), suffix)
	}
	if id == fragment.RootID {
		return "/" + suffix
	}
	return path.Join(fragment.Format(id), suffix)
}
