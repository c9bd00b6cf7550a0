package state

import (
	"bytes"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// createReleasedFile returns an empty file without a write lease.
func (r *replica) createReleasedFile() uint64 {
	file := r.executeOperations(&pb.Origin{Mount: 7, Sequence: 1}, makeCreate("file")...).Created
	r.executeOperations(&pb.Origin{Mount: 7, Sequence: 2}, &pb.Operation{Fragment: file, Kind: &pb.Operation_CommitWrite{CommitWrite: &pb.CommitWrite{Fence: 1, Release: true}}})
	return file
}

func (r *replica) writeThrough(file, sequence uint64, write *pb.WriteThrough) *Result {
	return r.executeOperations(&pb.Origin{Mount: 8, Sequence: sequence}, &pb.Operation{Fragment: file, Kind: &pb.Operation_WriteThrough{WriteThrough: write}})
}

func TestWriteThroughChangesInlineContentOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		owner := newReplica(1)
		file := owner.createReleasedFile()
		var expected []byte
		for sequence := range rapid.Uint64Range(1, 10).Draw(t, "count") {
			write := &pb.WriteThrough{Data: rapid.SliceOfN(rapid.Byte(), 1, 8).Draw(t, "data"), Offset: rapid.Ptr(rapid.Uint64Range(0, 30), true).Draw(t, "offset")}
			offset := GetWriteOffset(&pb.Inode{Size: uint64(len(expected))}, write)
			expected = append(expected, make([]byte, max(0, int(offset)+len(write.Data)-len(expected)))...)
			copy(expected[offset:], write.Data)
			for range 2 {
				if result := owner.writeThrough(file, sequence+1, write); result.Code != pb.Code_CODE_OK || result.WriteOffset != offset {
					t.Fatalf("result = %+v, expected success at offset %d", result, offset)
				}
			}
		}
		if actual, size := owner.GetContent(file), owner.GetHeader(file).Size; !bytes.Equal(actual, expected) || size != uint64(len(expected)) {
			t.Fatalf("the content is %v and the size %d, expected %v", actual, size, expected)
		}
	})
}

func TestWriteThroughThatDoesNotMatchTheFileHasNoEffect(t *testing.T) {
	for name, test := range map[string]struct {
		write    *pb.WriteThrough
		expected syscall.Errno
	}{
		"other size":      {&pb.WriteThrough{Data: []byte("a"), Offset: new(uint64(1)), IsAtEnd: true}, syscall.EAGAIN},
		"not inline":      {&pb.WriteThrough{Data: []byte("a"), Offset: new(uint64(fragment.MaxInlineLength))}, syscall.EBUSY},
		"earlier epoch":   {&pb.WriteThrough{Extent: &pb.Extent{Site: 1, Length: 1}}, syscall.EBUSY},
		"above the limit": {&pb.WriteThrough{Extent: &pb.Extent{Site: 1, Length: 1}, Epoch: 1, Offset: new(uint64(fragment.MaxFileSize))}, syscall.EFBIG},
	} {
		owner := newReplica(1)
		file := owner.createReleasedFile()
		if result := owner.writeThrough(file, 1, test.write); result.Errno != test.expected || owner.GetHeader(file).Size != 0 {
			t.Errorf("%s: result = %+v and size %d, expected %v and 0", name, result, owner.GetHeader(file).Size, test.expected)
		}
	}
}

func TestWriteThroughWaitsForAnotherMountsWriteLease(t *testing.T) {
	owner := newReplica(1)
	file := owner.executeOperations(&pb.Origin{Mount: 7, Sequence: 1}, makeCreate("file")...).Created
	expectCode(t, owner.writeThrough(file, 1, &pb.WriteThrough{Data: []byte("a")}), pb.Code_CODE_BUSY)
}
