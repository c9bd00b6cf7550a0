package volume

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func TestSealGivesUpAndReleasesItsSource(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1, Shape: wan.Shape{RTT: 300 * time.Millisecond}})
	owner, sealer := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 2, Config{})
	directory := owner.makeDirectory("shot")
	requireErrno(t, owner.createFile(directory, "first", []byte("saved")).Release(t.Context()), 0)
	// A seal needs at least five round trips.
	requireErrno(t, sealer.Seal(t.Context(), nil, SealRequest{
		Source: Attributes{ID: directory, Mode: syscall.S_IFDIR | 0o755}, Target: Name{Directory: fragment.RootID, Name: "snapshot"}, IsSnapshot: true, Timeout: time.Second,
	}), syscall.ETIMEDOUT)
	requireErrno(t, owner.createFile(directory, "second", []byte("saved")).Release(t.Context()), 0)
	owner.makeDirectory("snapshot")
}
