package coherence

import (
	"testing"
	"time"
)

const start = Instant(time.Hour)

// newLoweredFile returns a file whose marker a lookup is replacing by 100.
func newLoweredFile() *File {
	file := new(NewFile(50))
	file.HandleEvent(start, MarkerSet{HasWriters: true})
	file.HandleEvent(start+1, ReplyPrepared{Size: 100, IsRevocable: true})
	return file
}

func TestOnlyAnUndisturbedLookupProvesADecrease(t *testing.T) {
	for name, test := range map[string]struct {
		lookup          LookupFinished
		expectedActions ActionSet
		isUncertain     bool
	}{
		"stored":   {LookupFinished{KernelSize: 100}, 0, false},
		"ignored":  {LookupFinished{KernelSize: SizeMarker}, RepeatLookup, true},
		"recalled": {LookupFinished{KernelSize: 100, IsRecalled: true}, 0, true},
	} {
		file := newLoweredFile()
		test.lookup.ExpectedSize, test.lookup.StartedAt = 100, start
		if actions := file.HandleEvent(start+2, test.lookup); actions != test.expectedActions || file.IsUncertain() != test.isUncertain {
			t.Errorf("%s: the actions are %b and IsUncertain is %t, expected %b and %t", name, actions, file.IsUncertain(), test.expectedActions, test.isUncertain)
		}
	}
}

func TestLookupsFailOnlyAfterATruncationThatMayBeBlocked(t *testing.T) {
	for hasTruncation, expected := range map[bool]ActionSet{false: RepeatLookup, true: FailRequest} {
		file, now := newLoweredFile(), start+2
		if hasTruncation {
			file.HandleEvent(now, TruncationBegun{Size: 100})
			file.HandleEvent(now, TruncationFinished{})
		}
		var actions ActionSet
		for range minMismatchCount {
			now = now.addDuration(MismatchTimeout)
			actions = file.HandleEvent(now, LookupFinished{ExpectedSize: 100, KernelSize: SizeMarker, StartedAt: now})
		}
		if actions != expected {
			t.Errorf("with hasTruncation %t, the actions are %b, expected %b", hasTruncation, actions, expected)
		}
	}
}

func TestReadsAreNotDrainedBelowASizeThatTheKernelHasKept(t *testing.T) {
	for kernelSize, expected := range map[uint64]bool{100: true, 8192: false} {
		file := newLoweredFile()
		file.HandleEvent(start+2, PagesFilled{End: 4096, FileSize: 100})
		file.HandleEvent(start+3, LookupFinished{ExpectedSize: 100, KernelSize: kernelSize, StartedAt: start, IsRecalled: true})
		if isDraining := file.HandleEvent(start+4, DrainBegun{}).Has(DrainReads); isDraining != expected {
			t.Errorf("with the kernel's size %d, DrainReads is %t, expected %t", kernelSize, isDraining, expected)
		}
	}
}

func TestFormerSizeLastsUntilABarrierThatFollowsIt(t *testing.T) {
	file := new(NewFile(50))
	earlyTicket := file.GetLockTicket()
	file.HandleEvent(start, MarkerSet{HasWriters: true})
	for _, step := range []struct {
		ticket   LockTicket
		expected bool
	}{{earlyTicket, true}, {file.GetLockTicket(), false}} {
		file.HandleEvent(start+1, BarrierPassed{Ticket: step.ticket, KernelSize: SizeMarker})
		if isPossible := file.MayHaveBeenEnd(50); isPossible != step.expected {
			t.Errorf("after the ticket %v, MayHaveBeenEnd is %t, expected %t", step.ticket, isPossible, step.expected)
		}
	}
}

func TestOpenOfAnUnchangedFileAllocatesNothing(t *testing.T) {
	file, size := new(NewFile(100)), uint64(100)
	count := testing.AllocsPerRun(10, func() {
		file.HandleEvent(start, ReplyPrepared{Size: size, IsRevocable: true})
		file.HandleEvent(start, VersionChecked{Version: DataVersion{Committed: size}})
		file.HandleEvent(start, OpenFinished{})
	})
	if count != 0 {
		t.Errorf("the events make %g allocations, expected 0", count)
	}
}
