package volume

import (
	"cmp"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
)

// takeoverPass enumerates a scope in the order in which a program probably changes it: depth first, from where that has last waited.
type takeoverPass struct {
	scope        placement.Scope
	scopeVersion int
	// position leads from scope.Top to that directory. ancestors has those above it, until a request has carried them.
	position, ancestors []uint64
	// ready has the next fragments, and unlisted the directories that follow them.
	ready    []uint64
	unlisted []passDirectory
	order    traversalOrder
}

// traversalOrder is the order in which a program enters the subdirectories of a directory.
type traversalOrder int

const (
	listingOrder traversalOrder = iota
	reverseOrder
	inodeOrder
)

type passDirectory struct {
	id    uint64
	depth int
	// listing is nil until that is requested. It then gets the result, which is empty after a failure.
	listing chan session.View
}

func (takeover *takeover) newPass() takeoverPass {
	top := slices.Index(takeover.position, takeover.scope.Top)
	return takeoverPass{
		scope: takeover.scope, scopeVersion: takeover.scopeVersion, position: takeover.position[top:],
		ancestors: append([]uint64{fragment.RootID}, takeover.position[:top]...), unlisted: []passDirectory{{id: takeover.scope.Top}},
	}
}

func (pass *takeoverPass) isFinished() bool { return len(pass.ready)+len(pass.unlisted) == 0 }

// requestListings starts to read the first unlisted directories, many at once since each may cost a round trip. It calls notify after each.
func (pass *takeoverPass) requestListings(volume *Volume, notify func()) {
	for index, directory := range pass.unlisted[:min(len(pass.unlisted), maxWalkConcurrency)] {
		if directory.listing != nil {
			continue
		}
		listing, query := make(chan session.View, 1), session.Query{List: true}
		pass.unlisted[index].listing = listing
		needsEntries := pass.scope.NeedsFiles || directory.depth < pass.scope.Depth
		if view, isCached := volume.session.Peek(directory.id, query); isCached || !needsEntries {
			listing <- view
			continue
		}
		go func() {
			view, _ := volume.session.Read(volume.background, directory.id, query)
			listing <- view
			notify()
		}()
	}
}

// takeListings moves the directories that have been read to ready, with their files. It ends at one on the position, whose
// subdirectory the program is waiting for. It reports whether there was any.
func (pass *takeoverPass) takeListings() (hasTaken bool) {
	var next []passDirectory
	for len(pass.unlisted) > 0 && pass.unlisted[0].listing != nil {
		directory := pass.unlisted[0]
		if pass.unlisted = pass.unlisted[1:]; len(directory.listing) == 0 {
			next = append(next, directory)
			continue
		}
		next, hasTaken = append(next, pass.addListing(directory, <-directory.listing)...), true
		if pass.isOnPosition(directory) {
			break
		}
	}
	pass.unlisted = append(next, pass.unlisted...)
	return hasTaken
}

// addListing returns the subdirectories of directory that are in the scope.
func (pass *takeoverPass) addListing(directory passDirectory, listing session.View) (subdirectories []passDirectory) {
	if listing.Inode.GetHoldSite() != 0 {
		return nil
	}
	pass.ready = append(pass.ready, directory.id)
	for _, entry := range listing.Entries {
		switch isDirectory := fragment.IsDirectory(entry.Child); {
		case fragment.IsSealed(entry.Child):
		case isDirectory && directory.depth < pass.scope.Depth:
			subdirectories = append(subdirectories, passDirectory{id: entry.Child, depth: directory.depth + 1})
		case !isDirectory && pass.scope.NeedsFiles:
			pass.ready = append(pass.ready, entry.Child)
		}
	}
	return pass.orderSubdirectories(subdirectories)
}

func (pass *takeoverPass) isOnPosition(directory passDirectory) bool {
	return directory.depth < len(pass.position) && pass.position[directory.depth] == directory.id
}

// orderSubdirectories returns them in the pass's order, from the one on the position on.
func (pass *takeoverPass) orderSubdirectories(subdirectories []passDirectory) []passDirectory {
	compareIDs := func(a, b passDirectory) int { return cmp.Compare(a.id, b.id) }
	// The first subdirectory that a program has entered shows its order, unless the listing begins with that one too.
	if index := slices.IndexFunc(subdirectories, pass.isOnPosition); index > 0 && pass.order == listingOrder {
		if subdirectories[index].id == slices.MinFunc(subdirectories, compareIDs).id {
			pass.order = inodeOrder
		} else if index == len(subdirectories)-1 {
			pass.order = reverseOrder
		}
	}
	switch pass.order {
	case inodeOrder:
		slices.SortFunc(subdirectories, compareIDs)
	case reverseOrder:
		slices.Reverse(subdirectories)
	case listingOrder:
	}
	index := max(slices.IndexFunc(subdirectories, pass.isOnPosition), 0)
	return slices.Concat(subdirectories[index:], subdirectories[:index])
}
