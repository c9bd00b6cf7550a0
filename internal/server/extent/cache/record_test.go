package cache

import (
	"bytes"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestRecordsOfAnyLengthReplaceEachOther(t *testing.T) {
	tested := openTestCache(t, t.TempDir(), 1<<20)
	for version, length := range []int{1, maxInlineRecordLength + 1, maxInlineRecordLength, 300, 100_000, 7} {
		content := bytes.Repeat([]byte{byte(version)}, length)
		requireNoError(t, tested.WriteRecords([]*pb.CacheRecord{{Fragment: 1, Content: content}, {Fragment: 2, Content: content}}))
		if version == 0 && len(tested.listFiles("segments/*")) > 0 {
			t.Error("short records were written to a segment")
		}
		tested.restart(func() {})
		requireNoError(t, tested.Reclaim())
		for fragment := uint64(1); fragment <= 2; fragment++ {
			if actual := tested.ReadRecord(fragment, length); !bytes.Equal(actual, content) {
				t.Errorf("record %d has %d bytes, expected the %d of version %d", fragment, len(actual), length, version)
			}
		}
		if byteCount := tested.GetByteCount(); byteCount != 2*GetRecordBytes(length) {
			t.Errorf("two records of %d bytes count as %d bytes", length, byteCount)
		}
	}
	requireNoError(t, tested.Trim(0))
	if actual := tested.ReadRecord(1, 100); actual != nil {
		t.Errorf("an evicted record has %d bytes", len(actual))
	}
}
