package volume

import (
	"cmp"
	"context"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/server/node"
)

// excessLength exceeds the capacity of startLimitedSite.
const excessLength = 2 << 20

func startLimitedSite(t *testing.T) (*testcluster.Cluster, testVolume) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodesPerSite: 1, ConfigureNode: func(_ uint32, config *node.Config) { config.CapacityBytes = excessLength / 2 }})
	return cluster, startVolume(t, cluster, 1, Config{})
}

func TestRejectedSynchronousAppendHasNoEffect(t *testing.T) {
	_, own := startLimitedSite(t)
	for name, appendBytes := range map[string]func(context.Context, *Handle, []byte) error{
		"one call": func(ctx context.Context, handle *Handle, data []byte) error {
			_, err := handle.Append(ctx, data)
			return err
		},
		"separate sync": func(ctx context.Context, handle *Handle, data []byte) error {
			ctx = WithSynchronousChange(ctx)
			_, err := handle.Append(ctx, data)
			return cmp.Or(err, handle.Sync(ctx))
		},
	} {
		ctx, file := t.Context(), own.saveFile(fragment.RootID, name, []byte("first"))
		handle := own.openFile(file, syscall.O_WRONLY|syscall.O_DSYNC)
		requireErrno(t, appendBytes(ctx, handle, make([]byte, excessLength)), syscall.ENOSPC)
		own.requireContent(file, []byte("first"))
		if handle.getFailure() != nil { // A write that finds no read lease is committed with a release, which fails the handle.
			requireErrno(t, handle.Release(ctx), syscall.ENOSPC)
			handle = own.openFile(file, syscall.O_WRONLY|syscall.O_DSYNC)
		}
		requireErrno(t, cmp.Or(appendBytes(ctx, handle, []byte(", second")), handle.Release(ctx)), 0)
		own.requireContent(file, []byte("first, second"))
	}
}

func TestRejectedSynchronousWriteKeepsEarlierWrites(t *testing.T) {
	cluster, own := startLimitedSite(t)
	ctx, buffered := t.Context(), own.createDirtyFile(cluster, "file", []byte("first"))
	synchronous := own.openFile(buffered.GetFile(), syscall.O_WRONLY|syscall.O_DSYNC)
	requireErrno(t, cmp.Or(synchronous.Write(ctx, make([]byte, excessLength), 0), synchronous.Release(ctx)), syscall.ENOSPC)
	requireErrno(t, buffered.Release(ctx), 0)
	own.requireContent(buffered.GetFile(), []byte("first"))
}
