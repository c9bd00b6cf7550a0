package volume

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (volume testVolume) makeFilledDirectory(parent uint64, name string) (directory uint64, files []uint64) {
	volume.t.Helper()
	entry, err := volume.MakeNode(volume.t.Context(), nil, parent, name, syscall.S_IFDIR|0o755, 0)
	requireErrno(volume.t, err, 0)
	return entry.Attributes.ID, volume.saveFiles(entry.Attributes.ID, 4, 2*fragment.MaxInlineLength)
}

func TestRemoteAttributeChangesLeaveFilesWithTheirExtents(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1, ShardCount: 2})
	creator, far := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 2, Config{})
	directory, files := creator.makeFilledDirectory(fragment.RootID, "shot")
	_, err := far.ListDirectory(t.Context(), directory)
	requireErrno(t, err, 0)
	for start := time.Now(); time.Since(start) < 3*placement.MinIdleTime; {
		for _, file := range files {
			_, err := far.SetAttributes(t.Context(), nil, file, &pb.SetAttributes{Mode: new(uint32(0o640))})
			requireErrno(t, err, 0)
			if inode := far.inspectInode(file); inode.Epoch != 1 {
				t.Fatalf("{%v} has moved, expected it to stay with its extents", inode)
			}
		}
	}
}
