package volume

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The subtree is shot/work/frame. Permit renames frame into shot once shot has been listed, and before work is.
func TestMoveAndHoldIncludeFileRenamedWithinSubtree(t *testing.T) {
	const workMode = 0o751
	_, near, far := startTwoSites(t)
	for _, command := range []string{"move", "hold"} {
		ctx, shot := t.Context(), near.makeDirectory(command)
		entry, err := near.MakeNode(ctx, nil, shot, "work", syscall.S_IFDIR|workMode, 0)
		requireErrno(t, err, 0)
		handle := near.createFile(entry.Attributes.ID, "frame", []byte("saved"))
		requireErrno(t, handle.Release(ctx), 0)
		var mutex sync.Mutex
		visitCount := 0
		subtree := Subtree{Root: shot, Permit: func(inode permission.Attributes) error {
			mutex.Lock()
			defer mutex.Unlock()
			if inode.Mode&0o777 != workMode {
				return nil
			}
			if visitCount++; visitCount != 2 { // The first visit is that of checkTreePermission.
				return nil
			}
			return near.Rename(ctx, nil, Name{entry.Attributes.ID, "frame"}, Name{shot, "frame"}, 0)
		}}
		var progress Progress
		subtree.Report = func(current Progress) { progress = current }
		expectedHold := uint32(1) // It is inherited from the root.
		if command == "hold" {
			expectedHold = 2
			requireErrno(t, far.HoldTree(ctx, nil, subtree, 2), 0)
		} else {
			requireErrno(t, far.MoveTree(ctx, subtree, 2, true), 0)
		}
		grant, err := far.inspectFragment(ctx, handle.GetFile())
		requireErrno(t, err, 0)
		if grant.Inode.Links[0].Directory != shot || grant.OwnerSite != 2 || grant.Inode.HoldSite != expectedHold {
			t.Errorf("%s: the file is %v, expected it in directory %d at site 2 with hold site %d", command, grant, shot, expectedHold)
		}
		if progress.DoneFragments != 3 || progress.TotalFragments != 3 {
			t.Errorf("%s: the progress is %+v, expected 3 of 3 fragments", command, progress)
		}
	}
}

// Before each listing, the file leaves the directory that is listed next, or gets another name in its own.
func TestWalkFailsOnlyIfRenamesCanHideAFile(t *testing.T) {
	_, volume, _ := startTwoSites(t)
	for name, expectedErrno := range map[string]syscall.Errno{"between directories": syscall.EBUSY, "within a directory": 0} {
		ctx, shot := t.Context(), volume.makeDirectory(name)
		work, err := volume.MakeNode(ctx, nil, shot, "work", syscall.S_IFDIR|0o755, 0)
		requireErrno(t, err, 0)
		handle := volume.createFile(shot, "frame", []byte("saved"))
		requireErrno(t, handle.Release(ctx), 0)
		first, second := Name{shot, "frame"}, Name{shot, "renamed"}
		if expectedErrno != 0 {
			second.Directory = work.Attributes.ID
		}
		var isVisited atomic.Bool
		walk := &walk{volume: volume.Volume, subtree: Subtree{Root: shot}, listingQuery: session.Query{IsExact: true}}
		walk.prepareDirectory = func(ctx context.Context, directory *pb.Grant) error {
			if directory.Inode.Id == shot {
				return volume.Rename(ctx, nil, first, second, 0)
			}
			if expectedErrno != 0 {
				return volume.Rename(ctx, nil, second, first, 0)
			}
			_, err := volume.Link(ctx, nil, handle.GetFile(), shot, first.Name)
			return errors.Join(err, volume.Unlink(ctx, nil, shot, second.Name))
		}
		walk.visit = func(_ context.Context, grants []*pb.Grant) error {
			if slices.ContainsFunc(grants, func(grant *pb.Grant) bool { return grant.Inode.Id == handle.GetFile() }) {
				isVisited.Store(true)
			}
			return nil
		}
		requireErrno(t, walk.repeatPasses(func() error { return walk.visitAll(ctx) }), expectedErrno)
		if isVisited.Load() != (expectedErrno == 0) {
			t.Errorf("renames %s: isVisited is %t", name, isVisited.Load())
		}
	}
}

func TestMoveCountsSealedTreesAtOtherSites(t *testing.T) {
	_, near, far := startTwoSites(t)
	ctx, library := t.Context(), near.makeDirectory("library")
	version, err := near.MakeNode(ctx, nil, library, "v012", syscall.S_IFDIR|0o755, 0)
	requireErrno(t, err, 0)
	requireErrno(t, near.Seal(ctx, nil, SealRequest{Source: version.Attributes, Target: Name{library, "v012"}}), 0)
	for site, expectedCount := range map[uint32]uint64{1: 0, 2: 1} {
		var progress Progress
		requireErrno(t, far.MoveTree(ctx, Subtree{Root: library, Report: func(current Progress) { progress = current }}, site, true), 0)
		if progress.SkippedSealedTrees != expectedCount {
			t.Errorf("the move to site %d reports %+v, expected %d skipped sealed trees", site, progress, expectedCount)
		}
	}
}

func TestMoveCountsOwnSealedTreeWithExtentsAtAnotherSite(t *testing.T) {
	_, near, far := startTwoSites(t)
	ctx, frames := t.Context(), near.makeSubdirectory(near.makeDirectory("shot"), "frames")
	requireErrno(t, far.HoldTree(ctx, nil, Subtree{Root: frames}, 2), 0)
	far.saveFile(frames, "frame", generateBytes(1, 100_000))
	for _, step := range []struct {
		copySites     []uint32
		expectedCount uint64
	}{{nil, 1}, {[]uint32{1}, 0}} {
		request := SealRequest{Source: near.lookUpName(fragment.RootID, "shot"), Target: Name{fragment.RootID, "shot"}, CopySites: step.copySites, Wait: step.copySites != nil}
		requireErrno(t, near.Seal(ctx, nil, request), 0)
		var progress Progress
		requireErrno(t, near.MoveTree(ctx, Subtree{Root: fragment.RootID, Report: func(current Progress) { progress = current }}, 1, true), 0)
		if progress.SkippedSealedTrees != step.expectedCount {
			t.Errorf("with copies at %v the move reports %+v, expected %d skipped sealed trees", step.copySites, progress, step.expectedCount)
		}
	}
}
