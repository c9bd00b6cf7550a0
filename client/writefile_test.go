package client_test

import (
	"bytes"
	"os"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/server/node"
)

func TestFailedWriteFileKeepsTheContent(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodesPerSite: 1, ConfigureNode: func(_ uint32, config *node.Config) { config.CapacityBytes = 1 << 20 }})
	user := dialSite(t, cluster, 1)
	requireSuccess(t, user.WriteFile(t.Context(), "/file", []byte("saved"), 0o644))
	requireError(t, user.WriteFile(t.Context(), "/file", make([]byte, 2<<20), 0o644), syscall.ENOSPC)
	requireContent(t, user, "/file", []byte("saved"))
}

func TestWriteFileReplacesContentOfEachSize(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2}), t.Context()
	clients := []*client.Client{dialSite(t, cluster, 1), dialSite(t, cluster, 2)}
	for index, length := range []int{10, 3 << 20, 100 << 10, 60 << 10, 5, client.MaxAtomicWrite + 7, 70 << 10, 0, 1} {
		writer, content := clients[index%2], bytes.Repeat([]byte{byte(index + 1)}, length)
		requireSuccess(t, writer.WriteFile(ctx, "/file", content, 0o644))
		for _, reader := range clients {
			requireContent(t, reader, "/file", content)
		}
		const holeLength = 1 << 20
		requireSuccess(t, writer.Truncate(ctx, "/file", int64(length+holeLength)))
		requireContent(t, writer, "/file", append(content, make([]byte, holeLength)...))
	}
}

// The owner stores so many slices in pages, and sends their changes as patches.
func TestWriteFileReplacesManySlices(t *testing.T) {
	t.Parallel()
	const sliceCount, stride = 600, 32 << 10
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2}), t.Context()
	writer, reader := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	file := openFile(t, writer, "/file", os.O_RDWR|os.O_CREATE)
	for index := range int64(sliceCount) {
		_, err := file.WriteAt([]byte{1}, index*stride)
		requireSuccess(t, err)
	}
	requireSuccess(t, file.Close())
	content := bytes.Repeat([]byte{2}, 100<<10)
	requireSuccess(t, writer.WriteFile(ctx, "/file", content, 0o644))
	requireContent(t, writer, "/file", content)
	requireSuccess(t, writer.Truncate(ctx, "/file", sliceCount*stride))
	requireContent(t, reader, "/file", append(content, make([]byte, sliceCount*stride-len(content))...))
}
