package volume

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// TrashPath is a path that may not exist any more.
type TrashPath struct {
	// Names has its components, from the root of the file system on.
	Names []string
	// Directories has the root, and the directory of each of the first names that is one now. The caller may search those with a name below them.
	Directories []uint64
}

// TrashItem is a trash entry below a directory.
type TrashItem struct {
	*pb.TrashEntry
	// Path is relative to that directory.
	Path string
}

// TrashListing is sorted by time.
type TrashListing struct {
	Items []TrashItem
	// Refusal, if not nil, is why Items may lack entries.
	Refusal error
}

// FormatTrashID returns what identifies entry to a user.
func FormatTrashID(entry *pb.TrashEntry) string {
	return fmt.Sprintf("%d.%d.%d", entry.Key.Site, fragment.GetShard(entry.Inode.Id), entry.Key.Number)
}

func isSealedEntry(entry *pb.TrashEntry) bool {
	return entry.Reason == pb.TrashReason_TRASH_REASON_SEALED
}

// trashSearch finds the entries that one caller could have read.
type trashSearch struct {
	*trashIndex
	caller *pb.Credentials
	// exposures has the path of each directory that the search has reached, unless one above it was unreachable.
	exposures map[uint64]pathExposure
	// removedDirectories has the entry of each removed directory that the search has listed.
	removedDirectories map[uint64]*pb.TrashEntry
}

// trashDirectory is a live or removed directory that the caller can reach from the top of a search.
type trashDirectory struct {
	path string
	// isListable states that the caller may also list it and all directories above it in the search.
	isListable bool
	inode      *pb.Inode
}

// startTrashSearch starts a search at or below trashPath.
func (volume *Volume) startTrashSearch(ctx context.Context, caller *pb.Credentials, trashPath TrashPath) (*trashSearch, error) {
	index, err := volume.loadTrashIndex(ctx)
	search := &trashSearch{index, volume.getEffectiveCaller(caller), map[uint64]pathExposure{}, map[uint64]*pb.TrashEntry{}}
	if err != nil || search.maySearchAnyDirectory() {
		return search, err
	}
	grants, err := search.inspectDirectories(ctx, slices.DeleteFunc(slices.Clone(trashPath.Directories), fragment.IsSealed), pb.Descent_DESCENT_NONE)
	var exposure pathExposure
	for _, id := range trashPath.Directories {
		position := slices.IndexFunc(grants, func(grant *pb.Grant) bool { return grant.Inode.Id == id })
		if position < 0 {
			break // It is unreachable, so the times from here on are unknown.
		}
		exposure = exposure.addDirectory(grants[position].Inode)
		search.exposures[id] = exposure
	}
	return search, err
}

func (search *trashSearch) maySearchAnyDirectory() bool {
	return permission.HasCapability(search.caller, unix.CAP_DAC_READ_SEARCH) || permission.HasCapability(search.caller, unix.CAP_DAC_OVERRIDE)
}

// inheritExposureTime adds directory, which is or was in parent, to exposures.
func (search *trashSearch) inheritExposureTime(directory *pb.Inode, parent uint64) {
	if above, isKnown := search.exposures[parent]; isKnown {
		search.exposures[directory.Id] = above.addDirectory(directory)
	}
}

// listEntries is trashIndex.listEntries that adds the directories among the entries to exposures and removedDirectories.
func (search *trashSearch) listEntries(ctx context.Context, directories []uint64, name string) ([]*pb.TrashEntry, error) {
	entries, err := search.trashIndex.listEntries(ctx, directories, name)
	for _, entry := range entries {
		if fragment.IsDirectory(entry.Inode.Id) {
			search.inheritExposureTime(entry.Inode, entry.Link.Directory)
			search.removedDirectories[entry.Inode.Id] = entry
		}
	}
	return entries, err
}

// mayBeExposed reports whether the caller may reach entry only because of a later change of a directory above it.
// The users who have owned or removed it are exempt.
func (search *trashSearch) mayBeExposed(entry *pb.TrashEntry) bool {
	uid := search.caller.GetUid()
	isExempt := uid == entry.Inode.Uid || uid == entry.Uid || search.maySearchAnyDirectory()
	exposure, isKnown := search.exposures[entry.Link.Directory]
	return !isExempt && (!isKnown || exposure.mayFollow(entry))
}

// isGranted admits the owner whatever the mode, since it could have changed that.
func (search *trashSearch) isGranted(inode *pb.Inode, access permission.Access) bool {
	return search.caller.GetUid() == inode.Uid || permission.IsGranted(search.caller, access, permission.GetAttributes(inode))
}

// couldSearch reports whether the caller could search the directory of entry at its time, as far as that is known. Opening a directory up
// after the removal of a secret must not expose that.
func (search *trashSearch) couldSearch(entry *pb.TrashEntry) bool {
	return entry.Directory == nil || search.isGranted(entry.Directory, permission.Search)
}

func (search *trashSearch) couldRead(entry *pb.TrashEntry) bool {
	access := permission.Read
	if fragment.IsDirectory(entry.Inode.Id) {
		access |= permission.Search
	}
	return search.couldSearch(entry) && search.isGranted(entry.Inode, access) && !search.mayBeExposed(entry)
}

// findEntries returns the entries that have had trashPath, oldest first. Some may be in removed directories that had the path of an ancestor.
func (search *trashSearch) findEntries(ctx context.Context, trashPath TrashPath) (entries []*pb.TrashEntry, err error) {
	for depth, name := range trashPath.Names {
		var directories []uint64
		for _, entry := range entries {
			if fragment.IsDirectory(entry.Inode.Id) && search.couldSearch(entry) && search.isGranted(entry.Inode, permission.Search) {
				directories = append(directories, entry.Inode.Id)
			}
		}
		if depth < len(trashPath.Directories) {
			directories = append(directories, trashPath.Directories[depth])
		}
		if entries, err = search.listEntries(ctx, directories, name); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// enterDirectory adds the directory inode, which has link, to directories if the caller can reach it.
func (search *trashSearch) enterDirectory(directories map[uint64]trashDirectory, parent trashDirectory, name []byte, inode *pb.Inode) {
	if search.isGranted(inode, permission.Search) {
		directories[inode.Id] = trashDirectory{path.Join(parent.path, string(name)), parent.isListable && search.isGranted(inode, permission.Read), inode}
	}
}

// listLiveDirectories returns top, and the directories below it that lead to an entry.
func (search *trashSearch) listLiveDirectories(ctx context.Context, top uint64) (map[uint64]trashDirectory, error) {
	directories, children := map[uint64]trashDirectory{}, map[uint64][]*pb.Inode{}
	if len(search.shards) == 0 || fragment.IsSealed(top) {
		return directories, nil
	}
	inodes, err := search.findLiveDirectories(ctx, top)
	if inodes[top] == nil {
		return directories, err
	}
	for _, inode := range inodes {
		if len(inode.Links) > 0 && inode.Id != top { // Links that were read at different times can have a cycle, but none below top.
			children[inode.Links[0].Directory] = append(children[inode.Links[0].Directory], inode)
		}
	}
	search.enterDirectory(directories, trashDirectory{isListable: true}, nil, inodes[top])
	for pending := []uint64{top}; len(pending) > 0; pending = pending[1:] {
		if parent, isReached := directories[pending[0]]; isReached {
			for _, child := range children[pending[0]] {
				search.inheritExposureTime(child, pending[0])
				search.enterDirectory(directories, parent, child.Links[0].Name, child)
				pending = append(pending, child.Id)
			}
		}
	}
	return directories, nil
}

// listItems returns the entries of directories, and of the removed directories among them in turn. A caller who could
// not list a directory gets only its own entries from there on.
func (search *trashSearch) listItems(ctx context.Context, directories map[uint64]trashDirectory) (items []TrashItem, err error) {
	for len(directories) > 0 {
		entries, err := search.listEntries(ctx, slices.Collect(maps.Keys(directories)), "")
		if err != nil {
			return nil, err
		}
		removed := map[uint64]trashDirectory{}
		for _, entry := range entries {
			parent := directories[entry.Link.Directory]
			if !entry.IsDiscarded && !isSealedEntry(entry) && search.couldRead(entry) && (parent.isListable || entry.Inode.Uid == search.caller.GetUid()) {
				items = append(items, TrashItem{entry, path.Join(parent.path, string(entry.Link.Name))})
			}
			if fragment.IsDirectory(entry.Inode.Id) && search.couldSearch(entry) {
				search.enterDirectory(removed, parent, entry.Link.Name, entry.Inode)
			}
		}
		directories = removed
	}
	slices.SortFunc(items, func(a, b TrashItem) int { return compareTrashEntries(a.TrashEntry, b.TrashEntry) })
	return items, nil
}

// ListTrash returns the entries below directory that caller could have read, also those below removed directories with that path.
// exists is false if neither a live nor a removed directory has had the path.
func (volume *Volume) ListTrash(ctx context.Context, caller *pb.Credentials, directory TrashPath) (listing TrashListing, exists bool, err error) {
	search, err := volume.startTrashSearch(ctx, caller, directory)
	if err != nil {
		return listing, false, err
	}
	directories := map[uint64]trashDirectory{}
	if exists = len(directory.Directories) > len(directory.Names); exists {
		if directories, err = search.listLiveDirectories(ctx, directory.Directories[len(directory.Names)]); err != nil {
			return listing, false, err
		}
	}
	earlier, err := search.findEntries(ctx, directory)
	if err != nil {
		return listing, false, err
	}
	for _, entry := range earlier {
		if fragment.IsDirectory(entry.Inode.Id) && search.couldSearch(entry) {
			exists = true
			search.enterDirectory(directories, trashDirectory{isListable: true}, nil, entry.Inode)
		}
	}
	listing.Items, err = search.listItems(ctx, directories)
	listing.Refusal = search.refusal
	return listing, exists || search.refusal != nil, err
}
