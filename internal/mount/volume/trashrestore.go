package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxRestoreTaskCount bounds the names that one restore creates at once.
const maxRestoreTaskCount = 256

// TrashRestore describes a call of RestoreTrash.
type TrashRestore struct {
	Source TrashPath
	// EntryID, if not empty, is a result of FormatTrashID. The default is the newest entry of Source.
	EntryID string
	// Target must not exist. The caller may create it. Its Directory is 0 to restore into Source, a live directory, which needs Since.
	Target Name
	// Since, if not 0, selects the entries of a tree that were removed that recently, instead of those of the process that removed its top.
	Since time.Duration
	// Report is Subtree.Report.
	Report func(Progress)
}

// TrashRestoreResult counts entries below the restored one too.
type TrashRestoreResult struct {
	// EntryID is empty after a restore into a live directory.
	EntryID                  string
	RestoredCount, ByteCount uint64
	// UnselectedCount counts the other names that were removed from the tree, and ForbiddenCount those that the caller could not have read or may not create.
	UnselectedCount, ForbiddenCount uint64
	// Missing has up to maxMissingCount of the MissingCount other selected names that are not restored, sorted by path.
	Missing      []MissingName
	MissingCount uint64
}

// trashRestorer creates new fragments with the content of trash entries. They share their extents, and the entries stay.
type trashRestorer struct {
	*trashSearch
	request TrashRestore
	// writer has another mount ID, so the owners recall the leases of the calling mount like any other's.
	writer *Volume
	// remover selects the entries below a removed directory, unless request.Since does.
	remover   uint64
	minTimeNs int64
	// children has the newest removal of each name, by directory.
	children map[uint64]map[string]*pb.TrashEntry
	// predecessors has the directories that had the name of a removed directory before it. Their entries count as its own.
	predecessors map[uint64][]uint64
	// gaps has what the restore of each removed directory is known to lack once its entries are loaded.
	gaps map[uint64][]string
	// liveDirectories has those that a restore into a live directory fills, and isTop those that have had request.Source.
	liveDirectories map[uint64]trashDirectory
	isTop           map[uint64]bool

	// resultMutex guards result and files.
	resultMutex sync.Mutex
	result      TrashRestoreResult
	// files has the function that restores the first name of each state of a file. Its other names become hard links.
	files map[[2]uint64]func() (uint64, error)
}

// restoredName is an entry with the name that it gets.
type restoredName struct {
	entry *pb.TrashEntry
	Name
	// path is for errors. mayExist skips a name that exists or that the caller may not create.
	path     string
	mayExist bool
	// parent is the removed directory that the restore has created again for it, or nil.
	parent *pb.Inode
	// The restore sets created or, if it has found a directory with the name of a directory, merged.
	created, merged uint64
	// template has the attributes of created.
	template *pb.Inode
}

// RestoreTrash brings back a trash entry that caller could have read, and for a directory its tree. It replaces nothing.
// Each file appears whole. After a failure, the names that exist already stay.
func (volume *Volume) RestoreTrash(ctx context.Context, caller *pb.Credentials, request TrashRestore) (TrashRestoreResult, error) {
	search, err := volume.startTrashSearch(ctx, caller, request.Source)
	if err != nil {
		return TrashRestoreResult{}, err
	}
	restorer := &trashRestorer{
		trashSearch: search, request: request, minTimeNs: cmp.Or(search.siteTimeNs, clock.GetWallTime().UnixNano()) - int64(request.Since),
		children: map[uint64]map[string]*pb.TrashEntry{}, predecessors: map[uint64][]uint64{}, gaps: map[uint64][]string{},
		isTop: map[uint64]bool{}, files: map[[2]uint64]func() (uint64, error){},
	}
	var names, laterNames []*restoredName
	if request.Target.Directory == 0 {
		names, laterNames, err = restorer.planMissingNames(ctx)
	} else {
		names, err = restorer.planEntry(ctx)
	}
	if err != nil {
		return restorer.result, err
	}
	restorer.writer = volume.newCommandVolume()
	defer restorer.writer.Close(volume.background) //nolint:errcheck // It has buffered nothing.
	if err = restorer.restoreLevels(ctx, names); err == nil {
		err = restorer.restoreLevels(ctx, laterNames)
	}
	slices.SortFunc(restorer.result.Missing, func(a, b MissingName) int { return cmp.Compare(a.Path, b.Path) })
	if err == nil && restorer.refusal != nil && len(restorer.children) > 0 {
		err = fmt.Errorf("a part of the tree may be where no answer comes from: %w", restorer.refusal)
	}
	return restorer.result, err
}

// findTopEntries returns the entries that have had request.Source, oldest first, and adds them to isTop.
func (restorer *trashRestorer) findTopEntries(ctx context.Context) ([]*pb.TrashEntry, error) {
	entries, err := restorer.findEntries(ctx, restorer.request.Source)
	for _, entry := range entries {
		restorer.isTop[entry.Inode.Id] = true
	}
	return entries, err
}

// planEntry selects the entry of request.Source, and loads its tree.
func (restorer *trashRestorer) planEntry(ctx context.Context) ([]*restoredName, error) {
	request := restorer.request
	entries, err := restorer.findTopEntries(ctx)
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry *pb.TrashEntry) bool {
		return request.EntryID != "" && FormatTrashID(entry) != request.EntryID
	})
	for len(entries) > 0 && isSealedEntry(entries[len(entries)-1]) && request.Since == 0 {
		entries = entries[:len(entries)-1]
	}
	switch {
	case restorer.refusal != nil && (request.EntryID == "" || len(entries) == 0):
		return nil, fmt.Errorf("the entry may be where no answer comes from: %w", restorer.refusal)
	case len(entries) == 0 && request.EntryID != "":
		return nil, fmt.Errorf("the trash has no entry %q for it: %w", request.EntryID, syscall.ENOENT)
	case len(entries) == 0:
		return nil, fmt.Errorf("the trash has no entry for it: %w", syscall.ENOENT)
	}
	entry := entries[len(entries)-1]
	if !restorer.couldRead(entry) {
		return nil, fmt.Errorf("user %d could not have read it: %w", restorer.caller.GetUid(), syscall.EACCES)
	}
	if entry.IsDiscarded {
		return nil, fmt.Errorf("its entry %s %s; \"trash list\" shows any earlier one for --entry: %w", FormatTrashID(entry), causeDiscarded, syscall.ENOENT)
	}
	isExposed, err := restorer.findExposedEntries(ctx, entries)
	if err != nil {
		return nil, err
	}
	if isExposed[entry] {
		return nil, fmt.Errorf("it %s: %w", causeExposed, syscall.EACCES)
	}
	restorer.remover, restorer.result.EntryID = entry.Remover, FormatTrashID(entry)
	if fragment.IsDirectory(entry.Inode.Id) {
		restorer.selectPredecessors(entries, func(earlier *pb.TrashEntry) bool { return isExposed[earlier] })
		restorer.checkForgottenEntries(request.Target.Name)
		err = restorer.loadChildren(ctx, []uint64{entry.Inode.Id})
	}
	return []*restoredName{{entry: entry, Name: request.Target, path: request.Target.Name}}, err
}

// planMissingNames selects the entries of the live directories from request.Source on, and loads their trees. laterNames
// has those of the directories that had that path before, which are older.
func (restorer *trashRestorer) planMissingNames(ctx context.Context) (names, laterNames []*restoredName, err error) {
	source := restorer.request.Source
	top := source.Directories[len(source.Names)]
	directories, err := restorer.listLiveDirectories(ctx, top)
	if err != nil {
		return nil, nil, err
	}
	maps.DeleteFunc(directories, func(_ uint64, directory trashDirectory) bool { return !directory.isListable })
	restorer.liveDirectories, restorer.isTop[top] = directories, true
	earlier, err := restorer.findTopEntries(ctx)
	if err != nil {
		return nil, nil, err
	}
	loaded, earlierTop := slices.Collect(maps.Keys(directories)), uint64(0)
	earlier = slices.DeleteFunc(earlier, func(entry *pb.TrashEntry) bool {
		return !fragment.IsDirectory(entry.Inode.Id) || !restorer.couldRead(entry)
	})
	isExposed, err := restorer.findExposedEntries(ctx, earlier)
	if err != nil {
		return nil, nil, err
	}
	earlier = slices.DeleteFunc(earlier, func(entry *pb.TrashEntry) bool {
		if isExposed[entry] && entry.TimeNs >= restorer.minTimeNs {
			restorer.addMissingName(".", describeExposedPredecessor(entry))
		}
		return isExposed[entry]
	})
	if len(earlier) > 0 {
		restorer.selectPredecessors(earlier, func(*pb.TrashEntry) bool { return false })
		earlierTop = earlier[len(earlier)-1].Inode.Id
		loaded = append(loaded, earlierTop)
	}
	if err := restorer.loadChildren(ctx, loaded); err != nil {
		return nil, nil, err
	}
	if restorer.refusal != nil {
		return nil, nil, fmt.Errorf("the newest entry of a name may be where no answer comes from: %w", restorer.refusal)
	}
	for id, directory := range directories {
		names = append(names, restorer.listChildren(id, id, directory.path, nil)...)
	}
	restorer.checkForgottenEntries(".")
	return names, restorer.listChildren(earlierTop, top, ".", nil), nil
}

// loadChildren sets children for directories and for the selected directories below them.
func (restorer *trashRestorer) loadChildren(ctx context.Context, directories []uint64) error {
	for len(directories) > 0 {
		successors := map[uint64]uint64{}
		for _, id := range directories {
			restorer.children[id], successors[id] = map[string]*pb.TrashEntry{}, id
			for _, predecessor := range restorer.predecessors[id] {
				successors[predecessor] = id
			}
		}
		entries, err := restorer.listEntries(ctx, slices.Collect(maps.Keys(successors)), "")
		if err != nil {
			return err
		}
		restorer.checkRemovalRuns(successors, entries)
		removals := map[Name][]*pb.TrashEntry{}
		for _, entry := range entries {
			isRemoval := entry.Reason == pb.TrashReason_TRASH_REASON_REMOVED || isSealedEntry(entry) && restorer.request.Since != 0
			if isRemoval && !sealedtree.IsRemovedStagingDirectory(entry) {
				name := Name{successors[entry.Link.Directory], string(entry.Link.Name)}
				restorer.children[name.Directory][name.Name], removals[name] = entry, append(removals[name], entry)
			}
		}
		var next []uint64
		for _, id := range directories {
			for _, name := range restorer.selectChildren(restorer.children[id]) {
				newest := restorer.children[id][name]
				restorer.selectPredecessors(removals[Name{id, name}], func(earlier *pb.TrashEntry) bool {
					parent := restorer.findParentAtRemoval(newest)
					return parent != nil && restorer.wouldExpose(earlier, permission.GetAttributes(parent))
				})
				next = append(next, newest.Inode.Id)
			}
		}
		directories = next
	}
	return nil
}

// selectPredecessors sets predecessors for the last of entries, a directory, to the others that request.Since selects. entries has one path, oldest first.
func (restorer *trashRestorer) selectPredecessors(entries []*pb.TrashEntry, isExposed func(*pb.TrashEntry) bool) {
	newest := entries[len(entries)-1].Inode.Id
	for _, entry := range entries[:len(entries)-1] {
		switch {
		case restorer.request.Since == 0 || entry.TimeNs < restorer.minTimeNs || !fragment.IsDirectory(entry.Inode.Id):
		case !restorer.couldRead(entry):
			restorer.result.ForbiddenCount++
		case isExposed(entry):
			restorer.gaps[newest] = append(restorer.gaps[newest], describeExposedPredecessor(entry))
		default:
			restorer.predecessors[newest] = append(restorer.predecessors[newest], entry.Inode.Id)
		}
	}
}

// isSelected reports whether a removal of remover at timeNs is part of the tree.
func (restorer *trashRestorer) isSelected(remover uint64, timeNs int64) bool {
	if restorer.request.Since != 0 {
		return timeNs >= restorer.minTimeNs
	}
	return remover == restorer.remover
}

// selectChildren deletes the entries that stay in the trash from children, and returns the names of the directories among the others. What
// another process has removed was no part of the tree: an old lock file or journal would do harm.
func (restorer *trashRestorer) selectChildren(children map[string]*pb.TrashEntry) (directoryNames []string) {
	isTransactionFile := listTransactionFiles(children)
	for name, entry := range children {
		switch {
		case isSealedEntry(entry) && (!restorer.isSelected(entry.Remover, entry.TimeNs) || !restorer.couldRead(entry)):
			delete(children, name)
		case !restorer.isSelected(entry.Remover, entry.TimeNs) || isTransactionFile[name]:
			restorer.result.UnselectedCount++
			delete(children, name)
		case !restorer.couldRead(entry):
			restorer.result.ForbiddenCount++
			delete(children, name)
		case fragment.IsDirectory(entry.Inode.Id):
			directoryNames = append(directoryNames, name)
		}
	}
	return directoryNames
}

// leadsToRemoval is false for the entry of a sealed directory below which nothing is selected.
func (restorer *trashRestorer) leadsToRemoval(entry *pb.TrashEntry) bool {
	if !isSealedEntry(entry) || len(restorer.gaps[entry.Inode.Id]) > 0 {
		return true
	}
	for _, child := range restorer.children[entry.Inode.Id] {
		if restorer.leadsToRemoval(child) {
			return true
		}
	}
	return false
}

// listChildren returns the selected entries of the directory source, for the directory target, and reports its gaps. parent is restoredName.parent.
func (restorer *trashRestorer) listChildren(source, target uint64, directoryPath string, parent *pb.Inode) (names []*restoredName) {
	for _, cause := range restorer.gaps[source] {
		restorer.addMissingName(directoryPath, cause)
	}
	for name, entry := range restorer.children[source] {
		if !restorer.leadsToRemoval(entry) {
			continue
		}
		names = append(names, &restoredName{entry: entry, Name: Name{target, name}, path: path.Join(directoryPath, name), mayExist: parent == nil, parent: parent})
	}
	return names
}

// restoreLevels restores names and all below them, and then gives the directories among them their modes and times. It does
// that after a failure too, so that what has been restored is usable.
func (restorer *trashRestorer) restoreLevels(ctx context.Context, names []*restoredName) error {
	if len(names) == 0 {
		return nil
	}
	err := visitRestoredNames(ctx, names, restorer.restoreName)
	var children []*restoredName
	for _, name := range names {
		if name.merged != 0 {
			children = append(children, restorer.listChildren(name.entry.Inode.Id, name.merged, name.path, nil)...)
		} else if fragment.IsDirectory(name.created) {
			children = append(children, restorer.listChildren(name.entry.Inode.Id, name.created, name.path, name.entry.Inode)...)
		}
	}
	directories := slices.DeleteFunc(names, func(name *restoredName) bool { return !fragment.IsDirectory(name.created) || name.template == nil })
	if err == nil {
		err = restorer.restoreLevels(ctx, children)
	}
	finishErr := visitRestoredNames(context.WithoutCancel(ctx), directories, func(ctx context.Context, name *restoredName) error {
		return restorer.restoreAttributes(ctx, name.created, name.template)
	})
	return cmp.Or(err, finishErr)
}

func visitRestoredNames(ctx context.Context, names []*restoredName, visit func(context.Context, *restoredName) error) error {
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(maxRestoreTaskCount)
	for index := 0; index < len(names) && failed.Err() == nil; index++ {
		group.Go(func() error {
			if err := visit(ctx, names[index]); err != nil {
				return fmt.Errorf("restore %q: %w", names[index].path, err)
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (restorer *trashRestorer) restoreName(ctx context.Context, name *restoredName) (err error) {
	var existing Attributes
	if name.mayExist {
		found, err := restorer.writer.Lookup(ctx, name.Directory, name.Name.Name)
		existing = found.Attributes
		isMergeable := fragment.IsDirectory(name.entry.Inode.Id) && fragment.IsDirectory(existing.ID) && !existing.IsSealed &&
			permission.IsGranted(restorer.caller, permission.Search, existing.GetPermissions())
		if existing.IsSealed && isSealedEntry(name.entry) {
			restorer.addMissingName(name.path, causeSealed)
		}
		if err != nil || existing.ID != 0 && !isMergeable {
			return err
		}
	}
	switch cause, err := restorer.explainOmission(ctx, name); {
	case err != nil:
		return err
	case cause != "":
		restorer.addMissingName(name.path, cause)
		return nil
	case existing.ID != 0:
		name.merged = existing.ID
		return nil
	}
	name.created, err = restorer.createOrLink(ctx, name)
	if errors.Is(err, errEntryDiscarded) && (name.mayExist || name.parent != nil) {
		restorer.addMissingName(name.path, causeDiscarded)
		return nil
	}
	restorer.resultMutex.Lock()
	defer restorer.resultMutex.Unlock()
	switch result := &restorer.result; {
	case name.mayExist && errors.Is(err, syscall.EEXIST):
	case name.mayExist && errors.Is(err, syscall.EACCES):
		result.ForbiddenCount++
	case err != nil:
		return err
	default:
		result.RestoredCount, result.ByteCount = result.RestoredCount+1, result.ByteCount+name.entry.Inode.Size
		if report := restorer.request.Report; report != nil {
			report(Progress{DoneFragments: result.RestoredCount, TotalFragments: result.RestoredCount, DoneBytes: result.ByteCount, TotalBytes: result.ByteCount})
		}
	}
	return nil
}

func (restorer *trashRestorer) createOrLink(ctx context.Context, name *restoredName) (uint64, error) {
	key := [2]uint64{name.entry.Inode.Id, name.entry.Inode.DataVersion}
	restorer.resultMutex.Lock()
	createFirst, isLink := restorer.files[key]
	if !isLink {
		createFirst = sync.OnceValues(func() (uint64, error) { return restorer.createFragment(ctx, name) })
		restorer.files[key] = createFirst
	}
	restorer.resultMutex.Unlock()
	first, err := createFirst()
	switch {
	case !isLink:
		return first, err
	case err != nil: // That may have been the fault of the other name.
		return restorer.createFragment(ctx, name)
	}
	_, err = restorer.writer.Link(ctx, restorer.caller, first, name.Directory, name.Name.Name)
	return first, err
}

// makeTemplate returns the attributes that the caller could give a copy of inode in directory, as "cp -p" does.
func (restorer *trashRestorer) makeTemplate(ctx context.Context, inode *pb.Inode, directory uint64) (*pb.Inode, error) {
	caller, template := restorer.caller, inode.CloneVT()
	if !permission.HasCapability(caller, unix.CAP_CHOWN) {
		if template.Uid = caller.Uid; !permission.IsMember(caller, template.Gid) {
			parent, err := restorer.writer.GetAttributes(ctx, directory)
			if err != nil {
				return nil, err
			}
			if template.Gid = caller.Gid; parent.Mode&syscall.S_ISGID != 0 {
				template.Gid = parent.GID
			}
		}
	}
	hasSameOwners := template.Uid == inode.Uid && template.Gid == inode.Gid
	switch {
	case fragment.IsDirectory(inode.Id):
	case !hasSameOwners:
		template.Mode &^= syscall.S_ISUID | syscall.S_ISGID
	case !permission.MaySetGID(caller, template.Uid, template.Gid): // The group comes from directory.
		template.Mode &^= syscall.S_ISGID
	}
	if !permission.HasCapability(caller, unix.CAP_SYS_ADMIN) {
		template.Xattrs = slices.DeleteFunc(template.Xattrs, func(xattr *pb.Xattr) bool {
			return strings.HasPrefix(string(xattr.Name), "security.") || strings.HasPrefix(string(xattr.Name), "trusted.")
		})
	}
	return template, nil
}

// createFragment gives a file with extents its name last, so that nobody sees it without them.
func (restorer *trashRestorer) createFragment(ctx context.Context, name *restoredName) (uint64, error) {
	entry, writer, caller := name.entry, restorer.writer, restorer.caller
	template, err := restorer.makeTemplate(ctx, entry.Inode, name.Directory)
	if err != nil {
		return 0, err
	}
	name.template = template
	fileType := entry.Inode.Mode & syscall.S_IFMT
	if (fileType == syscall.S_IFCHR || fileType == syscall.S_IFBLK) && !permission.HasCapability(caller, unix.CAP_MKNOD) {
		return 0, syscall.EPERM
	}
	content, err := restorer.readContent(ctx, entry)
	if err != nil {
		return 0, err
	}
	create := &pb.Create{Directory: name.Directory, Name: []byte(name.Name.Name), Mode: template.Mode, Rdev: template.Rdev, Template: template, InlineContent: content.InlineContent}
	if fileType == syscall.S_IFDIR {
		create.Mode |= syscall.S_IRWXU
	}
	if len(content.Slices) > 0 {
		create.Name, create.IsUnnamed, create.AcquireWrite = nil, true, true
	}
	reply, err := writer.sendMutation(ctx, &pb.Mutation{Credentials: caller, Kind: &pb.Mutation_Create{Create: create}})
	if err != nil || !create.IsUnnamed {
		return reply.GetCreated(), err
	}
	file, cluster := reply.Created, &treeCluster{volume: writer, ctx: ctx}
	writer.drafts.Store(file, nil)
	defer writer.drafts.Delete(file)
	site := cmp.Or(session.FindGrant(reply, file).GetOwnerSite(), writer.GetSite())
	if err := sealedtree.ShareExtents(cluster, content.Slices, file, firstFence, site); err != nil {
		return 0, err
	}
	state.RelocateExtents(file, content.Slices, fragment.ListExtents(content.Slices), site)
	// A commit raises the change time to its modification time, which may be in the future.
	change := &pb.ContentChange{Slices: content.Slices, Size: template.Size, MtimeNs: min(template.MtimeNs, entry.TimeNs)}
	commit := newUpdate(caller, &pb.Operation{Fragment: file, Kind: &pb.Operation_CommitWrite{CommitWrite: &pb.CommitWrite{Fence: firstFence, Release: true, Change: change}}})
	if _, err = writer.sendMutation(ctx, commit); err == nil && change.MtimeNs != template.MtimeNs {
		err = restorer.restoreAttributes(ctx, file, template)
	}
	if err == nil {
		_, err = writer.Link(ctx, caller, file, name.Directory, name.Name.Name)
	}
	return file, err
}

func (restorer *trashRestorer) readContent(ctx context.Context, entry *pb.TrashEntry) (*pb.TrashContent, error) {
	if entry.Inode.Size == 0 {
		return new(pb.TrashContent), nil
	}
	request := &pb.TrashRequest{Kind: &pb.TrashRequest_ReadContent{ReadContent: entry.Key.Number}}
	reply, err := restorer.volume.callTrash(ctx, trashShard{entry.Key.Site, fragment.GetShard(entry.Inode.Id)}, request)
	if errors.Is(err, syscall.ENOENT) {
		err = errEntryDiscarded
	}
	return reply.GetContent(), err
}

func (restorer *trashRestorer) restoreAttributes(ctx context.Context, id uint64, template *pb.Inode) error {
	change := &pb.SetAttributes{AtimeNs: &template.AtimeNs, MtimeNs: &template.MtimeNs}
	// Only such a directory was created with another mode. A chmod from outside its group clears the set-group-ID bit.
	if fragment.IsDirectory(id) && template.Mode&syscall.S_IRWXU != syscall.S_IRWXU {
		change.Mode = &template.Mode
	}
	_, err := restorer.writer.sendMutation(ctx, newUpdate(restorer.caller, &pb.Operation{Fragment: id, Kind: &pb.Operation_SetAttributes{SetAttributes: change}}))
	return err
}
