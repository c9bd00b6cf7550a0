package volume

import (
	"syscall"
	"testing"
)

func TestRemoteUseOfManySlicesTransfersFewBytes(t *testing.T) {
	const sliceCount, maxBytesPerSlice = 20_000, 20
	cluster, near, far := startTwoSites(t)
	ctx, handle := t.Context(), near.createFile(near.makeDirectory("shot"), "cache", nil)
	for index := range uint64(sliceCount) {
		requireErrno(t, handle.Write(ctx, []byte{byte(index)}, (index+2)<<16), 0)
	}
	requireErrno(t, handle.Release(ctx), 0)
	if actual := len(near.inspectInode(handle.GetFile()).Slices); actual != sliceCount {
		t.Fatalf("the file has %d slices, expected %d", actual, sliceCount)
	}
	startBytes := cluster.GetLink(1, 2).AToB.GetByteCount()
	_, err := far.GetAttributes(ctx, handle.GetFile())
	requireErrno(t, err, 0)
	if byteCount := cluster.GetLink(1, 2).AToB.GetByteCount() - startBytes; byteCount > sliceCount {
		t.Errorf("the link carried %d bytes for the stat of %d slices, expected at most 1 for each", byteCount, sliceCount)
	}
	content, remote := make([]byte, 1), far.openFile(handle.GetFile(), syscall.O_RDONLY)
	if _, _, err := remote.Read(ctx, content, (7+2)<<16); err != nil || content[0] != 7 {
		t.Errorf("slice 7 has the content %v and the error %v, expected [7]", content, err)
	}
	if byteCount := cluster.GetLink(1, 2).AToB.GetByteCount() - startBytes; byteCount > sliceCount*maxBytesPerSlice {
		t.Errorf("the link carried %d bytes for the read of %d slices, expected at most %d for each", byteCount, sliceCount, maxBytesPerSlice)
	}
	requireErrno(t, remote.Release(ctx), 0)
}
