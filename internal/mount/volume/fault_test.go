package volume

import (
	"context"
	"math"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// startTwoSites returns a volume at each site. Site 1 owns everything, also what site 2 writes.
func startTwoSites(t *testing.T) (cluster *testcluster.Cluster, near, far testVolume) {
	t.Parallel()
	cluster = testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2})
	near, far = startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 2, Config{})
	near.holdAtFirstSite(fragment.RootID)
	return cluster, near, far
}

// syncAfterHeal repeats Sync until it is no longer refused.
func syncAfterHeal(t *testing.T, cluster *testcluster.Cluster, handle *Handle) (err error) {
	cluster.WaitUntil("the commit reaches the owner", func() bool {
		err = handle.Sync(t.Context())
		return GetErrno(err) != syscall.EHOSTUNREACH
	})
	return err
}

func TestRefusedCommitKeepsItsBytes(t *testing.T) {
	for name, isReplyLost := range map[string]bool{"request lost": false, "reply lost": true} {
		t.Run(name, func(t *testing.T) {
			cluster, near, far := startTwoSites(t)
			small, large := generateBytes(1, 100), generateBytes(2, 100<<10)
			_, pending := far.createPending(cluster, near.makeDirectory("directory"), small)
			handles := map[*Handle][]byte{
				far.createFile(fragment.RootID, "small", small): small, far.createFile(fragment.RootID, "large", large): large, pending: small,
			}
			var closes []func(context.Context) error
			for handle := range handles {
				closes = append(closes, func(ctx context.Context) error { return handle.Flush(ctx, 0) })
			}
			runRefusedCalls(t, cluster, isReplyLost, closes...)
			cluster.GetLink(1, 2).SetDown(false)
			for handle, content := range handles {
				requireErrno(t, syncAfterHeal(t, cluster, handle), 0)
				_, err := handle.Append(t.Context(), []byte("more"))
				requireErrno(t, err, 0)
				requireErrno(t, handle.Release(t.Context()), 0)
				near.requireContent(handle.GetFile(), append(content[:len(content):len(content)], "more"...))
			}
		})
	}
}

func TestFencedHandleFailsForGood(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	ctx, directory := t.Context(), near.makeDirectory("directory")
	dirty, locked := far.createFile(fragment.RootID, "dirty", []byte("saved")), far.createFile(fragment.RootID, "locked", []byte("saved"))
	clean := far.createFile(fragment.RootID, "clean", []byte("saved"))
	lock := &pb.Lock{Type: pb.LockType_LOCK_TYPE_EXCLUSIVE, End: math.MaxUint64, IsFlock: true}
	requireErrno(t, locked.SetLock(ctx, lock, false), 0)
	for _, handle := range []*Handle{dirty, locked, clean} {
		requireErrno(t, handle.Sync(ctx), 0)
	}
	far.overwriteInBuffer(cluster, dirty, []byte("saved"), []byte("lost!"))
	pendingName, pending := far.createPending(cluster, directory, []byte("lost!"))

	cluster.SetSiteDown(2, true)
	var group errgroup.Group
	group.Go(func() error { _, err := near.GetAttributes(ctx, dirty.GetFile()); return err })
	group.Go(func() error { _, err := near.GetAttributes(ctx, clean.GetFile()); return err })
	group.Go(func() error { _, err := near.GetAttributes(ctx, directory); return err })
	successor := near.openFile(locked.GetFile(), syscall.O_RDONLY)
	requireErrno(t, successor.SetLock(ctx, lock, true), 0)
	requireErrno(t, group.Wait(), 0)
	cluster.SetSiteDown(2, false)

	for _, handle := range []*Handle{dirty, pending} {
		requireErrno(t, syncAfterHeal(t, cluster, handle), syscall.EIO)
		requireErrno(t, handle.Write(ctx, []byte("x"), 0), syscall.EIO)
		requireErrno(t, handle.Release(ctx), syscall.EIO)
	}
	far.requireContent(dirty.GetFile(), []byte("saved"))
	if attributes := far.lookUpName(directory, pendingName); attributes.ID != 0 {
		t.Errorf("the lost file still has %+v", attributes)
	}
	requireErrno(t, locked.Write(ctx, []byte("x"), 0), syscall.EIO)
	requireErrno(t, clean.Write(ctx, []byte("S"), 0), 0)
	near.requireContent(locked.GetFile(), []byte("saved"))
	near.requireContent(clean.GetFile(), []byte("Saved"))
}

func TestLossOfQuorumRefusesAndLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	own, content := startVolume(t, cluster, 1, Config{}), generateBytes(3, 1<<20)
	handle := own.createFile(fragment.RootID, "file", content)
	cluster.StopNode(1)
	cluster.StopNode(2)
	requireErrno(t, handle.Release(t.Context()), syscall.EHOSTUNREACH)
	cluster.StartNode(1)
	cluster.WaitUntil("the background commit succeeds", func() bool { return len(own.states.listStates()) == 0 })
	startVolume(t, cluster, 1, Config{}).requireContent(handle.GetFile(), content)
}

func TestOpenOrphanOutlivesTheOrphanTimeout(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	content := generateBytes(4, 100<<10)
	var files []uint64
	for _, name := range []string{"open", "closed"} {
		handle := near.createFile(fragment.RootID, name, content)
		requireErrno(t, handle.Release(t.Context()), 0)
		files = append(files, handle.GetFile())
		far.requireContent(handle.GetFile(), content)
	}
	far.openFile(files[0], syscall.O_RDONLY)
	requireErrno(t, near.Unlink(t.Context(), nil, fragment.RootID, "open"), 0)
	time.Sleep(4 * time.Second) // Without its reference, the open file would be freed first.
	requireErrno(t, near.Unlink(t.Context(), nil, fragment.RootID, "closed"), 0)
	cluster.WaitUntil("the closed orphan is freed", func() bool {
		_, err := near.inspectFragment(t.Context(), files[1])
		return GetErrno(err) == syscall.ESTALE
	})
	near.requireContent(files[0], content)
}

func TestFenceFailsOnlyTheHandleThatWrote(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	ctx := t.Context()
	var writers, otherHandles []*Handle
	for _, name := range []string{"closed", "truncated"} {
		handle := far.createFile(fragment.RootID, name, []byte("saved"))
		far.overwriteInBuffer(cluster, handle, []byte("saved"), []byte("lost!"))
		writers, otherHandles = append(writers, handle), append(otherHandles, far.openFile(handle.GetFile(), syscall.O_RDWR))
	}
	witness := far.createFile(fragment.RootID, "witness", []byte("saved"))
	far.overwriteInBuffer(cluster, witness, []byte("saved"), []byte("lost!"))

	cluster.SetSiteDown(2, true)
	var group errgroup.Group
	for _, handle := range append(writers, witness) {
		group.Go(func() error { _, err := near.GetAttributes(ctx, handle.GetFile()); return err })
	}
	requireErrno(t, group.Wait(), 0)
	cluster.SetSiteDown(2, false)
	requireErrno(t, syncAfterHeal(t, cluster, witness), syscall.EIO)

	requireErrno(t, otherHandles[0].Flush(ctx, 0), 0)
	_, err := far.SetAttributes(ctx, nil, writers[1].GetFile(), &pb.SetAttributes{Size: new(uint64(4))})
	requireErrno(t, err, 0)
	for _, handle := range writers {
		requireErrno(t, handle.Release(ctx), syscall.EIO)
	}
	near.requireContent(writers[0].GetFile(), []byte("saved"))
	near.requireContent(writers[1].GetFile(), []byte("save"))
}
