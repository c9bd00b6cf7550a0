package volume

import (
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func TestLongRemoteReadRefreshesTheLinkEstimate(t *testing.T) {
	const readLength, fileLength = 1 << 20, 32 << 20
	cluster, near, far := startTwoSites(t)
	writer := near.createFile(fragment.RootID, "plate", generateBytes(1, fileLength))
	requireErrno(t, writer.Release(t.Context()), 0)
	reader, output := far.openFile(writer.GetFile(), syscall.O_RDONLY), make([]byte, readLength)
	readRange := func(start, end uint64) {
		for offset := start; offset < end; offset += readLength {
			_, _, err := reader.Read(t.Context(), output, offset)
			requireErrno(t, err, 0)
		}
	}
	readRange(0, readLength)
	first := far.session.GetLink(1)
	cluster.WaitUntil("the mount has another estimate", func() bool {
		readRange(0, fileLength)
		return far.session.GetLink(1) != first
	})
	requireErrno(t, reader.Release(t.Context()), 0)
}
