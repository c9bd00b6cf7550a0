package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxWalkConcurrency bounds the concurrent tasks of a walk. At 150 ms it allows 1,700 requests a second.
	maxWalkConcurrency = 256
	// maxBatchSize bounds the fragments of one Inspect or Move.
	maxBatchSize = 1024
	// After maxRefusalCount refusals, a walk skips the remaining files of a batch, because each could cost a request.
	maxRefusalCount = 8
)

// Subtree selects the fragments of an administrative operation: Root and everything below it.
type Subtree struct {
	Root uint64
	// Permit, if not nil, is called for each inode, concurrently. An error ends the operation.
	Permit func(permission.Attributes) error
	// Report, if not nil, is called serially when the progress changes. It must not block.
	Report func(Progress)
}

// Progress is the state of a subtree operation. The totals grow while the subtree is walked.
type Progress struct {
	DoneFragments, TotalFragments, DoneBytes, TotalBytes uint64
	// SkippedSealedTrees counts the sealed trees that a move has left, wholly or in part, at other sites than its destination.
	SkippedSealedTrees uint64
}

// Add returns the sum of two operations' progress.
func (progress Progress) Add(other Progress) Progress {
	return Progress{
		progress.DoneFragments + other.DoneFragments, progress.TotalFragments + other.TotalFragments,
		progress.DoneBytes + other.DoneBytes, progress.TotalBytes + other.TotalBytes,
		progress.SkippedSealedTrees + other.SkippedSealedTrees,
	}
}

// walk visits the fragments of a subtree concurrently. It is not atomic: it skips what is removed
// meanwhile, and one pass may miss what is added or renamed.
type walk struct {
	volume  *Volume
	subtree Subtree
	// listingQuery reads each directory.
	listingQuery session.Query
	// prepareDirectory, if not nil, is called before a directory is listed.
	prepareDirectory func(ctx context.Context, grant *pb.Grant) error
	// isListed, if not nil, selects the directories to list.
	isListed func(directory *pb.Inode) bool
	// visit gets batches of fragments of one shard and one owner. It must call markDone for each fragment.
	visit func(ctx context.Context, grants []*pb.Grant) error
	// visitSealed is visit for one node of a sealed tree. If it is nil, the walk skips those trees.
	visitSealed func(ctx context.Context, node *pb.Grant, seal *pb.Seal) error
	// destinationSite is that of a move, or 0.
	destinationSite uint32
	// visitListing, if not nil, gets the entries of each directory before they are inspected.
	visitListing func(directory uint64, entries []*pb.Entry)
	// skipUnreachable, if not nil, gets each fragment that is refused with EHOSTUNREACH, and the walk goes on.
	skipUnreachable func(ctx context.Context, id uint64, refusal error) error
	// maxTaskCount, if not 0, replaces maxWalkConcurrency.
	maxTaskCount int
	// needsSlices is false if Grant.OmittedBytesBySite may replace the slices of a large file.
	needsSlices bool
	// descent lets the owners' sites walk ahead. Their listings precede isListed and prepareDirectory, and have no lease.
	descent pb.Descent

	descendants descendantCache
	group       *errgroup.Group
	// mutex guards progress, visited, listedVersions and the calls of Subtree.Report.
	mutex    sync.Mutex
	progress Progress
	// visited has the visited files with several links or, in repeatPasses, all visited fragments.
	visited map[uint64]bool
	// listedVersions has each directory that this pass has found. It is nil outside repeatPasses.
	listedVersions map[uint64]listedVersion
	// listedDirectories has the IDs of those whose entries the walk has read.
	listedDirectories sync.Map
}

func (walk *walk) visitAll(ctx context.Context) error {
	root, err := walk.inspectRoot(ctx, fragment.GetFragmentID(walk.subtree.Root))
	return walk.runTasks(ctx, func(ctx context.Context) error {
		if err != nil {
			return walk.handleInspectFailure(ctx, walk.subtree.Root, err)
		}
		if fragment.IsSealed(walk.subtree.Root) {
			return walk.processSealed(ctx, root, walk.subtree.Root)
		}
		return walk.processBatch(ctx, []*pb.Grant{root})
	})
}

func (walk *walk) inspectRoot(ctx context.Context, id uint64) (*pb.Grant, error) {
	walk.descendants.grants.Clear() // A pass of repeatPasses needs listings that were read after its start.
	reply, err := walk.volume.inspectFirst(ctx, &pb.Inspect{Fragments: []uint64{id}, SumsSlices: !walk.needsSlices, Descent: walk.descent})
	if err != nil {
		return nil, err
	}
	walk.descendants.addGrants(reply.Descendants)
	return reply.Grants[0], nil
}

// runTasks waits for first and for the tasks that it starts.
func (walk *walk) runTasks(ctx context.Context, first func(context.Context) error) error {
	if walk.listedVersions == nil {
		walk.visited = map[uint64]bool{}
	}
	walk.group, ctx = errgroup.WithContext(ctx)
	walk.group.SetLimit(cmp.Or(walk.maxTaskCount, maxWalkConcurrency))
	walk.group.Go(func() error { return first(ctx) })
	return walk.group.Wait()
}

// checkTreePermission calls subtree.Permit for the whole subtree, before an operation changes any of it.
func (volume *Volume) checkTreePermission(ctx context.Context, subtree Subtree) error {
	if subtree.Permit == nil {
		return nil
	}
	walk := &walk{volume: volume, subtree: subtree, listingQuery: session.Query{IsExact: true}, descent: pb.Descent_DESCENT_ALL}
	walk.visit = func(context.Context, []*pb.Grant) error { return nil }
	return walk.visitAll(ctx)
}

// startTask runs task on a new goroutine or, at the limit, on the caller's. A removed fragment is no error.
func (walk *walk) startTask(task func() error) error {
	run := func() error {
		if err := task(); !errors.Is(err, syscall.ESTALE) {
			return err
		}
		return nil
	}
	if walk.group.TryGo(run) {
		return nil
	}
	return run()
}

func (walk *walk) checkPermission(inode *pb.Inode) error {
	if permit := walk.subtree.Permit; permit != nil {
		if err := permit(permission.GetAttributes(inode)); err != nil {
			return fmt.Errorf("%q: %w", walk.formatInodePath(inode), err)
		}
	}
	return nil
}

func (walk *walk) processBatch(ctx context.Context, grants []*pb.Grant) error {
	isSealed := func(grant *pb.Grant) bool { return fragment.IsSealed(grant.Inode.Id) }
	for _, grant := range grants {
		if isSealed(grant) {
			if err := walk.startTask(func() error {
				return walk.handleFailure(ctx, grant.Inode.Id, walk.processSealed(ctx, grant, grant.Inode.Id))
			}); err != nil {
				return err
			}
		}
	}
	grants = slices.DeleteFunc(grants, isSealed)
	directories := slices.DeleteFunc(slices.Clone(grants), func(grant *pb.Grant) bool { return !fragment.IsDirectory(grant.Inode.Id) })
	grants = walk.addToTotals(grants)
	for _, grant := range grants {
		if err := walk.checkPermission(grant.Inode); err != nil {
			return err
		}
	}
	for _, grant := range directories {
		if err := walk.startTask(func() error { return walk.processDirectory(ctx, grant) }); err != nil {
			return err
		}
	}
	return walk.visit(ctx, grants)
}

func (walk *walk) processDirectory(ctx context.Context, directory *pb.Grant) error {
	if walk.isListed != nil && !walk.isListed(directory.Inode) {
		return nil
	}
	if walk.prepareDirectory != nil {
		if err := walk.prepareDirectory(ctx, directory); err != nil {
			return err
		}
	}
	listing, err := walk.volume.readInspectedListing(ctx, directory, walk.listingQuery)
	if err != nil {
		return walk.handleFailure(ctx, directory.Inode.Id, err)
	}
	return walk.processEntries(ctx, directory.Inode.Id, walk.recordListing(listing))
}

func (walk *walk) processEntries(ctx context.Context, directory uint64, entries []*pb.Entry) error {
	walk.listedDirectories.Store(directory, nil)
	if walk.visitListing != nil {
		walk.visitListing(directory, entries)
	}
	children := make([]uint64, len(entries))
	for index, entry := range entries {
		children[index] = entry.Child
	}
	return walk.processFragments(ctx, children)
}

// handleFailure returns nil if the walk goes on without the fragment id.
func (walk *walk) handleFailure(ctx context.Context, id uint64, err error) error {
	if walk.skipUnreachable == nil || !errors.Is(err, syscall.EHOSTUNREACH) {
		return err
	}
	return walk.skipUnreachable(ctx, id, err)
}

// processFragments starts a task for each batch of ids.
func (walk *walk) processFragments(ctx context.Context, ids []uint64) error {
	byShard := map[uint32][]uint64{}
	for _, id := range ids {
		shard := fragment.GetShard(id)
		byShard[shard] = append(byShard[shard], id)
	}
	for _, children := range byShard {
		children = slices.Compact(slices.Sorted(slices.Values(children))) // Hard links repeat a file.
		for batch := range slices.Chunk(children, maxBatchSize) {
			if err := walk.startTask(func() error { return walk.processChildren(ctx, batch) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// processChildren inspects fragments of one shard, with one request per owner.
func (walk *walk) processChildren(ctx context.Context, remaining []uint64) error {
	known, remaining := walk.descendants.takeGrants(remaining)
	for _, grants := range groupByOwner(known) {
		if err := walk.processBatch(ctx, grants); err != nil {
			return err
		}
	}
	for refusalCount := 0; len(remaining) > 0; {
		reply, err := walk.volume.inspectBatch(ctx, &pb.Inspect{Fragments: remaining, SumsSlices: !walk.needsSlices, Descent: walk.descent})
		walk.descendants.addGrants(reply.GetDescendants())
		if err != nil && !errors.Is(err, syscall.ESTALE) {
			if err := walk.handleInspectFailure(ctx, remaining[0], err); err != nil {
				return err
			}
			if refusalCount++; refusalCount >= maxRefusalCount {
				remaining = append(remaining[:1:1], slices.DeleteFunc(remaining[1:], func(id uint64) bool { return !fragment.IsDirectory(id) })...)
			}
		}
		grants, isCovered := reply.GetGrants(), map[uint64]bool{remaining[0]: true}
		for _, grant := range grants {
			isCovered[grant.Inode.Id] = true
		}
		remaining = slices.DeleteFunc(slices.Clone(remaining), func(id uint64) bool { return isCovered[id] })
		if err := walk.processBatch(ctx, grants); err != nil {
			return err
		}
	}
	return nil
}

// addToTotals counts grants, and returns them without the fragments that were visited by another link or in an earlier pass.
func (walk *walk) addToTotals(grants []*pb.Grant) []*pb.Grant {
	walk.mutex.Lock()
	defer walk.mutex.Unlock()
	return slices.DeleteFunc(grants, func(grant *pb.Grant) bool {
		if walk.visited[grant.Inode.Id] {
			return true
		}
		if len(grant.Inode.Links) > 1 || walk.listedVersions != nil {
			walk.visited[grant.Inode.Id] = true
		}
		walk.progress.TotalFragments++
		walk.progress.TotalBytes += grant.Inode.Size
		return false
	})
}

func (walk *walk) markDone(fragmentCount, byteCount uint64) {
	walk.mutex.Lock()
	defer walk.mutex.Unlock()
	walk.progress.DoneFragments += fragmentCount
	walk.progress.DoneBytes += byteCount
	if walk.subtree.Report != nil {
		walk.subtree.Report(walk.progress)
	}
}

// formatInodePath names a hard link only in a directory that the walk has listed. The user may have no access to the others.
func (walk *walk) formatInodePath(inode *pb.Inode) string {
	for _, link := range inode.Links {
		if _, isListed := walk.listedDirectories.Load(link.Directory); isListed || len(inode.Links) == 1 {
			return walk.volume.session.FormatChildPath(link.Directory, string(link.Name))
		}
	}
	return fragment.Format(inode.Id)
}

// inspectBatch returns a grant for some of those fragments that the owner of the first one owns, that one included.
func (volume *Volume) inspectBatch(ctx context.Context, inspect *pb.Inspect) (*pb.Reply, error) {
	return volume.session.Call(ctx, &pb.Message{
		Fragment: inspect.Fragments[0], Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Inspect{Inspect: inspect},
	})
}

// inspectFirst returns a reply with a grant for the only fragment of inspect.
func (volume *Volume) inspectFirst(ctx context.Context, inspect *pb.Inspect) (*pb.Reply, error) {
	if err := volume.commitCreates(inspect.Fragments[0]); err != nil {
		return nil, err
	}
	reply, err := volume.inspectBatch(ctx, inspect)
	if err == nil && len(reply.Grants) == 0 {
		err = syscall.ESTALE
	}
	return reply, err
}

func (volume *Volume) inspectFragment(ctx context.Context, id uint64) (*pb.Grant, error) {
	return volume.inspectWithLock(ctx, id, nil)
}

// inspectWithLock takes the value of Inspect.tested_lock.
func (volume *Volume) inspectWithLock(ctx context.Context, id uint64, tested *pb.Lock) (*pb.Grant, error) {
	reply, err := volume.inspectFirst(ctx, &pb.Inspect{Fragments: []uint64{id}, TestedLock: tested, SumsSlices: tested == nil})
	if err != nil {
		return nil, err
	}
	return reply.Grants[0], nil
}
