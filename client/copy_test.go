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

func TestCopyRangeWithinOneFileStopsAtItsEarlierEnd(t *testing.T) {
	t.Parallel()
	const size = 100_010
	connected := dialSite(t, testcluster.Start(t, testcluster.Options{SiteCount: 1, ShardCount: 1}), 1)
	content := bytes.Repeat([]byte{1}, size)
	for _, test := range []struct{ offset, length int64 }{{2_000_000, 1_000_000}, {size, 1 << 30}} {
		requireSuccess(t, connected.WriteFile(t.Context(), "/file", content, 0o644))
		file := openFile(t, connected, "/file", os.O_RDWR)
		if length, err := file.CopyRange(file, 0, test.offset, test.length); err != nil || length != size {
			t.Fatalf("the copy %+v has %d bytes (%v), expected %d", test, length, err, size)
		}
		expected := slices.Concat(content, make([]byte, test.offset-size), content)
		if actual, err := connected.ReadFile(t.Context(), "/file"); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("after the copy %+v, the file has %d other bytes than the %d expected ones (%v)", test, len(actual), len(expected), err)
		}
	}
}
