package volume

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestStatAfterAListingLoadsTheOtherChangedFiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1, ShardCount: 1})
	owner, far := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 2, Config{})
	directory, files := owner.makeFilledDirectory(fragment.RootID, "logs")
	mode, successCount := uint32(0o600), 0
	// A round fails if the listing is older than listingUseTimeout at the stat.
	// The prefetcher makes single rounds succeed by itself.
	cluster.WaitUntil("the stat of one file has loaded the last one in 4 consecutive rounds", func() bool {
		mode ^= 0o040
		for _, file := range files {
			_, err := far.GetAttributes(t.Context(), file)
			requireErrno(t, err, 0)
			_, err = owner.SetAttributes(t.Context(), nil, file, &pb.SetAttributes{Mode: &mode})
			requireErrno(t, err, 0)
		}
		time.Sleep(50 * time.Millisecond) // The owner withholds leases right after a change.
		_, err := far.ListDirectory(t.Context(), directory)
		requireErrno(t, err, 0)
		_, wasCached := far.GetCachedAttributes(files[3])
		_, err = far.GetPermissions(t.Context(), files[0])
		requireErrno(t, err, 0)
		attributes, isCached := far.GetCachedAttributes(files[3])
		for deadline := time.Now().Add(time.Second); !isCached && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			attributes, isCached = far.GetCachedAttributes(files[3])
		}
		if isCached && attributes.Mode&permissionMask != mode {
			t.Fatalf("got mode %o, expected %o", attributes.Mode&permissionMask, mode)
		}
		if successCount++; wasCached || !isCached {
			successCount = 0
		}
		return successCount == 4
	})
}
