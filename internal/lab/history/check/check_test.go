package check

import (
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// builder writes a history of one object. Unless a test changes their times, its operations run in
// sequence, one per 100 ms. The mounts "a" and "b" are at the sites of the same names.
type builder struct {
	history.History
	object history.Object
	nowNs  int64
}

func (b *builder) addOperation(mount string, operation history.Operation) *history.Operation {
	b.nowNs += int64(100 * time.Millisecond)
	operation.ID, operation.Mount, operation.Site, operation.Object = history.NewID(1, uint32(len(b.Operations)+1)), mount, mount, b.object
	operation.CallNs = b.nowNs
	b.nowNs += int64(operation.LongestCall) + 1
	operation.ReturnNs = b.nowNs
	b.Operations = append(b.Operations, &operation)
	return &operation
}

// addWrite opens the object, runs mutation and closes the descriptor with closeErrno.
func (b *builder) addWrite(mount string, mutation history.Operation, closeErrno syscall.Errno) history.Run {
	mutation.Handle = b.addOperation(mount, history.Operation{Kind: history.KindOpen}).ID
	write := b.addOperation(mount, mutation)
	b.addOperation(mount, history.Operation{Kind: history.KindClose, Handle: mutation.Handle, Errno: closeErrno})
	return history.Run{Stamp: write.ID, Count: write.Count}
}

func (b *builder) addRead(mount string, runs ...history.Run) *history.Operation {
	return b.addOperation(mount, history.Operation{Kind: history.KindRead, Count: 100, Runs: runs})
}

func (b *builder) addFinalRead(runs ...history.Run) { b.addRead("b", runs...).IsFinal = true }

// addFault adds a fault that begins now.
func (b *builder) addFault(kind history.FaultKind, target string, length time.Duration) {
	b.Faults = append(b.Faults, &history.Fault{Kind: kind, Name: string(kind), Targets: []string{target}, StartNs: b.nowNs, EndNs: b.nowNs + int64(length)})
}

func (b *builder) addLock(mount string, kind history.Kind) history.ID {
	handle := b.addOperation(mount, history.Operation{Kind: history.KindOpen}).ID
	b.addOperation(mount, history.Operation{Kind: kind, Handle: handle})
	return handle
}

type historyCase struct {
	// expected is "" for a valid history.
	expected Rule
	build    func(*builder)
}

// runCases expects that each history breaks exactly its rule. Unless a history has a final
// operation, its last operation with a result becomes one.
func runCases(t *testing.T, class history.Class, cases map[string]historyCase) {
	t.Helper()
	for name, c := range cases {
		b := &builder{object: history.Object{Path: "object", Class: class}}
		c.build(b)
		for _, operation := range slices.Backward(b.Operations) {
			if operation.HasResult() {
				operation.IsFinal = true
				break
			}
		}
		verdict := Run(&b.History, time.Minute)
		expected := slices.DeleteFunc([]Rule{c.expected}, func(rule Rule) bool { return rule == "" })
		if actual := slices.Sorted(maps.Keys(verdict.ViolationCounts)); !slices.Equal(actual, expected) || verdict.IsValid != (c.expected == "") {
			t.Errorf("%s: got violations %+v, expected the rules %v", name, verdict.Violations, expected)
		}
	}
}

var (
	writeFour       = history.Operation{Kind: history.KindWrite, Count: 4}
	writeSecondPage = history.Operation{Kind: history.KindWrite, Offset: 8, Count: 8}
	appendTwo       = history.Operation{Kind: history.KindAppend, Count: 2}
)

// readPagesOfTwoWrites reads oldCount blocks of one write and the rest of the next, through the page cache.
func readPagesOfTwoWrites(oldCount int64, isConcurrent bool) func(*builder) {
	return func(b *builder) {
		write := history.Operation{Kind: history.KindWrite, Count: 16}
		old, startNs := b.addWrite("a", write, 0), b.nowNs
		read := b.addRead("b", cutRun(old, 0, oldCount), cutRun(b.addWrite("a", write, 0), oldCount, 16-oldCount))
		if read.MayUsePageCache = true; isConcurrent {
			read.CallNs = startNs
		}
	}
}

// readAfterLaterPageChanges reads the first content of two pages after change, through the page cache
// and concurrently with a write of the first page.
func readAfterLaterPageChanges(change history.Operation, isHole bool) func(*builder) {
	return func(b *builder) {
		old := b.addWrite("a", history.Operation{Kind: history.KindWrite, Count: 16}, 0)
		if isHole {
			b.addWrite("a", history.Operation{Kind: history.KindTruncate}, 0)
			b.addWrite("a", history.Operation{Kind: history.KindTruncate, Size: 16}, 0)
			old = buildHole(16)
		}
		b.addWrite("a", change, 0)
		startNs := b.nowNs
		b.addWrite("a", writeFour, 0)
		b.addOperation("b", history.Operation{Kind: history.KindRead, Count: 16, Runs: history.Runs{old}, MayUsePageCache: true}).CallNs = startNs
	}
}

func TestFileHistories(t *testing.T) {
	runCases(t, history.ClassFile, map[string]historyCase{
		"overwrite, hole and truncation": {"", func(b *builder) {
			first := b.addWrite("a", writeFour, 0)
			second := b.addWrite("b", history.Operation{Kind: history.KindWrite, Offset: 1, Count: 1}, 0)
			b.addWrite("a", history.Operation{Kind: history.KindTruncate, Size: 3}, 0)
			b.addWrite("a", history.Operation{Kind: history.KindTruncate, Size: 5}, 0)
			third := b.addWrite("b", appendTwo, 0)
			b.addRead("a", cutRun(first, 0, 1), second, cutRun(first, 2, 1), buildHole(2), third)
		}},
		"stale read": {RuleLinearizable, func(b *builder) {
			old := b.addWrite("a", writeFour, 0)
			b.addWrite("a", writeFour, 0)
			b.addRead("b", old)
		}},
		"stale size": {RuleLinearizable, func(b *builder) {
			b.addWrite("a", writeFour, 0)
			b.addOperation("b", history.Operation{Kind: history.KindSize})
		}},
		"false end of file": {RuleLinearizable, func(b *builder) { b.addRead("b", cutRun(b.addWrite("a", writeFour, 0), 0, 3)) }},
		"half of a concurrent write": {RuleLinearizable, func(b *builder) {
			old, startNs := b.addWrite("a", writeFour, 0), b.nowNs
			b.addRead("b", cutRun(b.addWrite("a", writeFour, 0), 0, 2), cutRun(old, 2, 2)).CallNs = startNs
		}},
		"cached read of two versions":           {"", readPagesOfTwoWrites(8, true)},
		"cached read of two versions of a page": {RuleLinearizable, readPagesOfTwoWrites(4, true)},
		"cached read with a stale page":         {RuleLinearizable, readPagesOfTwoWrites(8, false)},
		"cached read with a stale later page":   {RuleLinearizable, readAfterLaterPageChanges(writeSecondPage, false)},
		"cached read past a truncation":         {RuleLinearizable, readAfterLaterPageChanges(history.Operation{Kind: history.KindTruncate, Size: 8}, false)},
		"cached read with a stale hole":         {RuleLinearizable, readAfterLaterPageChanges(writeSecondPage, true)},
		"stale page before an error": {RuleLinearizable, func(b *builder) {
			old := b.addWrite("a", writeSecondPage, 0)
			current := b.addWrite("a", writeSecondPage, 0)
			b.addFault(history.FaultMountKill, "b", time.Second)
			b.addOperation("b", history.Operation{Kind: history.KindRead, Offset: 8, Count: 16, Runs: history.Runs{old}, MayUsePageCache: true, Errno: syscall.ENOTCONN})
			b.addRead("a", buildHole(8), current)
		}},
		"saved write lost with its mount": {RuleLinearizable, func(b *builder) {
			b.addWrite("a", writeFour, 0)
			b.addFault(history.FaultMountKill, "a", time.Second)
			b.addRead("b")
		}},
		"unsaved write seen by its mount and lost": {"", func(b *builder) {
			b.addFault(history.FaultPartition, "a", time.Second)
			b.addRead("a", b.addWrite("a", writeFour, syscall.EIO))
			b.addRead("b")
		}},
		"unsaved write seen by another mount and lost": {RuleLinearizable, func(b *builder) {
			b.addFault(history.FaultPartition, "a", time.Second)
			b.addRead("b", b.addWrite("a", writeFour, syscall.EIO))
			b.addRead("b")
		}},
		"failed write takes effect late": {"", func(b *builder) {
			b.addFault(history.FaultPartition, "a", time.Second)
			failed := b.addOperation("a", history.Operation{Kind: history.KindReplace, Count: 1, Errno: syscall.EHOSTUNREACH})
			b.addRead("b")
			b.addRead("b", history.Run{Stamp: failed.ID, Count: 1})
		}},
		"failed write overtakes its mount's next": {RuleLinearizable, func(b *builder) {
			b.addFault(history.FaultPartition, "a", time.Second)
			failed := b.addOperation("a", history.Operation{Kind: history.KindReplace, Count: 1, Errno: syscall.EHOSTUNREACH})
			b.addRead("b", b.addWrite("a", writeFour, 0))
			b.addRead("b", history.Run{Stamp: failed.ID, Count: 1})
		}},
		"mounts disagree in the end": {RuleAgreement, func(b *builder) {
			b.addFault(history.FaultPartition, "a", time.Second)
			b.addRead("a", b.addWrite("a", writeFour, syscall.EIO)).IsFinal = true
			b.addRead("b")
		}},
		"no operations": {RuleComplete, func(*builder) {}},
	})
}

// Without pruning, the search tries each subset of the refused replacements and times out.
func TestHistoriesWithManyRefusedReplacements(t *testing.T) {
	const refusedCount = 60
	afterRefusals := func(finish func(b *builder, old, refused history.Run)) func(*builder) {
		return func(b *builder) {
			addReplace := func(mount string, count int64, errno syscall.Errno) history.Run {
				return history.Run{Stamp: b.addOperation(mount, history.Operation{Kind: history.KindReplace, Count: count, Errno: errno}).ID, Count: count}
			}
			old := addReplace("b", 1, 0)
			b.addFault(history.FaultPartition, "a", refusedCount*time.Second)
			var refused history.Run
			for index := range int64(refusedCount) {
				refused = addReplace("a", 2+index, syscall.EHOSTUNREACH)
			}
			finish(b, old, refused)
		}
	}
	addSize := func(b *builder, size int64) {
		b.addOperation("b", history.Operation{Kind: history.KindSize, Size: size})
	}
	runCases(t, history.ClassSave, map[string]historyCase{
		"none takes effect":            {"", afterRefusals(func(b *builder, old, _ history.Run) { b.addRead("b", old) })},
		"one is read":                  {"", afterRefusals(func(b *builder, _, refused history.Run) { b.addRead("b", refused) })},
		"only the size of one is seen": {"", afterRefusals(func(b *builder, _, refused history.Run) { addSize(b, refused.Count) })},
		"the size of one is seen after its interval": {"", afterRefusals(func(b *builder, _, refused history.Run) {
			b.nowNs += int64(2 * lateEffectLimit)
			addSize(b, refused.Count)
		})},
		"size of none": {RuleLinearizable, afterRefusals(func(b *builder, _, refused history.Run) { addSize(b, refused.Count+1) })},
		"old content after one is read": {RuleLinearizable, afterRefusals(func(b *builder, old, refused history.Run) {
			b.addRead("b", refused)
			b.addRead("b", old)
		})},
		"old content after the size of one": {RuleLinearizable, afterRefusals(func(b *builder, old, refused history.Run) {
			addSize(b, refused.Count)
			b.addRead("b", old)
		})},
	})
}

// cutRun returns count blocks of run, from its block index.
func cutRun(run history.Run, index, count int64) history.Run {
	return history.Run{Stamp: run.Stamp, Index: index, Count: count}
}

func buildHole(count int64) history.Run { return history.Run{Stamp: history.StampHole, Count: count} }

func TestLogHistories(t *testing.T) {
	withTwoAppends := func(finish func(b *builder, first, second history.Run)) func(*builder) {
		return func(b *builder) { finish(b, b.addWrite("a", appendTwo, 0), b.addWrite("b", appendTwo, 0)) }
	}
	runCases(t, history.ClassLog, map[string]historyCase{
		"in order":   {"", withTwoAppends(func(b *builder, first, second history.Run) { b.addFinalRead(first, second) })},
		"lost":       {RuleAppend, withTwoAppends(func(b *builder, _, second history.Run) { b.addFinalRead(second) })},
		"duplicated": {RuleAppend, withTwoAppends(func(b *builder, first, second history.Run) { b.addFinalRead(first, second, second) })},
		"split":      {RuleAppend, withTwoAppends(func(b *builder, first, second history.Run) { b.addFinalRead(cutRun(first, 0, 1), second) })},
		"hole":       {RuleAppend, withTwoAppends(func(b *builder, first, second history.Run) { b.addFinalRead(first, buildHole(1), second) })},
		"reordered":  {RuleAppend, withTwoAppends(func(b *builder, first, second history.Run) { b.addFinalRead(second, first) })},
		"stale read": {RuleAppend, withTwoAppends(func(b *builder, first, second history.Run) {
			b.addRead("a", first)
			b.addFinalRead(first, second)
		})},
		"read of other content": {RuleAppend, withTwoAppends(func(b *builder, first, second history.Run) {
			b.addRead("a", first, buildHole(2))
			b.addFinalRead(first, second)
		})},
		"read of half an append": {RuleAppend, withTwoAppends(func(b *builder, first, second history.Run) {
			b.addRead("a", first, cutRun(second, 0, 1)).CallNs = 1
			b.addFinalRead(first, second)
		})},
		"read of a later append": {RuleAppend, withTwoAppends(func(b *builder, first, second history.Run) {
			read := b.addRead("a", first)
			read.CallNs, read.ReturnNs = 1, 2
			b.addFinalRead(first, second)
		})},
		"unsaved append lost": {"", withTwoAppends(func(b *builder, first, second history.Run) {
			b.addFault(history.FaultPartition, "a", time.Second)
			b.addRead("a", first, second, b.addWrite("a", appendTwo, syscall.EIO))
			b.addFinalRead(first, second)
		})},
	})
}

func TestNameHistories(t *testing.T) {
	// The observations are concurrent with a rename from position 0 to position 1.
	duringRename := func(observations ...history.Operation) func(*builder) {
		return func(b *builder) {
			b.addOperation("a", history.Operation{Kind: history.KindCreate})
			rename := b.addOperation("a", history.Operation{Kind: history.KindRename, Target: 1})
			for _, observation := range observations {
				b.addOperation("b", observation)
			}
			rename.ReturnNs = b.nowNs
		}
	}
	find := func(position int) history.Operation {
		return history.Operation{Kind: history.KindLookUp, Position: position}
	}
	miss := func(position int) history.Operation {
		return history.Operation{Kind: history.KindLookUp, Position: position, Errno: syscall.ENOENT}
	}
	list := func(found ...int) history.Operation {
		return history.Operation{Kind: history.KindList, Candidates: []int{0, 1}, Found: found}
	}
	runCases(t, history.ClassName, map[string]historyCase{
		"old path, then new":     {"", duringRename(find(0), miss(1), list(0), list(1), find(1), miss(0))},
		"both paths":             {RuleAtomicName, duringRename(find(1), find(0))},
		"neither path":           {RuleAtomicName, duringRename(miss(0), miss(1))},
		"listing with both":      {RuleAtomicName, duringRename(list(0, 1))},
		"listing with neither":   {RuleAtomicName, duringRename(list())},
		"two renames of a path":  {RuleAtomicName, duringRename(history.Operation{Kind: history.KindRename, Target: 2})},
		"two exclusive creates":  {RuleAtomicName, duringRename(history.Operation{Kind: history.KindCreate})},
		"found after its unlink": {RuleAtomicName, duringRename(history.Operation{Kind: history.KindUnlink, Position: 1}, find(1))},
	})
}

func TestAttributeHistories(t *testing.T) {
	// The value 1 is set, then 2 with errno, and then another mount reads values.
	readAfterChange := func(errno syscall.Errno, values ...int64) func(*builder) {
		return func(b *builder) {
			b.addFault(history.FaultPartition, "a", time.Second)
			b.addOperation("a", history.Operation{Kind: history.KindSetAttribute, Value: 1})
			b.addOperation("a", history.Operation{Kind: history.KindSetAttribute, Value: 2, Errno: errno})
			for _, value := range values {
				b.addOperation("b", history.Operation{Kind: history.KindGetAttribute, Value: value})
			}
		}
	}
	runCases(t, history.ClassAttribute, map[string]historyCase{
		"current value":                    {"", readAfterChange(0, 2)},
		"stale value":                      {RuleLinearizable, readAfterChange(0, 1)},
		"value that nobody set":            {RuleLinearizable, readAfterChange(syscall.EHOSTUNREACH, 3)},
		"refused change takes effect late": {"", readAfterChange(syscall.EHOSTUNREACH, 1, 2)},
		"refused change is undone":         {RuleLinearizable, readAfterChange(syscall.EHOSTUNREACH, 2, 1)},
	})
}

func TestLockHistories(t *testing.T) {
	overlap := func(first, second history.Kind, fault history.FaultKind) func(*builder) {
		return func(b *builder) {
			firstHandle := b.addLock("a", first)
			b.addFault(fault, "a", time.Second)
			secondHandle := b.addLock("b", second)
			b.addOperation("a", history.Operation{Kind: history.KindClose, Handle: firstHandle})
			b.addOperation("b", history.Operation{Kind: history.KindClose, Handle: secondHandle})
		}
	}
	runCases(t, history.ClassLock, map[string]historyCase{
		"two shared":           {"", overlap(history.KindLockShared, history.KindLockShared, history.FaultTolerated)},
		"two exclusive":        {RuleLock, overlap(history.KindLock, history.KindLock, history.FaultTolerated)},
		"shared and exclusive": {RuleLock, overlap(history.KindLockShared, history.KindLock, history.FaultTolerated)},
		"holder is paused":     {"", overlap(history.KindLock, history.KindLock, history.FaultMountPause)},
		"never released": {RuleLock, func(b *builder) {
			b.addOperation("a", history.Operation{Kind: history.KindLock, Errno: syscall.EAGAIN})
		}},
	})
}

func TestErrorsAndDurations(t *testing.T) {
	// The fault lasts 6 s and affects "a". The call is made at "a", delay after the fault began.
	callDuring := func(kind history.FaultKind, heldAt string, delay time.Duration, errno syscall.Errno, duration time.Duration) func(*builder) {
		return func(b *builder) {
			b.object.HeldAt = heldAt
			b.addFault(kind, "a", 6*time.Second)
			b.nowNs += int64(delay)
			b.addOperation("a", history.Operation{Kind: history.KindSize, Errno: errno, LongestCall: duration})
			b.addRead("b")
		}
	}
	const refusal = syscall.EHOSTUNREACH
	runCases(t, history.ClassFile, map[string]historyCase{
		"refusal":                       {"", callDuring(history.FaultPartition, "b", 0, refusal, 4*time.Second)},
		"late refusal":                  {RuleRefusal, callDuring(history.FaultPartition, "", 0, refusal, RefusalLimit+1)},
		"call waits for the heal":       {RuleRefusal, callDuring(history.FaultPartition, "b", 0, 0, 6*time.Second)},
		"EIO without unsaved writes":    {RuleRefusal, callDuring(history.FaultPartition, "", 0, syscall.EIO, 0)},
		"ENOENT":                        {RuleFalseENOENT, callDuring(history.FaultPartition, "", 0, syscall.ENOENT, 0)},
		"refusal on the owner's side":   {RuleAvailable, callDuring(history.FaultPartition, "a", 0, refusal, 0)},
		"refusal long after the heal":   {RuleAvailable, callDuring(history.FaultPartition, "", 6*time.Second+RecoveryLimit, refusal, 0)},
		"error while a node is down":    {RuleAvailable, callDuring(history.FaultTolerated, "", 0, refusal, 0)},
		"error after a clock jump":      {RuleAvailable, callDuring(history.FaultClockJump, "", 0, refusal, 0)},
		"killed mount":                  {"", callDuring(history.FaultMountKill, "", 0, syscall.ENOTCONN, 0)},
		"EIO at the kill of a mount":    {"", callDuring(history.FaultMountKill, "", 0, syscall.EIO, 0)},
		"EIO after the kill of a mount": {RuleAvailable, callDuring(history.FaultMountKill, "", time.Second, syscall.EIO, 0)},
		"slow call":                     {RuleProgress, callDuring(history.FaultPartition, "", 0, 0, StallLimit+1)},
		"slow call on a paused mount":   {"", callDuring(history.FaultMountPause, "", 0, 0, StallLimit+1)},
		"late refusal on a flapping link": {RuleRefusal, func(b *builder) {
			startNs := b.nowNs
			for range 3 {
				b.addFault(history.FaultPartition, "a", 2*time.Second)
				b.nowNs += int64(2500 * time.Millisecond)
			}
			b.nowNs = startNs
			b.addOperation("a", history.Operation{Kind: history.KindSize, Errno: refusal, LongestCall: 6100 * time.Millisecond})
			b.addRead("b")
		}},
		"call never returns": {RuleHang, func(b *builder) {
			b.addRead("b")
			b.addRead("a").ReturnNs = 0
		}},
		"owner saves nothing": {RuleProgress, func(b *builder) {
			b.object.HeldAt = "a"
			b.addFault(history.FaultPartition, "a", progressWindow)
			b.addRead("a")
		}},
	})
}
