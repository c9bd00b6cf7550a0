package test

import (
	"runtime"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/history/nemesis"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// TestPromisesHoldUnderEveryFault checks a history with each fault injected once.
func TestPromisesHoldUnderEveryFault(t *testing.T) {
	profiles := "general"
	kinds := []history.Kind{
		history.KindRead, history.KindWrite, history.KindAppend, history.KindTruncate, history.KindExtend, history.KindSync, history.KindReplace,
		history.KindRename, history.KindList, history.KindUnlink, history.KindLock, history.KindMove,
		history.KindSetAttribute, history.KindGetAttribute,
	}
	var uses []string
	// On fewer cores, the processes of the other profiles starve the nodes.
	if runtime.NumCPU() >= 8 {
		profiles, uses = "locks,shared-locks,siblings,mappings,sealing,access", []string{"read mmap", "read mmap_private", "write mmap"}
		kinds = append(kinds, history.KindLockShared, history.KindSeal, history.KindUnseal, history.KindSnapshot, history.KindCopy, history.KindReadSnapshot)
	}
	t.Logf("%d cores run the profiles %s", runtime.NumCPU(), profiles)
	report, err := operator.RunJSON[bench.PromisesReport](t.Context(), harness.Program,
		"bench", "promises", "--dir", string(harness.NewCluster(t).Directory), "--clients", "2", "--groups", "1", "--profiles", profiles)
	harness.RequireNoError(t, err)
	if !report.IsValid || report.Handoffs == 0 {
		t.Errorf("got valid=%t after %d handoffs, expected a valid history with handoffs", report.IsValid, report.Handoffs)
	}
	for _, name := range nemesis.ListFaultNames() {
		if report.FaultCounts[name] == 0 {
			t.Errorf("the fault %s was not injected", name)
		}
	}
	for _, kind := range kinds {
		if report.KindCounts[kind] == 0 {
			t.Errorf("no operation of the kind %s succeeded", kind)
		}
	}
	for _, use := range uses {
		if report.MethodCounts[use] == 0 {
			t.Errorf("no %s succeeded", use)
		}
	}
	if report.ErrorCounts["EHOSTUNREACH"] == 0 {
		t.Error("no call was refused, so the partitions had no effect")
	}
}
