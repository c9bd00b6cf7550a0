package client_test

import (
	"bytes"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

// The source has inline content below its slices, and enough of those to be stored in pages.
func TestCopyRangeAndPunchHoleOfFragmentedFile(t *testing.T) {
	t.Parallel()
	const sliceCount, stride = 400, 300 << 10
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2}), t.Context()
	near, far := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	expected := slices.Concat(bytes.Repeat([]byte{1}, 5000), make([]byte, sliceCount*stride-4999))
	requireSuccess(t, near.WriteFile(ctx, "/source", expected[:5000], 0o644))
	source := openFile(t, near, "/source", os.O_RDWR)
	for index := range sliceCount {
		expected[(index+1)*stride] = byte(index | 1)
		_, err := source.WriteAt([]byte{byte(index | 1)}, int64(index+1)*stride)
		requireSuccess(t, err)
	}
	requireSuccess(t, source.Sync())
	requireSuccess(t, source.PunchHole(100, 10*stride))
	clear(expected[100 : 100+10*stride])

	target := openFile(t, far, "/target", os.O_RDWR|os.O_CREATE)
	_, err := target.CopyRange(source, 0, 0, 1)
	requireError(t, err, syscall.EXDEV)
	_, err = source.CopyRange(source, 0, 1, 2)
	requireError(t, err, syscall.EINVAL)
	length, err := target.CopyRange(openFile(t, far, "/source", os.O_RDONLY), 7, 3, 1<<40)
	if err != nil || length != int64(len(expected)-7) {
		t.Fatalf("the copy has %d bytes (%v), expected %d", length, err, len(expected)-7)
	}
	for path, expected := range map[string][]byte{"/source": expected, "/target": slices.Concat(make([]byte, 3), expected[7:])} {
		if actual, err := near.ReadFile(ctx, path); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%s has %d other bytes than the %d expected ones (%v)", path, len(actual), len(expected), err)
		}
	}
}
