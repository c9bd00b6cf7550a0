package volume

import (
	"context"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestMutationChecksItsPreconditionAgainAfterARemoteWrite(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2}), t.Context()
	first, second := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 1, Config{})
	for name, mutate := range map[string]func(ctx context.Context, file uint64) error{
		"unlink": func(ctx context.Context, _ uint64) error { return first.Unlink(ctx, nil, fragment.RootID, "unlink") },
		"truncation": func(ctx context.Context, file uint64) error {
			_, err := first.SetAttributes(ctx, nil, file, &pb.SetAttributes{Size: new(uint64)})
			return err
		},
	} {
		remote := second.createFile(fragment.RootID, name, []byte("old"))
		requireErrno(t, remote.Sync(ctx), 0)
		for site := uint32(1); site <= 2; site++ { // At site 2, the unlink is a transaction of two shards.
			requireErrno(t, second.HoldTree(ctx, nil, Subtree{Root: remote.GetFile()}, site), 0)
			isLost := false
			requireErrno(t, mutate(WithPrecondition(ctx, func() error {
				if isLost {
					return errLockLost
				}
				isLost = true
				return remote.Write(ctx, []byte("new"), 0)
			}), remote.GetFile()), syscall.EIO)
			first.requireContent(first.lookUpName(fragment.RootID, name).ID, []byte("new"))
		}
		requireErrno(t, remote.Release(ctx), 0)
		requireErrno(t, mutate(WithPrecondition(ctx, func() error { return nil }), remote.GetFile()), 0)
	}
}

func TestWriteChecksItsPreconditionUnderTheLease(t *testing.T) {
	t.Parallel()
	volume := startVolume(t, testcluster.Start(t, testcluster.Options{SiteCount: 1, ShardCount: 2}), 1, Config{})
	created := volume.createFile(fragment.RootID, "journal", []byte("old"))
	requireErrno(t, created.Release(t.Context()), 0)
	handle := volume.openFile(created.GetFile(), syscall.O_RDWR)
	volume.contendedFiles.Add(handle.GetFile(), struct{}{})
	requireErrno(t, handle.Write(WithPrecondition(t.Context(), func() error {
		if handle.state.fileWriter.Load().Fence == 0 {
			t.Error("the precondition was checked without the write lease")
		}
		return errLockLost
	}), []byte("new"), 0), syscall.EIO)
	volume.requireContent(handle.GetFile(), []byte("old"))
	_, err := volume.SetAttributes(WithPrecondition(t.Context(), func() error { return syscall.EIO }), nil, handle.GetFile(), &pb.SetAttributes{MtimeNs: new(int64)})
	requireErrno(t, err, 0) // A time has no precondition.
}
