package volume

import (
	"context"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// GetPermissions is GetAttributes for a permission check. While another site changes the entries of a
// directory, it answers at once, with Attributes.IsPathOnly. That check precedes each step to "..", so a sealed root gets its Link too.
func (volume *Volume) GetPermissions(ctx context.Context, id uint64) (Attributes, error) {
	view, attributes, err := volume.readAttributes(ctx, id, session.Query{IsWalk: fragment.IsDirectory(id)})
	if err == nil {
		volume.refreshListedFiles(view)
	}
	if err == nil && fragment.IsSealedRoot(id) {
		attributes.Link, attributes.Expiry, err = volume.readSealedRootLink(ctx, id)
	}
	return attributes, err
}

// Lookup resolves name in directory. A missing name is no error: Entry.Attributes.ID is then 0.
func (volume *Volume) Lookup(ctx context.Context, directory uint64, name string) (Entry, error) {
	return volume.lookUpEntry(ctx, directory, name, false)
}

// LookUpForWalk is Lookup with the attributes of GetPermissions.
func (volume *Volume) LookUpForWalk(ctx context.Context, directory uint64, name string) (Entry, error) {
	return volume.lookUpEntry(ctx, directory, name, true)
}

// GetLinks returns the set of the names that id has at one instant.
func (volume *Volume) GetLinks(ctx context.Context, id uint64) (map[Name]bool, error) {
	view, _, err := volume.readAttributes(ctx, id, session.Query{})
	if err != nil {
		return nil, err
	}
	links, err := volume.getLinks(ctx, view)
	names := make(map[Name]bool, len(links))
	for _, link := range links {
		names[Name{link.Directory, string(link.Name)}] = true
	}
	return names, err
}

// hasLink reports whether child proves the entry name. Every change of an entry changes the links of its child.
func (volume *Volume) hasLink(ctx context.Context, child session.View, name Name) bool {
	links, err := volume.getLinks(ctx, child)
	return err == nil && slices.ContainsFunc(links, func(link *pb.ParentLink) bool {
		return link.Directory == name.Directory && string(link.Name) == name.Name
	})
}
