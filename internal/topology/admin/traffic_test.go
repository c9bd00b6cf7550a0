package admin

import (
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestMergedDirectoriesKeepEveryByteAndEachLargeShare(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sums, expectedBytes, original := TrafficSums{}, uint64(0), map[string]uint64{}
		for range rapid.IntRange(1, 200).Draw(t, "count") {
			directory := "/" + strings.Join(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c", "\xff"}), 0, 5).Draw(t, "names"), "/")
			byteCount := rapid.Uint64Range(1, 1<<30).Draw(t, "bytes")
			sums.AddBytes(1, directory, byteCount)
			expectedBytes, original[directory] = expectedBytes+byteCount, original[directory]+byteCount
		}
		sums.MergeSmallDirectories()
		var actualBytes uint64
		for _, share := range sums.ListLargest() {
			actualBytes += share.ByteCount
		}
		if actualBytes != expectedBytes {
			t.Fatalf("the shares have %d bytes, expected %d", actualBytes, expectedBytes)
		}
		for directory, byteCount := range original {
			if byteCount > expectedBytes/MaxTrafficShareCount && sums[1][directory] < byteCount {
				t.Fatalf("%q has %d bytes, expected at least its own %d", directory, sums[1][directory], byteCount)
			}
		}
	})
}
