package volume

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// copyPollInterval is the pause between the checks of a seal that waits for its copies.
const copyPollInterval = 200 * time.Millisecond

// defaultSealTimeout bounds the time for which a seal holds back the changes of its source.
const defaultSealTimeout = 5 * time.Minute

// SealRequest describes a call of Seal.
type SealRequest struct {
	// Source is a directory.
	Source Attributes
	// Target is the name of Source or, with IsSnapshot, a free one.
	Target     Name
	IsSnapshot bool
	// StagedPaths is that of sealedtree.SealOptions. It needs IsSnapshot.
	StagedPaths []string
	CopySites   []uint32
	// Wait returns only when each copy is durable and its path pinned.
	Wait bool
	// Timeout does not include that wait. 0 means defaultSealTimeout, or none for a snapshot, which freezes nothing.
	Timeout time.Duration
	// Report is Subtree.Report.
	Report func(Progress)
}

// getTimeout returns 0 for none.
func (request SealRequest) getTimeout() time.Duration {
	if request.IsSnapshot {
		return request.Timeout
	}
	return cmp.Or(request.Timeout, defaultSealTimeout)
}

// Seal makes an immutable tree with the content of request.Source, or adds copies to one. caller needs read
// access to the source, and unless it takes a snapshot write access.
func (volume *Volume) Seal(ctx context.Context, caller *pb.Credentials, request SealRequest) error {
	source, root := request.Source, request.Source.ID
	options := sealedtree.SealOptions{
		Source: source.ID, Mode: source.Mode, UID: source.UID, GID: source.GID, ACL: source.ACL,
		Directory: request.Target.Directory, Name: request.Target.Name, IsInPlace: !request.IsSnapshot, StagedPaths: request.StagedPaths,
	}
	for _, site := range request.CopySites {
		if err := volume.validateSite(site); err != nil {
			return err
		}
		options.CopySites |= 1 << site
	}
	cluster := &treeCluster{volume: volume, ctx: ctx, report: request.Report}
	var err error
	switch {
	case !fragment.IsDirectory(source.ID):
		return fmt.Errorf("only a directory can be sealed: %w", syscall.ENOTDIR)
	case !request.IsSnapshot && len(request.StagedPaths) > 0:
		return fmt.Errorf("only a snapshot can have staged paths: %w", syscall.EINVAL)
	case !request.IsSnapshot && fragment.IsSealedRoot(source.ID):
		err = sealedtree.AddCopies(cluster, caller, root, options.CopySites)
	case !request.IsSnapshot && source.IsSealed:
		return fmt.Errorf("it is part of a sealed tree: %w", syscall.EROFS)
	default:
		err = volume.changeTreeName(ctx, caller, request.Target, func(claimant *pb.Credentials, current uint64) (err error) {
			if request.IsSnapshot && current != 0 {
				return syscall.EEXIST
			}
			if !request.IsSnapshot {
				volume.returnToBytes(ctx, source.ID)
			}
			options.Caller = claimant
			root, err = cluster.sealWithTimeout(options, request.getTimeout())
			return err
		})
	}
	if err != nil || !request.Wait {
		return err
	}
	if err := cluster.waitForCopies(root); err != nil {
		return fmt.Errorf("the tree is sealed, and its copies continue when they can: %w", err)
	}
	return nil
}

// Unseal replaces the sealed tree at name by an ordinary one with the same content, which this site owns, or
// with isRemoved by nothing. report is Subtree.Report.
func (volume *Volume) Unseal(ctx context.Context, caller *pb.Credentials, name Name, isRemoved bool, report func(Progress)) error {
	cluster := &treeCluster{volume: volume, ctx: ctx, report: report}
	return volume.replaceSealedTree(ctx, caller, name, func(caller *pb.Credentials, root uint64) error {
		if isRemoved {
			return sealedtree.Remove(cluster, caller, name.Directory, name.Name, root)
		}
		return cluster.unsealWithLocalHold(caller, name, root)
	})
}

// replaceSealedTree is changeTreeName for a name that must be a sealed root.
func (volume *Volume) replaceSealedTree(ctx context.Context, caller *pb.Credentials, name Name, replace func(claimant *pb.Credentials, root uint64) error) error {
	if fragment.IsSealed(name.Directory) {
		return fmt.Errorf("it is not the root of its sealed tree: %w", syscall.EROFS)
	}
	return volume.changeTreeName(ctx, caller, name, func(caller *pb.Credentials, root uint64) error {
		switch {
		case root == 0:
			return syscall.ENOENT
		case !fragment.IsSealed(root):
			return fmt.Errorf("it is not sealed: %w", syscall.EINVAL)
		}
		return replace(caller, root)
	})
}

// CheckRemovable calls sealedtree.CheckRemovable.
func (volume *Volume) CheckRemovable(ctx context.Context, caller *pb.Credentials, root uint64) error {
	if !fragment.IsSealedRoot(root) {
		return fmt.Errorf("it is not the root of a sealed tree: %w", syscall.EINVAL)
	}
	return sealedtree.CheckRemovable(&treeCluster{volume: volume, ctx: ctx}, volume.getEffectiveCaller(caller), root)
}

// ListSnapshotSources calls sealedtree.Tree.ListSources for a directory of a sealed tree.
func (volume *Volume) ListSnapshotSources(ctx context.Context, directory uint64) (map[uint64]uint64, error) {
	tree, err := volume.loadTree(ctx, fragment.GetSealedRoot(directory))
	if err != nil {
		return nil, err
	}
	return tree.ListSources(directory)
}

// changeTreeName locks name before anything is frozen, since a mutation that waits for a freeze may hold that lock.
func (volume *Volume) changeTreeName(ctx context.Context, caller *pb.Credentials, name Name, change func(claimant *pb.Credentials, current uint64) error) error {
	unlock, err := volume.names.lockNames(ctx, name)
	if err != nil {
		return err
	}
	defer unlock()
	current, err := volume.readCommittedEntry(ctx, name, false)
	if err == nil {
		err = volume.commitCreates(name.Directory)
	}
	if err == nil {
		caller, err = volume.claimOwnership(ctx, caller, current)
	}
	if err != nil {
		return err
	}
	return change(caller, current.entry.Child)
}

// treeCluster implements sealedtree.Cluster for one call.
type treeCluster struct {
	volume *Volume
	ctx    context.Context
	report func(Progress)

	// mutex guards progress and the calls of report.
	mutex    sync.Mutex
	progress Progress
}

func (cluster *treeCluster) GetSite() uint32 { return cluster.volume.GetSite() }

func (cluster *treeCluster) ListSites() []uint32 {
	return slices.Sorted(slices.Values(cluster.volume.config.Connection.GetConfig().GetSiteNumbers()))
}

func (cluster *treeCluster) IsFormatActive(version format.Version) bool {
	return cluster.volume.config.Connection.IsFormatActive(version)
}

func (cluster *treeCluster) Call(message *pb.Message) (*pb.Reply, error) {
	return cluster.volume.session.Call(cluster.ctx, message)
}

func (cluster *treeCluster) Mutate(mutation *pb.Mutation) (*pb.Reply, error) {
	cluster.volume.addAuditPaths(mutation)
	return cluster.volume.session.MutateWithRecall(cluster.ctx, mutation)
}

func (cluster *treeCluster) HoldDraft(draft uint64) (release func()) {
	volume := cluster.volume
	volume.drafts.Store(draft, nil)
	return func() {
		volume.drafts.Delete(draft)
		// After a failure, the owner asks again.
		_, _ = volume.sendCommit(draft, &pb.CommitWrite{Fence: firstFence, Release: true})
	}
}

func (cluster *treeCluster) LoadTree(root uint64) (*sealedtree.Tree, error) {
	return cluster.volume.loadTree(cluster.ctx, root)
}

func (cluster *treeCluster) NewExtent() *pb.Extent { return cluster.volume.newExtent() }

func (cluster *treeCluster) PutExtent(claim *pb.ExtentClaim, data []byte) error {
	id := cluster.volume.getStoredID(claim, data)
	claim.Extent.Mount, claim.Extent.Sequence = id.Mount, id.Sequence
	_, err := cluster.volume.config.Connection.GetExtentClient().Put(cluster.ctx, claim, data)
	return cluster.volume.convertExtentError(cluster.ctx, claim.File, err)
}

func (cluster *treeCluster) ReadSlice(slice *pb.Slice) ([]byte, error) {
	data := make([]byte, slice.Length)
	_, err := cluster.volume.blocks.Read(cluster.ctx, 0, []*pb.Slice{slice}, data, slice.FileOffset, nil)
	return data, cluster.volume.convertExtentError(cluster.ctx, slice.Extent.ClaimFile, err)
}

func (cluster *treeCluster) RunAll(count, limit int, function func(index int) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(limit)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		group.Go(func() error { return function(index) })
	}
	return group.Wait()
}

func (cluster *treeCluster) Sleep(duration time.Duration) error {
	if clock.SleepFor(cluster.ctx, duration) != nil {
		return session.NewInterruptError(cluster.ctx)
	}
	return nil
}

func (cluster *treeCluster) ReportProgress(nodeCount, byteCount uint64) {
	cluster.updateProgress(func(progress *Progress) {
		progress.DoneFragments, progress.DoneBytes = progress.DoneFragments+nodeCount, progress.DoneBytes+byteCount
		progress.TotalFragments, progress.TotalBytes = progress.DoneFragments, progress.DoneBytes
	})
}

func (cluster *treeCluster) updateProgress(update func(*Progress)) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if update(&cluster.progress); cluster.report != nil {
		cluster.report(cluster.progress)
	}
}

func (cluster *treeCluster) sealWithTimeout(options sealedtree.SealOptions, timeout time.Duration) (root uint64, err error) {
	if timeout == 0 {
		return sealedtree.Seal(cluster, options)
	}
	ctx, cancel := context.WithTimeout(cluster.ctx, timeout)
	defer cancel()
	limited := &treeCluster{volume: cluster.volume, ctx: ctx, report: cluster.report}
	root, err = sealedtree.Seal(limited, options)
	if cluster.progress = limited.progress; err != nil && ctx.Err() != nil && cluster.ctx.Err() == nil {
		err = fmt.Errorf("the seal gave up after %v (%s): %w", timeout, err.Error(), syscall.ETIMEDOUT)
	}
	return root, err
}

func (cluster *treeCluster) waitForCopies(root uint64) error {
	for {
		pendingBytes, err := sealedtree.AdvanceCopies(cluster, root)
		if err != nil {
			return err
		}
		cluster.updateProgress(func(progress *Progress) {
			if progress.TotalFragments == 0 {
				progress.TotalBytes = max(progress.TotalBytes, pendingBytes)
			}
			progress.DoneBytes = progress.TotalBytes - min(pendingBytes, progress.TotalBytes)
		})
		if pendingBytes == 0 {
			return nil
		}
		if err := cluster.Sleep(copyPollInterval); err != nil {
			return err
		}
	}
}

func (volume *Volume) isHoldingDraft(id uint64) bool {
	_, isHeld := volume.drafts.Load(id)
	return isHeld
}

// ListWritable implements session.Handler.
func (handler sessionHandler) ListWritable() []uint64 {
	var open []*inodeState
	var closes sync.WaitGroup
	for _, state := range handler.volume.states.listStates() {
		if state.writableCount.Load() > 0 {
			open = append(open, state)
			closes.Go(func() { handler.WaitForCloses(state.id) })
		}
	}
	closes.Wait()
	var files []uint64
	for _, state := range open {
		if state.writableCount.Load() > 0 {
			files = append(files, state.id)
		}
	}
	return files
}
