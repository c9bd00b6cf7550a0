package volume

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// makeFilledDirectory creates a directory with four files, each of which has an extent.
func (volume testVolume) makeFilledDirectory(parent uint64, name string) (directory uint64, files []uint64) {
	volume.t.Helper()
	entry, err := volume.MakeNode(volume.t.Context(), nil, parent, name, syscall.S_IFDIR|0o755, 0)
	requireErrno(volume.t, err, 0)
	return entry.Attributes.ID, volume.saveFiles(entry.Attributes.ID, 4, 2*fragment.MaxInlineLength)
}

func TestRecursiveChangeBorrowsTheRestOfItsTreeWithoutItsBytes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1, ShardCount: 2})
	creator, far := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 2, Config{})
	show := creator.makeDirectory("show")
	top, _ := creator.makeFilledDirectory(show, "top")
	neighbour, _ := creator.makeFilledDirectory(show, "unrelated")
	branches := make([]uint64, 3)
	for index := range branches {
		branches[index], _ = creator.makeFilledDirectory(top, fmt.Sprint("branch", index))
	}
	nested, nestedFiles := creator.makeFilledDirectory(branches[2], "nested")

	// The repetition outlasts the pause after the creator's last write.
	cluster.WaitUntil("the files ahead of the changes have moved", func() bool {
		for _, directory := range []uint64{show, top, branches[0]} {
			_, err := far.ListDirectory(t.Context(), directory)
			requireErrno(t, err, 0)
		}
		for _, id := range []uint64{top, branches[0]} {
			_, err := far.SetAttributes(t.Context(), nil, id, &pb.SetAttributes{Mode: new(uint32(0o750))})
			requireErrno(t, err, 0)
		}
		return far.inspectInode(nested).Epoch > 1 && far.inspectInode(nestedFiles[3]).Epoch > 1
	})
	for _, id := range []uint64{show, neighbour} {
		if inode := far.inspectInode(id); inode.Epoch != 1 {
			t.Errorf("{%v} has moved", inode)
		}
	}
	if byteCount := getExtentBytes(t, cluster, 2); byteCount != 0 {
		t.Errorf("the borrower stores %d bytes, expected 0", byteCount)
	}
	far.requireContent(nestedFiles[3], generateBytes(3, 2*fragment.MaxInlineLength))
}

func TestLoanScope(t *testing.T) {
	const show, top, first, second = 1, 2, 3, 4
	inFirst, inSecond := []uint64{show, top, first}, []uint64{show, top, second}
	for name, test := range map[string]struct {
		listed   []uint64
		changes  [][]uint64
		expected loanScope
	}{
		"too few changes":     {[]uint64{top, first}, [][]uint64{inFirst, inFirst}, loanScope{}},
		"no listing":          {nil, [][]uint64{inFirst, inFirst, inSecond}, loanScope{}},
		"one directory":       {[]uint64{show, top, first}, [][]uint64{inFirst, inFirst, inFirst}, loanScope{first, false}},
		"glob of directories": {[]uint64{top}, [][]uint64{inFirst, inSecond, inFirst}, loanScope{top, false}},
		"preorder":            {[]uint64{show, top, first}, [][]uint64{{show, top}, inFirst, inFirst}, loanScope{top, true}},
		"postorder":           {[]uint64{show, top, first, second}, [][]uint64{inFirst, inFirst, inFirst, inSecond}, loanScope{top, true}},
	} {
		var run changeRun
		now := clock.Instant(time.Hour)
		for _, directory := range test.listed {
			run.recordListing(directory, now)
		}
		for _, path := range test.changes {
			run.recordChange(path, 10, now)
		}
		if run.scope != test.expected {
			t.Errorf("%s: got the scope %+v, expected %+v", name, run.scope, test.expected)
		}
	}
}

func TestLookaheadIsBoundedByTheCostOfTheRun(t *testing.T) {
	var run changeRun
	var plan loanPlan
	now := clock.Instant(time.Hour)
	run.recordListing(1, now)
	for range minRemoteCount {
		plan = run.recordChange([]uint64{1}, 1e6, now)
	}
	reservedCount := 0
	for isReserved := true; isReserved; reservedCount++ {
		isReserved, _ = run.reserveLookahead(plan, 1, now)
	}
	if expected := minRemoteCount * (entriesPerRemoteChange + entriesPerChange); reservedCount-1 != expected {
		t.Errorf("the walk got %d entries ahead, expected %d", reservedCount-1, expected)
	}
	if _, isCurrent := run.reserveLookahead(plan, 1, now.Add(2*maxChangeGap)); isCurrent {
		t.Error("the walk outlasts its run")
	}
}

func TestRunRecordsItsLoansUntilItEnds(t *testing.T) {
	const start = clock.Instant(time.Hour)
	var run changeRun
	run.recordChange(nil, 0, start)
	ids := []uint64{fragment.NewID(1, 0, 1, false), fragment.NewID(1, 0, 2, false), fragment.NewID(1, 3, 1, false)}
	loans, isFirst := run.recordLoans(start, ids[:2], start)
	run.recordChange(nil, 0, start.Add(time.Second))
	if later, isSecondFirst := run.recordLoans(start, ids[2:], start.Add(time.Second)); !isFirst || isSecondFirst || later != loans || len(loans.fragmentByShard) != 2 {
		t.Errorf("the requests have the loans %v and %v, expected the same, for 2 shards", loans, later)
	}
	if remaining := run.getRemainingTime(start, start.Add(maxChangeGap)); remaining != time.Second {
		t.Errorf("the run lasts for another %v, expected 1s", remaining)
	}
	remaining := run.getRemainingTime(start, start.Add(2*maxChangeGap))
	if late, _ := run.recordLoans(start, ids, start.Add(maxChangeGap)); remaining != 0 || late != nil {
		t.Errorf("the ended run lasts for %v and has the loans %v, expected 0 and nil", remaining, late)
	}
}
