package volume

import (
	"context"
	"errors"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func (volume *Volume) lookUpEntry(ctx context.Context, directory uint64, name string, isWalk bool) (Entry, error) {
	if err := validateName(Name{directory, name}); err != nil {
		return Entry{}, err
	}
	var goneChild uint64
	for maySpeculate := true; ; maySpeculate = false {
		found, err := volume.findEntry(ctx, directory, session.Query{Name: name, Uncached: goneChild != 0, IsWalk: maySpeculate})
		child := found.Entry.GetChild()
		if err == nil && child == 0 {
			volume.observeLookup(ctx, directory, name, found, session.View{})
			volume.observeMissingName(Name{directory, name}, found)
		}
		if err != nil || child == 0 {
			return Entry{Expiry: found.Expiry, IsSealed: fragment.IsSealed(directory)}, err
		}
		// In a cut, the path pin of a directory still leads to this site's files.
		if err := volume.session.Settle(ctx, child); err != nil && (!fragment.IsDirectory(child) || GetErrno(err) != syscall.EHOSTUNREACH) {
			return Entry{}, err
		}
		view, attributes, err := volume.readChild(ctx, found, session.Query{
			IsWalk: isWalk && fragment.IsDirectory(child), IsLocalOnly: found.IsPathOnly,
		})
		if found.IsPathOnly && (err != nil || !volume.hasLink(ctx, view, Name{directory, name})) {
			continue
		}
		if errors.Is(err, syscall.ESTALE) && child != goneChild {
			goneChild = child // It was removed or replaced after its entry was read.
			continue
		}
		if err == nil && found.Expiry == 0 && !found.IsPathOnly {
			volume.entryGuesses.recordEntry(Name{directory, name}, child)
		}
		if err == nil {
			volume.observeLookup(ctx, directory, name, found, view)
			volume.refreshListedFiles(view)
		}
		return Entry{Attributes: attributes, Expiry: found.Expiry, IsSealed: fragment.IsSealed(directory)}, err
	}
}

// findEntry returns the entry of query.Name, which may be a buffered create.
func (volume *Volume) findEntry(ctx context.Context, directory uint64, query session.Query) (session.View, error) {
	name := Name{directory, query.Name}
	// A committed create enters the session's cache before it leaves the writer, so this order cannot miss it.
	if writer := volume.states.findState(name.Directory).directoryWriter.Load(); writer != nil {
		if view, isBuffered := writer.peekEntry(name.Name); isBuffered {
			return view, nil
		}
		if err := writer.commitCreate(name.Name); err != nil {
			return session.View{}, err
		}
	}
	if entry := volume.findProvenEntry(name); entry != nil && query.IsWalk && !query.Uncached {
		return session.View{Entry: entry, IsPathOnly: true}, nil
	}
	return volume.readView(ctx, directory, query)
}

// ListDirectory returns a snapshot of directory.
func (volume *Volume) ListDirectory(ctx context.Context, directory uint64) (Listing, error) {
	view, err := volume.readListing(ctx, directory, session.Query{})
	if err != nil {
		return Listing{}, err
	}
	volume.observeAccess(ctx, prefetch.KindListing, directory, view)
	volume.takeovers.recordListing(directory, prefetch.GetThread(ctx), view.Entries)
	volume.recordRecentListing(directory, view.Entries)
	listing := Listing{Entries: view.Entries, Parent: directory, Expiry: view.Expiry, IsSealed: fragment.IsSealed(directory)}
	if links := view.Inode.Links; len(links) > 0 {
		listing.Parent = links[0].Directory
	}
	return listing, nil
}

func (volume *Volume) readListing(ctx context.Context, directory uint64, query session.Query) (session.View, error) {
	if !fragment.IsDirectory(directory) {
		return session.View{}, syscall.ENOTDIR
	}
	if err := volume.commitCreates(directory); err != nil {
		return session.View{}, err
	}
	query.List = true
	return volume.readView(ctx, directory, query)
}
