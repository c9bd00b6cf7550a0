package volume

import (
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestScanOfAListingLoadsTheFilesAheadOfItsMisses(t *testing.T) {
	const fileCount = 2 * firstWindowLength
	cluster, near, far := startTwoSites(t)
	ctx, directory := t.Context(), near.makeDirectory("frames")
	var creates errgroup.Group
	creates.SetLimit(64)
	for index := range fileCount {
		creates.Go(func() error { near.saveFile(directory, fmt.Sprintf("%04d", index), nil); return nil })
	}
	requireErrno(t, errors.Join(creates.Wait(), near.Close(ctx)), 0) // That ends the write leases.
	// This bypasses the prefetcher, which loads the files of a directory only once.
	listed, err := far.session.Read(ctx, directory, session.Query{List: true, IsExact: true})
	requireErrno(t, err, 0)
	statFile := func(entry *pb.Entry) {
		view, err := far.session.Read(ctx, entry.Child, session.Query{IsExact: true})
		requireErrno(t, err, 0)
		view.MissedAt = 1 // The scan's deadline must not depend on the speed of the test.
		far.refreshListedFiles(view)
	}
	far.recordRecentListing(directory, listed.Entries)
	statFile(listed.Entries[0])
	if _, isLeased := far.session.Peek(listed.Entries[1].Child, session.Query{}); isLeased {
		t.Error("a single stat after a first listing has loaded another file")
	}
	statFile(listed.Entries[1])
	cluster.WaitUntil("the second miss has loaded all files", func() bool {
		_, isLeased := far.session.Peek(listed.Entries[fileCount-1].Child, session.Query{})
		return isLeased
	})
}
