package volume

import (
	"fmt"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/testcluster"
)

func TestRecursiveRemovalMovesOnlyDirectoriesOfSmallFiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2})
	creator, far, ctx := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 2, Config{}), t.Context()
	directories := map[string]uint64{}
	for name, length := range map[string]int{"single": 100, "large": 1 << 20, "small": 100} {
		directories[name] = creator.makeDirectory(name)
		for index := range 10 {
			requireErrno(t, creator.createFile(directories[name], fmt.Sprint(index), generateBytes(1, length)).Release(ctx), 0)
		}
	}
	requireErrno(t, far.Unlink(ctx, nil, directories["single"], "0"), 0)

	for _, name := range []string{"large", "small"} {
		cluster.WaitUntil("the removal is recursive", func() bool { return far.removals.recordRemoval(true, clock.Now()) })
		requireErrno(t, far.Unlink(ctx, nil, directories[name], "0"), 0)
	}
	cluster.WaitUntil("the directory of small files has moved", func() bool { return far.inspectInode(directories["small"]).Epoch > 1 })
	for _, id := range []uint64{directories["single"], directories["large"], fragment.RootID} {
		if inode := far.inspectInode(id); inode.Epoch != 1 {
			t.Errorf("{%v} has moved", inode)
		}
	}
}
