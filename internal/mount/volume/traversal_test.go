package volume

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestLoanScopeStartsWhereTheTraversalDid(t *testing.T) {
	const shell, remover = 5, 6
	var ids [6]uint64
	for index := range ids {
		ids[index] = fragment.NewID(1, 0, uint64(index+10), true)
	}
	show, top, first, middle, last, leaf := ids[0], ids[1], ids[2], ids[3], ids[4], ids[5]
	children := map[uint64][]*pb.Entry{show: {{Child: top}}, top: {{Child: first}, {Child: middle}, {Child: last}}}
	for name, test := range map[string]struct {
		thread   uint32
		branch   uint64
		expected loanScope
	}{
		"first branch":   {remover, first, loanScope{top, true}},
		"last branch":    {remover, last, loanScope{top, true}},
		"middle branch":  {remover, middle, loanScope{middle, true}},
		"unknown thread": {0, first, loanScope{leaf, false}},
	} {
		var run changeRun
		now, path := clock.Instant(time.Hour), []uint64{show, top, test.branch, leaf}
		children[test.branch] = []*pb.Entry{{Child: leaf}}
		for _, directory := range path {
			run.recordListing(directory, now)
			run.recordTraversal(directory, test.thread, children[directory])
		}
		run.recordTraversal(show, shell, children[show])
		for range minRemoteCount {
			run.recordChange(path, 10, now)
		}
		if run.scope != test.expected {
			t.Errorf("%s: scope = %+v, expected %+v", name, run.scope, test.expected)
		}
	}
}
