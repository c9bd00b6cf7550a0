package test

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/bench"
	"github.com/guhl-pictures/roamfs/internal/history"
	"github.com/guhl-pictures/roamfs/internal/history/nemesis"
	"github.com/guhl-pictures/roamfs/internal/sim/operator"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// TestPromisesHoldUnderEveryFault checks a history with each fault injected once.
func TestPromisesHoldUnderEveryFault(t *testing.T) {
	report, err := operator.RunJSON[bench.PromisesReport](t.Context(), harness.Program,
		"bench", "promises", "--dir", string(harness.NewCluster(t).Directory), "--clients", "2", "--groups", "1", "--profiles", "locks,siblings,mappings,sealing")
	harness.RequireNoError(t, err)
	if !report.IsValid || report.Handoffs == 0 {
		t.Errorf("got valid=%t after %d handoffs, expected a valid history with handoffs", report.IsValid, report.Handoffs)
	}
	for _, name := range nemesis.ListFaultNames() {
		if report.FaultCounts[name] == 0 {
			t.Errorf("the fault %s was not injected", name)
		}
	}
	for _, kind := range []history.Kind{
		history.KindRead, history.KindWrite, history.KindAppend, history.KindTruncate, history.KindSync, history.KindReplace,
		history.KindRename, history.KindList, history.KindUnlink, history.KindLock, history.KindMove,
		history.KindSetAttribute, history.KindGetAttribute, history.KindSeal, history.KindUnseal, history.KindSnapshot, history.KindCopy, history.KindReadSnapshot,
	} {
		if report.KindCounts[kind] == 0 {
			t.Errorf("no operation of the kind %s succeeded", kind)
		}
	}
	for _, use := range []string{"read mmap", "read mmap_private", "write mmap"} {
		if report.MethodCounts[use] == 0 {
			t.Errorf("no %s succeeded", use)
		}
	}
	if report.ErrorCounts["EHOSTUNREACH"] == 0 {
		t.Error("no call was refused, so the partitions had no effect")
	}
}
