package client_test

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

// The writer's view of a file with paged slices follows from patches, and the others' from the pages.
func TestFileOfManyRangesHasOneContentEverywhere(t *testing.T) {
	t.Parallel()
	const rangeCount, stride = 300, 128 << 10
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	near, far, ctx := dialSite(t, cluster, 1), dialSite(t, cluster, 2), t.Context()
	random, expected := rand.New(rand.NewPCG(1, 0)), make([]byte, rangeCount*stride)
	writeRange := func(file *client.File, offset int) {
		content := generateBytes(random.Uint64(), 1+random.IntN(1000))
		copy(expected[offset:], content)
		_, err := file.WriteAt(content, int64(offset))
		requireSuccess(t, err)
	}
	file := openFile(t, near, "volume", os.O_RDWR|os.O_CREATE)
	requireSuccess(t, file.Truncate(int64(len(expected))))
	for index := range rangeCount {
		writeRange(file, index*stride)
	}
	requireSuccess(t, file.Close())
	requireSuccess(t, near.Hold(ctx, "volume", "site1", nil))
	overwriteRanges := func(writer *client.Client) {
		file := openFile(t, writer, "volume", os.O_RDWR)
		cutOffset := len(expected) - random.IntN(3*stride)
		clear(expected[cutOffset:])
		requireSuccess(t, file.Truncate(int64(cutOffset)))
		requireSuccess(t, file.Truncate(int64(len(expected))))
		for range 5 {
			writeRange(file, random.IntN(rangeCount)*stride+random.IntN(500))
			requireSuccess(t, file.Sync())
		}
		requireContent(t, writer, "volume", expected)
		requireSuccess(t, file.Close())
		for _, reader := range []*client.Client{dialSite(t, cluster, 2), near} {
			requireContent(t, reader, "volume", expected)
		}
	}
	overwriteRanges(near)
	overwriteRanges(far)
	requireSuccess(t, far.Hold(ctx, "volume", "site2", nil))
	overwriteRanges(far)
}
