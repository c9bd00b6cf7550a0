package volume

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxTreeTaskCount bounds the goroutines of a ChangeTree. Each has at most one request in flight.
	maxTreeTaskCount = 1 << 14
	// maxInspectedCount bounds the fragments of its Inspect requests in flight, each of which counts as at least minInspectWeight.
	maxInspectedCount = 1 << 15
	minInspectWeight  = 64
	// maxSentChangeCount bounds the changes in flight, and so the work that follows an interruption. A request counts as at least minChangeWeight.
	maxSentChangeCount = 1 << 14
	minChangeWeight    = 8
	// TreeDrainTimeout is how long an interrupted ChangeTree waits for the replies to its changes.
	TreeDrainTimeout = 20 * time.Second
	// MaxListedFailureCount is the length of TreeChangeResult.Failures.
	MaxListedFailureCount = 1000
	// Its own mount only caches the listings of large directories.
	treeMetadataCacheBytes, treeBlockCacheBytes = 16 << 20, 1 << 20
)

// TreeChange is "rm -r", or with Mode "chmod -R", or with UID or GID "chown -R".
type TreeChange struct {
	Caller   *pb.Credentials
	Mode     permission.ModeChange
	UID, GID *uint32
	// Report is that of a Subtree.
	Report func(Progress)
}

func (change *TreeChange) isRemoval() bool {
	return change.Mode == nil && change.UID == nil && change.GID == nil
}

// TreeChangeResult has what a ChangeTree has left unchanged.
type TreeChangeResult struct {
	FailureCount uint64
	Failures     []TreeFailure
}

// TreeFailure is the error of one entry. Path is relative to the top of the tree, and empty for that.
type TreeFailure struct {
	Path string
	// IsListing states that a directory could not be read, so that nothing below it was changed.
	IsListing bool
	Err       error
}

// treeEntry is one name of the tree, with the state of its fragment when the walk found it.
type treeEntry struct {
	*pb.Grant
	// directory is 0 for a top without a name.
	directory uint64
	name      []byte
	isTop     bool
	// directoryPath is relative to the top. The entries of a directory share it.
	directoryPath string
}

// getPath returns the path from the top, which is empty for that.
func (entry *treeEntry) getPath() string {
	if entry.isTop {
		return ""
	}
	return joinLimitedPath(entry.directoryPath, string(entry.name))
}

// joinLimitedPath is path.Join whose result ends in "..." after fragment.MaxAuditedTextBytes, since nothing limits the depth of a tree.
func joinLimitedPath(directory, name string) string {
	joined := path.Join(directory, name)
	if len(joined) > fragment.MaxAuditedTextBytes {
		return joined[:fragment.MaxAuditedTextBytes] + "..."
	}
	return joined
}

// treeChanger is one call of ChangeTree. Its methods that return isComplete have recorded a failure if that is false.
type treeChanger struct {
	TreeChange
	// ctx ends at an interruption. sendCtx, which the changes in flight use, ends TreeDrainTimeout later.
	ctx, sendCtx context.Context
	// topPath is that of the tree, for the audit log.
	topPath string
	// volume is a mount of its own. origin is the mount that runs the command.
	volume, origin                   *Volume
	tasks, inspectSlots, changeSlots *semaphore.Weighted
	descendants                      descendantCache
	batches                          changeBatcher
	// descent and earlierIDs, the sorted fragments that previous passes have changed, are constant during a pass.
	descent    pb.Descent
	earlierIDs []uint64

	mutex    sync.Mutex
	progress Progress
	result   TreeChangeResult
	pass     treePass
}

// newCommandVolume returns a small Volume with another mount ID, for the changes of one command.
func (volume *Volume) newCommandVolume() *Volume {
	return New(Config{Connection: volume.config.Connection, MountPoint: volume.config.MountPoint, MetadataCacheBytes: treeMetadataCacheBytes, BlockCacheBytes: treeBlockCacheBytes})
}

// ChangeTree applies change to the fragment top and everything below it, as the coreutils command would with system calls: each
// entry by itself, with the caller's rights, without following symbolic links, and going on after a failure. A removal needs
// name, which is that of top. Nothing moves because of it. The error is that of an interruption, or of the inspection of top.
// After an interruption it waits for the changes in flight, so that none takes effect after it has returned.
//
// It works under another mount ID. The owners therefore recall this mount's leases, and have it commit its buffers, like any other's.
func (volume *Volume) ChangeTree(ctx context.Context, top uint64, name Name, change TreeChange) (TreeChangeResult, error) {
	if fragment.IsSealed(top) {
		return TreeChangeResult{}, syscall.EROFS
	}
	if err := volume.commitCreates(top); err != nil {
		return TreeChangeResult{}, err
	}
	change.Caller = WithProcess(volume.getEffectiveCaller(change.Caller), rand.Uint64())
	sendCtx, abandonChanges := context.WithCancel(context.WithoutCancel(ctx))
	defer abandonChanges()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(TreeDrainTimeout, abandonChanges) })()
	changer := &treeChanger{
		TreeChange: change, ctx: ctx, sendCtx: sendCtx,
		tasks: semaphore.NewWeighted(maxTreeTaskCount), inspectSlots: semaphore.NewWeighted(maxInspectedCount), changeSlots: semaphore.NewWeighted(maxSentChangeCount),
		volume: volume.newCommandVolume(), origin: volume, descent: pb.Descent_DESCENT_ALL, pass: treePass{shapes: map[uint64]listedShape{}},
	}
	if changer.topPath = volume.FormatPath(top); name.Directory != 0 {
		changer.topPath = volume.session.FormatChildPath(name.Directory, name.Name)
	}
	defer changer.volume.Close(volume.background) //nolint:errcheck // It has buffered nothing.
	topEntry := &treeEntry{Grant: &pb.Grant{Inode: &pb.Inode{Id: top}}, directory: name.Directory, name: []byte(name.Name), isTop: true}
	err := changer.visitTop(topEntry)
	if err == nil && !change.isRemoval() {
		err = changer.repeatPasses(topEntry)
	}
	if sendCtx.Err() != nil {
		return changer.result, fmt.Errorf("changes without a reply after %v may still take effect: %w", TreeDrainTimeout, session.NewInterruptError(ctx))
	}
	if ctx.Err() != nil {
		return changer.result, session.NewInterruptError(ctx)
	}
	return changer.result, err
}

// visitTop makes one pass. Of the grant of top, it needs only the ID.
func (changer *treeChanger) visitTop(top *treeEntry) error {
	grants, err := changer.inspectFragments([]uint64{top.Inode.Id}, changer.descent)
	if err == nil {
		top.Grant = grants[0]
		changer.visitEntries(nil, []*treeEntry{top})
	}
	return err
}

// taskGroup joins the tasks that work on one directory.
type taskGroup struct {
	tasks     sync.WaitGroup
	hasFailed atomic.Bool
	// last has not been started.
	last func() (isComplete bool)
}

// queueTask is startTask that leaves the group's last task to waitForTasks, so that a chain of single tasks needs one goroutine.
func (changer *treeChanger) queueTask(group *taskGroup, task func() (isComplete bool)) {
	if group.last != nil {
		changer.startTask(group, group.last)
	}
	group.last = task
}

// startTask runs task on a new goroutine or, at the limit, on the caller's.
func (changer *treeChanger) startTask(group *taskGroup, task func() (isComplete bool)) {
	run := func() {
		if changer.ctx.Err() != nil || !task() {
			group.hasFailed.Store(true)
		}
	}
	if !changer.tasks.TryAcquire(1) {
		run()
		return
	}
	group.tasks.Go(func() {
		defer changer.tasks.Release(1)
		run()
	})
}

func (group *taskGroup) waitForTasks() (isComplete bool) {
	isComplete = group.last == nil || group.last()
	group.tasks.Wait()
	return isComplete && !group.hasFailed.Load()
}

// inspectFragments returns a grant for the first of ids, and for others of its owner. It fails with ESTALE if that is deleted.
func (changer *treeChanger) inspectFragments(ids []uint64, descent pb.Descent) ([]*pb.Grant, error) {
	weight := int64(max(len(ids), minInspectWeight))
	if changer.inspectSlots.Acquire(changer.ctx, weight) != nil {
		return nil, session.NewInterruptError(changer.ctx)
	}
	defer changer.inspectSlots.Release(weight)
	reply, err := changer.volume.inspectFirst(changer.ctx, &pb.Inspect{Fragments: ids, SumsSlices: true, Descent: descent})
	changer.descendants.addGrants(reply.GetDescendants())
	return reply.GetGrants(), err
}

// visitEntries changes entries, which are in one shard and in parent, and what is below them. parent is nil for the top.
func (changer *treeChanger) visitEntries(parent *treeEntry, entries []*treeEntry) (isComplete bool) {
	changer.addProgress(entries, false)
	var group taskGroup
	filesByOwner := map[uint32][]*treeEntry{}
	for _, entry := range entries {
		switch isLink := entry.Inode.Mode&syscall.S_IFMT == syscall.S_IFLNK; {
		case fragment.IsSealed(entry.Inode.Id):
			group.hasFailed.Store(!changer.recordFailure(TreeFailure{Path: entry.getPath(), Err: syscall.EROFS}))
		case fragment.IsDirectory(entry.Inode.Id):
			changer.queueTask(&group, func() bool { return changer.visitDirectory(entry) })
		case isLink && changer.Mode != nil:
			changer.recordChanges([]*treeEntry{entry})
		case changer.isRemoval() && (!hasSameOwner(parent, entry) || changer.isOpenAtOrigin(entry)): // A batch logs no hold.
			changer.queueTask(&group, func() bool { return changer.mutateEntry(entry) })
		default:
			filesByOwner[entry.OwnerSite] = append(filesByOwner[entry.OwnerSite], entry)
		}
	}
	for _, files := range filesByOwner {
		changer.queueTask(&group, func() bool { return changer.changeEntries(files) })
	}
	return group.waitForTasks()
}

func hasSameOwner(parent, child *treeEntry) bool {
	return parent != nil && parent.OwnerSite == child.OwnerSite && fragment.GetShard(parent.Inode.Id) == fragment.GetShard(child.Inode.Id)
}

// visitDirectory keeps the order of coreutils where it decides the result: chmod changes a directory before it reads that, chown
// only one that it can read, and rm removes one after its entries.
func (changer *treeChanger) visitDirectory(directory *treeEntry) (isComplete bool) {
	var group taskGroup
	mode := directory.Inode.Mode
	changeDirectory := func() bool { return changer.changeEntries([]*treeEntry{directory}) }
	switch {
	case changer.wasChangedEarlier(directory.Inode.Id):
	case changer.Mode != nil:
		changedMode := mode&syscall.S_IFMT | changer.Mode.ComputeMode(mode)
		if changer.getAccess(directory, changedMode) == changer.getAccess(directory, mode) {
			changer.startTask(&group, changeDirectory)
		} else if changeDirectory() {
			mode = changedMode
		}
	case !changer.isRemoval() && changer.getAccess(directory, mode)&permission.Read != 0:
		changer.startTask(&group, changeDirectory)
	}
	switch access := changer.getAccess(directory, mode); {
	case access&permission.Read != 0:
		isComplete = changer.visitChildren(directory, access)
	case changer.isRemoval() && directory.Inode.EntryCount == 0:
		isComplete = true
	default:
		isComplete = changer.recordFailure(TreeFailure{Path: directory.getPath(), IsListing: true, Err: syscall.EACCES})
	}
	if changer.isRemoval() {
		return isComplete && changer.mutateEntry(directory)
	}
	return group.waitForTasks() && isComplete
}

// getAccess returns which of permission.Read and permission.Search the caller has if directory has mode.
func (changer *treeChanger) getAccess(directory *treeEntry, mode uint32) (granted permission.Access) {
	attributes := permission.GetAttributes(directory.Inode)
	attributes.Mode = mode
	for _, access := range []permission.Access{permission.Read, permission.Search} {
		if permission.IsGranted(changer.Caller, access, attributes) {
			granted |= access
		}
	}
	return granted
}

func (changer *treeChanger) visitChildren(directory *treeEntry, access permission.Access) (isComplete bool) {
	listing, err := changer.volume.readInspectedListing(changer.ctx, directory.Grant, session.Query{IsExact: true})
	if errors.Is(err, syscall.ESTALE) {
		return true
	} else if err != nil {
		return changer.recordFailure(TreeFailure{Path: directory.getPath(), IsListing: true, Err: err})
	}
	changer.recordPass(func(pass *treePass) { pass.shapes[directory.Inode.Id] = getShape(listing.Inode) })
	var group taskGroup
	entriesByShard := map[uint32][]*pb.Entry{}
	for _, entry := range listing.Entries {
		if shard := fragment.GetShard(entry.Child); fragment.IsDirectory(entry.Child) || !changer.wasChangedEarlier(entry.Child) {
			entriesByShard[shard] = append(entriesByShard[shard], entry)
		}
	}
	for _, entries := range entriesByShard {
		if access&permission.Search == 0 {
			group.hasFailed.Store(!changer.failChildren(directory, entries, syscall.EACCES))
			continue
		}
		for part := range slices.Chunk(entries, fragment.MaxBatchedChangeCount) {
			changer.queueTask(&group, func() bool { return changer.inspectChildren(directory, part) })
		}
	}
	return group.waitForTasks()
}

// inspectChildren visits remaining, which are entries of directory in one shard, with at most one request for each owner.
func (changer *treeChanger) inspectChildren(directory *treeEntry, remaining []*pb.Entry) (isComplete bool) {
	var group taskGroup
	visitFound := func(grants []*pb.Grant) {
		var found []*treeEntry
		found, remaining = changer.matchGrants(directory, remaining, grants)
		visit := func() bool { return changer.visitEntries(directory, found) }
		if len(remaining) == 0 {
			changer.queueTask(&group, visit)
		} else if len(found) > 0 {
			changer.startTask(&group, visit)
		}
	}
	known, _ := changer.descendants.takeGrants(listChildren(remaining))
	visitFound(known)
	for refusalCount := 0; len(remaining) > 0; {
		grants, err := changer.inspectFragments(listChildren(remaining), changer.descent)
		if err == nil && grants[0].Inode.Id == remaining[0].Child {
			visitFound(grants)
			continue
		}
		failedCount := 1
		if err != nil && !errors.Is(err, syscall.ESTALE) {
			if refusalCount++; refusalCount == maxRefusalCount {
				failedCount = len(remaining)
			}
			group.hasFailed.Store(!changer.failChildren(directory, remaining[:failedCount], err))
		}
		remaining = remaining[failedCount:]
	}
	return group.waitForTasks()
}

func listChildren(entries []*pb.Entry) (ids []uint64) {
	for _, entry := range entries {
		ids = append(ids, entry.Child)
	}
	return ids
}

// matchGrants returns the entries of directory whose children have a grant, and those without one. It drops those that
// another program has moved or removed since the listing: their fragments may be outside the tree by now.
func (changer *treeChanger) matchGrants(directory *treeEntry, entries []*pb.Entry, grants []*pb.Grant) (found []*treeEntry, remaining []*pb.Entry) {
	grantsByID := map[uint64]*pb.Grant{}
	for _, grant := range grants {
		grantsByID[grant.Inode.Id] = grant
	}
	directoryPath := directory.getPath()
	for _, entry := range entries {
		child := &treeEntry{Grant: grantsByID[entry.Child], directory: directory.Inode.Id, name: entry.Name, directoryPath: directoryPath}
		if child.Grant == nil {
			remaining = append(remaining, entry)
		} else if changer.isStillListed(child, child.Inode) {
			found = append(found, child)
		}
	}
	return found, remaining
}

func (changer *treeChanger) failChildren(directory *treeEntry, entries []*pb.Entry, err error) (isComplete bool) {
	for _, entry := range entries {
		changer.recordFailure(TreeFailure{Path: joinLimitedPath(directory.getPath(), string(entry.Name)), Err: err})
	}
	return false
}

func (changer *treeChanger) recordFailure(failure TreeFailure) (isComplete bool) {
	changer.mutex.Lock()
	defer changer.mutex.Unlock()
	if changer.result.FailureCount++; len(changer.result.Failures) < MaxListedFailureCount {
		changer.result.Failures = append(changer.result.Failures, failure)
	}
	return false
}

// recordChanges follows the change of entries.
func (changer *treeChanger) recordChanges(entries []*treeEntry) {
	changer.addProgress(entries, true)
	changer.recordPass(func(pass *treePass) {
		for _, entry := range entries {
			pass.changedIDs = append(pass.changedIDs, entry.Inode.Id)
		}
	})
}

// addProgress counts entries as found or, with isDone, as changed.
func (changer *treeChanger) addProgress(entries []*treeEntry, isDone bool) {
	changer.mutex.Lock()
	defer changer.mutex.Unlock()
	count, byteCount := &changer.progress.TotalFragments, &changer.progress.TotalBytes
	if isDone {
		count, byteCount = &changer.progress.DoneFragments, &changer.progress.DoneBytes
	}
	for _, entry := range entries {
		if !changer.wasChangedEarlier(entry.Inode.Id) {
			*count, *byteCount = *count+1, *byteCount+entry.Inode.Size
		}
	}
	if changer.Report != nil {
		changer.Report(changer.progress)
	}
}
