package volume

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// runRefusedCalls runs calls at site 2 while their replies are lost, and their requests too unless
// isDelivered. The sites are cut off from each other when it returns.
func runRefusedCalls(t *testing.T, cluster *testcluster.Cluster, isDelivered bool, calls ...func(context.Context) error) {
	t.Helper()
	link := cluster.GetLink(1, 2)
	link.AToB.SetDown(true)
	link.BToA.SetDown(!isDelivered)
	var group errgroup.Group
	for index, call := range calls {
		group.Go(func() error {
			if err := call(t.Context()); GetErrno(err) != syscall.EHOSTUNREACH {
				return fmt.Errorf("call %d returned %q, expected EHOSTUNREACH", index, fmt.Sprint(err))
			}
			return nil
		})
	}
	requireErrno(t, group.Wait(), 0)
	link.SetDown(true)
}

// createDirtyFile returns a saved file of content's length, with content in its buffer.
func (volume testVolume) createDirtyFile(cluster *testcluster.Cluster, name string, content []byte) *Handle {
	volume.t.Helper()
	saved := make([]byte, len(content))
	handle := volume.createFile(fragment.RootID, name, saved)
	volume.overwriteInBuffer(cluster, handle, saved, content)
	return handle
}

func (volume testVolume) replaceContent(file uint64, content string) {
	volume.t.Helper()
	handle := volume.openFile(file, syscall.O_WRONLY|syscall.O_TRUNC)
	requireErrno(volume.t, handle.Write(volume.t.Context(), []byte(content), 0), 0)
	requireErrno(volume.t, handle.Release(volume.t.Context()), 0)
}

func TestSavedCommitSucceedsAfterAnotherMountChangedTheFile(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	ctx, directory := t.Context(), near.makeDirectory("directory")
	synced, closed := far.createDirtyFile(cluster, "synced", []byte("first")), far.createDirtyFile(cluster, "closed", []byte("first"))
	_, created := far.createPending(cluster, directory, []byte("first"))
	removedName, removed := far.createPending(cluster, directory, []byte("first"))

	runRefusedCalls(t, cluster, true, synced.Sync, created.Sync, removed.Sync, func(ctx context.Context) error { return closed.Flush(ctx, 0) })
	changed := []*Handle{synced, closed, created}
	for _, handle := range changed {
		near.requireContent(handle.GetFile(), []byte("first"))
		near.replaceContent(handle.GetFile(), "the second")
	}
	requireErrno(t, near.Unlink(ctx, nil, directory, removedName), 0)
	cluster.GetLink(1, 2).SetDown(false)

	// These mutations raise the mount's floors before it asks for the outcomes.
	for _, id := range []uint64{synced.GetFile(), directory} {
		cluster.WaitUntil("the owner is reachable", func() bool {
			_, err := far.sendMutation(ctx, newUpdate(nil, &pb.Operation{Fragment: id, Kind: &pb.Operation_SetXattr{SetXattr: &pb.SetXattr{Name: []byte("user.a")}}}))
			return err == nil
		})
	}
	for _, handle := range append(changed, removed) {
		requireErrno(t, syncAfterHeal(t, cluster, handle), 0)
		requireErrno(t, handle.Release(ctx), 0)
	}
	for _, handle := range changed {
		far.requireContent(handle.GetFile(), []byte("the second"))
	}
}

func TestLostCommitFailsAlthoughSizeAndTimeMatch(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	handle := far.createDirtyFile(cluster, "file", []byte("lost!"))
	buffered, err := far.GetAttributes(t.Context(), handle.GetFile())
	requireErrno(t, err, 0)

	runRefusedCalls(t, cluster, false, handle.Sync)
	_, err = near.SetAttributes(t.Context(), nil, handle.GetFile(), &pb.SetAttributes{MtimeNs: &buffered.MtimeNs})
	requireErrno(t, err, 0)
	cluster.GetLink(1, 2).SetDown(false)

	requireErrno(t, syncAfterHeal(t, cluster, handle), syscall.EIO)
	requireErrno(t, handle.Release(t.Context()), syscall.EIO)
	near.requireContent(handle.GetFile(), make([]byte, len("lost!")))
}

func TestSavedCreateDoesNotConfirmUnsentBytes(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	directory := near.makeDirectory("directory")
	_, written := far.createPending(cluster, directory, []byte("lost!"))

	runRefusedCalls(t, cluster, true, func(context.Context) error { return far.SyncDirectory(directory, 0) })
	near.requireContent(written.GetFile(), nil)
	cluster.GetLink(1, 2).SetDown(false)

	requireErrno(t, syncAfterHeal(t, cluster, written), syscall.EIO)
	requireErrno(t, written.Release(t.Context()), syscall.EIO)
}

func TestFenceDoesNotFailTheCreatorOfAnEmptyFile(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	directory := near.makeDirectory("directory")
	_, empty := far.createPending(cluster, directory, nil)
	requireErrno(t, far.SyncDirectory(directory, 0), 0)

	cluster.SetSiteDown(2, true)
	near.replaceContent(empty.GetFile(), "near")
	cluster.SetSiteDown(2, false)

	cluster.WaitUntil("the write reaches the owner", func() bool {
		return GetErrno(empty.Write(t.Context(), []byte("f"), 0)) != syscall.EHOSTUNREACH
	})
	requireErrno(t, empty.Release(t.Context()), 0)
	near.requireContent(empty.GetFile(), []byte("fear"))
}
