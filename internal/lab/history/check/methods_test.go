package check

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

func (b *builder) addOpen(mount string) history.ID {
	return b.addOperation(mount, history.Operation{Kind: history.KindOpen}).ID
}

// addCall adds an operation without arguments on a descriptor.
func (b *builder) addCall(mount string, handle history.ID, kind history.Kind, errno syscall.Errno) *history.Operation {
	return b.addOperation(mount, history.Operation{Kind: kind, Handle: handle, Errno: errno})
}

func TestPageCacheHistories(t *testing.T) {
	// "b" reads a replaced version delay after the start of a fault of 1 s.
	readStale := func(method history.Method, fault history.FaultKind, delay time.Duration, isOpenedBefore bool) func(*builder) {
		return func(b *builder) {
			old, handle := b.addWrite("a", writeFour, 0), b.addOpen("b")
			b.addFault(fault, "b", time.Second)
			current := b.addWrite("a", writeFour, 0)
			if b.nowNs += int64(delay); !isOpenedBefore {
				handle = b.addOpen("b")
			}
			read := b.addRead("b", old)
			read.Method, read.MayUsePageCache, read.Handle = method, method.UsesPageCache(), handle
			b.addRead("a", current)
		}
	}
	failRead := func(method history.Method, errno syscall.Errno, fault history.FaultKind, duration time.Duration) func(*builder) {
		return func(b *builder) {
			b.addFault(fault, "b", 6*time.Second)
			b.addOperation("b", history.Operation{Kind: history.KindRead, Method: method, Errno: errno, LongestCall: duration})
			b.addRead("a")
		}
	}
	readFalseEnd := func(fault history.FaultKind) func(*builder) {
		return func(b *builder) {
			handle := b.addOpen("b")
			b.addFault(fault, "b", time.Second)
			current := b.addWrite("a", writeFour, 0)
			b.addOperation("b", history.Operation{Kind: history.KindRead, Count: 4, Method: history.MethodAIO, Handle: handle})
			b.addRead("a", current)
		}
	}
	const mapping, busError = history.MethodSharedMapping, history.ErrnoBusError
	runCases(t, history.ClassFile, map[string]historyCase{
		"stale mapping":                    {RuleLinearizable, readStale(mapping, history.FaultTolerated, 0, true)},
		"stale mapping in a cut":           {RuleLinearizable, readStale(mapping, history.FaultPartition, 0, true)},
		"stale sendfile while isolated":    {RuleLinearizable, readStale(history.MethodSendfile, history.FaultMountIsolate, 0, true)},
		"stale mapping of a paused mount":  {RuleLinearizable, readStale(mapping, history.FaultMountPause, 0, true)},
		"short sendfile of a paused mount": {"", readStale(history.MethodSendfile, history.FaultMountPause, 0, true)},
		"stale sendfile of a paused mount": {RuleLinearizable, func(b *builder) {
			readStale(history.MethodSendfile, history.FaultMountPause, 0, true)(b)
			b.Operations[len(b.Operations)-2].Count = 4
		}},
		"stale sendfile after a pause":      {RuleLinearizable, readStale(history.MethodSendfile, history.FaultMountPause, time.Second+resumeLimit, true)},
		"stale AIO read of a paused mount":  {RuleLinearizable, readStale(history.MethodAIO, history.FaultMountPause, 0, true)},
		"stale mapping of a dead mount":     {RuleLinearizable, readStale(mapping, history.FaultMountKill, time.Minute, true)},
		"stale mapping of the next mount":   {RuleLinearizable, readStale(mapping, history.FaultMountKill, time.Minute, false)},
		"false end for AIO on a dead mount": {RuleLinearizable, readFalseEnd(history.FaultMountKill)},
		"false end for AIO in a cut":        {RuleLinearizable, readFalseEnd(history.FaultPartition)},
		"SIGBUS in a cut":                   {"", failRead(mapping, busError, history.FaultPartition, 0)},
		"late SIGBUS":                       {RuleRefusal, failRead(mapping, busError, history.FaultPartition, RefusalLimit+1)},
		"SIGBUS while a node is down":       {RuleAvailable, failRead(mapping, busError, history.FaultTolerated, 0)},
		"SIGBUS on a paused mount":          {RuleAvailable, failRead(mapping, busError, history.FaultMountPause, 0)},
		"EFAULT of a system call in a cut":  {RuleRefusal, failRead(history.MethodSplice, syscall.EFAULT, history.FaultPartition, 0)},
		"EIO instead of a refused sendfile": {RuleRefusal, failRead(history.MethodSendfile, syscall.EIO, history.FaultPartition, 0)},
	})
}

func TestReportsOfLostWrites(t *testing.T) {
	// The descriptor is opened before a fault of 1 s, and a write fails with EIO delay after its start.
	failWrite := func(fault history.FaultKind, hasEarlierWrite, isSynced bool, delay time.Duration) func(*builder) {
		return func(b *builder) {
			handle := b.addOpen("a")
			if hasEarlierWrite {
				b.addCall("a", handle, history.KindWrite, 0)
			}
			if isSynced {
				b.addCall("a", handle, history.KindSync, 0)
			}
			b.addFault(fault, "a", time.Second)
			b.nowNs += int64(delay)
			b.addCall("a", handle, history.KindWrite, syscall.EIO)
			b.addRead("b")
		}
	}
	runCases(t, history.ClassFile, map[string]historyCase{
		"unsaved write during the fault": {"", failWrite(history.FaultPartition, true, false, time.Minute)},
		"call during the fault":          {"", failWrite(history.FaultMountPause, false, false, 0)},
		"no write before the heal":       {RuleAvailable, failWrite(history.FaultPartition, false, false, time.Minute)},
		"no write, just after the heal":  {RuleRefusal, failWrite(history.FaultPartition, false, false, time.Second)},
		"write saved before the fault":   {RuleAvailable, failWrite(history.FaultPartition, true, true, time.Minute)},
		"tolerated fault":                {RuleAvailable, failWrite(history.FaultTolerated, true, false, 0)},
		"write lost although a second fsync succeeds": {RuleLinearizable, func(b *builder) {
			handle := b.addOpen("a")
			b.addCall("a", handle, history.KindWrite, 0).Count = 1
			b.addFault(history.FaultPartition, "a", time.Second)
			b.addCall("a", handle, history.KindSync, syscall.EHOSTUNREACH)
			b.addCall("a", handle, history.KindSync, 0)
			b.addRead("b")
		}},
	})
}

// Without pruning, the search tries each subset of the refused writes and times out.
func TestHistoriesWithManyRefusedWrites(t *testing.T) {
	const refusedCount = 60
	afterRefusals := func(size int64, finish func(b *builder, refused history.Run)) func(*builder) {
		return func(b *builder) {
			b.addWrite("b", history.Operation{Kind: history.KindTruncate, Size: size}, 0)
			b.addFault(history.FaultPartition, "a", refusedCount*time.Second)
			var refused history.Run
			for offset := range min(refusedCount, size+1) {
				write := b.addOperation("a", history.Operation{Kind: history.KindWrite, Offset: offset, Count: 1, Errno: syscall.EHOSTUNREACH})
				refused = history.Run{Stamp: write.ID, Count: 1}
			}
			finish(b, refused)
		}
	}
	runCases(t, history.ClassFile, map[string]historyCase{
		"none takes effect": {"", afterRefusals(refusedCount, func(b *builder, _ history.Run) { b.addRead("b", buildHole(refusedCount)) })},
		"one is read and undone": {RuleLinearizable, afterRefusals(refusedCount, func(b *builder, refused history.Run) {
			b.addRead("b", buildHole(refusedCount-1), refused)
			b.addRead("b", buildHole(refusedCount))
		})},
		"only the size shows one of many": {"", afterRefusals(refusedCount-1, func(b *builder, _ history.Run) {
			b.addOperation("b", history.Operation{Kind: history.KindSize, Size: refusedCount})
		})},
		"the size shows none": {RuleLinearizable, afterRefusals(2, func(b *builder, _ history.Run) {
			b.addOperation("b", history.Operation{Kind: history.KindSize, Size: 4})
		})},
		"only the size shows one": {"", afterRefusals(2, func(b *builder, _ history.Run) {
			b.addOperation("b", history.Operation{Kind: history.KindSize, Size: 3})
		})},
	})
}

func TestRejectedWrites(t *testing.T) {
	rejectAppend := func(method history.Method, isOverlapping, hasEffect bool) func(*builder) {
		return func(b *builder) {
			startNs := b.nowNs
			runs := history.Runs{b.addWrite("b", appendTwo, 0)}
			rejected := b.addOperation("a", history.Operation{Kind: history.KindAppend, Count: 1, Method: method, Errno: syscall.EAGAIN})
			if isOverlapping {
				rejected.CallNs = startNs
			}
			if hasEffect {
				runs = append(runs, history.Run{Stamp: rejected.ID, Count: 1})
			}
			b.addFinalRead(runs...)
		}
	}
	rejectOnOpenDescriptor := func(isAppendOnly bool, rejectionCount int) func(*builder) {
		return func(b *builder) {
			handle := b.addOpen("a")
			run := b.addWrite("b", appendTwo, 0)
			for range rejectionCount {
				b.addOperation("a", history.Operation{
					Kind: history.KindAppend, Count: 1, Method: history.MethodIOUring, Handle: handle, IsAppendOnly: isAppendOnly, Errno: syscall.EAGAIN,
				})
			}
			b.addFinalRead(run)
		}
	}
	for class, rule := range map[history.Class]Rule{history.ClassFile: RuleLinearizable, history.ClassLog: RuleAppend} {
		runCases(t, class, map[string]historyCase{
			"once with O_APPEND":    {"", rejectOnOpenDescriptor(true, 1)},
			"twice with O_APPEND":   {RuleAvailable, rejectOnOpenDescriptor(true, 2)},
			"once without O_APPEND": {RuleAvailable, rejectOnOpenDescriptor(false, 1)},
			"during another append": {"", rejectAppend(history.MethodIOUring, true, false)},
			"after another append":  {RuleAvailable, rejectAppend(history.MethodIOUring, false, false)},
			"of pwritev2":           {RuleAvailable, rejectAppend(history.MethodVectored, true, false)},
			"with an effect":        {rule, rejectAppend(history.MethodIOUring, true, true)},
		})
	}
}

func TestSlotHistories(t *testing.T) {
	// "a" writes twice, saves the first and then calls fsync with errnos. choose selects what "b" reads.
	readAfterWrites := func(method history.Method, choose func(first, second history.ID) []history.ID, errnos ...syscall.Errno) func(*builder) {
		return func(b *builder) {
			handle, write := b.addOpen("a"), history.Operation{Kind: history.KindWrite, Method: method}
			write.Handle = handle
			first := b.addOperation("a", write)
			b.addCall("a", handle, history.KindSync, 0)
			second := b.addOperation("a", write)
			b.addFault(history.FaultPartition, "a", time.Second)
			for _, errno := range errnos {
				b.addCall("a", handle, history.KindSync, errno)
			}
			b.addRead("b").Slots = choose(first.ID, second.ID)
			if len(errnos) == 0 {
				b.addCall("a", handle, history.KindClose, 0)
			}
		}
	}
	const mapping = history.MethodSharedMapping
	chooseFirst := func(first, _ history.ID) []history.ID { return []history.ID{first} }
	chooseSecond := func(_, second history.ID) []history.ID { return []history.ID{second} }
	runCases(t, history.ClassSlots, map[string]historyCase{
		"store is visible after msync":  {"", readAfterWrites(mapping, chooseSecond, 0)},
		"store is visible early":        {"", readAfterWrites(mapping, chooseSecond)},
		"store is hidden before close":  {"", readAfterWrites(mapping, chooseFirst)},
		"lost store is reported":        {"", readAfterWrites(mapping, chooseFirst, syscall.EIO)},
		"store is lost after msync":     {RuleSlots, readAfterWrites(mapping, chooseFirst, 0)},
		"loss is reported only once":    {RuleSlots, readAfterWrites(mapping, chooseFirst, syscall.EIO, 0)},
		"pwrite is hidden before close": {RuleSlots, readAfterWrites(history.MethodPlain, chooseFirst)},
		"slot is reverted to zero":      {RuleSlots, readAfterWrites(mapping, func(_, _ history.ID) []history.ID { return nil })},
		"corrupt slot":                  {RuleSlots, readAfterWrites(mapping, func(_, second history.ID) []history.ID { return []history.ID{second, history.StampCorrupt} })},
	})
}

func TestReportsOfLostStores(t *testing.T) {
	// A mapping on "a" is closed in a cut with storeErrno. A minute later, a call on another descriptor fails with EIO.
	failOther := func(storeErrno syscall.Errno, mount string, kind history.Kind, isOpenedBefore bool) func(*builder) {
		return func(b *builder) {
			other := b.addOpen(mount)
			b.addFault(history.FaultPartition, "a", time.Second)
			store := b.addWrite("a", history.Operation{Kind: history.KindWrite, Method: history.MethodSharedMapping}, storeErrno)
			if b.nowNs += int64(time.Minute); !isOpenedBefore {
				other = b.addOpen(mount)
			}
			b.addCall(mount, other, kind, syscall.EIO)
			b.addRead("b").Slots = []history.ID{store.Stamp}
		}
	}
	runCases(t, history.ClassSlots, map[string]historyCase{
		"writer of the same mount": {"", failOther(syscall.EIO, "a", history.KindClose, true)},
		"no store is lost":         {RuleAvailable, failOther(0, "a", history.KindClose, true)},
		"another mount":            {RuleAvailable, failOther(syscall.EIO, "b", history.KindClose, true)},
		"a read":                   {RuleAvailable, failOther(syscall.EIO, "a", history.KindRead, true)},
		"a later descriptor":       {RuleAvailable, failOther(syscall.EIO, "a", history.KindClose, false)},
	})
}

func TestCounterHistories(t *testing.T) {
	addUpdate := func(b *builder, mount string, handle, predecessor history.ID) history.ID {
		write := b.addOperation(mount, history.Operation{Kind: history.KindWrite, Handle: handle, Predecessor: predecessor})
		b.addCall(mount, handle, history.KindClose, 0)
		return write.ID
	}
	updateTwice := func(isBasedOnFirst bool) func(*builder) {
		return func(b *builder) {
			predecessor := addUpdate(b, "a", b.addLock("a", history.KindLock), history.StampHole)
			if !isBasedOnFirst {
				predecessor = history.StampHole
			}
			b.addFinalRead(history.Run{Stamp: addUpdate(b, "b", b.addLock("b", history.KindLock), predecessor), Count: 1})
		}
	}
	// "a" makes the calls after "b" has taken its lock in a cut and released it.
	callAfterLoss := func(calls ...history.Operation) func(*builder) {
		return func(b *builder) {
			handle := b.addLock("a", history.KindLock)
			b.addFault(history.FaultPartition, "a", time.Second)
			update := addUpdate(b, "b", b.addLock("b", history.KindLock), history.StampHole)
			b.nowNs += int64(time.Minute)
			for _, call := range calls {
				b.addCall("a", handle, call.Kind, call.Errno)
			}
			b.addFinalRead(history.Run{Stamp: update, Count: 1})
		}
	}
	fail := func(kind history.Kind) history.Operation { return history.Operation{Kind: kind, Errno: syscall.EIO} }
	succeed := func(kind history.Kind) history.Operation { return history.Operation{Kind: kind} }
	runCases(t, history.ClassCounter, map[string]historyCase{
		"two updates":               {"", updateTwice(true)},
		"lost update":               {RuleLostUpdate, updateTwice(false)},
		"value that nobody wrote":   {RuleLostUpdate, func(b *builder) { b.addFinalRead(history.Run{Stamp: history.StampCorrupt, Count: 1}) }},
		"every call fails":          {"", callAfterLoss(fail(history.KindRead), fail(history.KindLock), fail(history.KindWrite), fail(history.KindSync))},
		"read succeeds":             {RuleLostLock, callAfterLoss(succeed(history.KindRead))},
		"truncation succeeds":       {RuleLostLock, callAfterLoss(succeed(history.KindTruncate))},
		"a new lock hides the loss": {RuleLostLock, callAfterLoss(fail(history.KindWrite), succeed(history.KindLock), succeed(history.KindWrite))},
		"fsync succeeds after EIO":  {RuleLostLock, callAfterLoss(fail(history.KindWrite), succeed(history.KindSync))},
		"EIO without a fault": {RuleAvailable, func(b *builder) {
			b.addCall("a", b.addLock("a", history.KindLock), history.KindRead, syscall.EIO)
			b.addFinalRead()
		}},
	})
}

func TestOpenFileHistories(t *testing.T) {
	// "b" opens the first version, and reads after "a" has replaced it. An index of -1 is ESTALE.
	readVersions := func(indexes ...int) func(*builder) {
		return func(b *builder) {
			replace := func() history.Run {
				return history.Run{Stamp: b.addOperation("a", history.Operation{Kind: history.KindReplace, Count: 1}).ID, Count: 1}
			}
			first, handle := replace(), b.addOpen("b")
			versions := []history.Run{first, replace()}
			for _, index := range indexes {
				read := b.addRead("b", versions[max(0, index)])
				if read.Handle = handle; index < 0 {
					read.Errno, read.Runs = syscall.ESTALE, nil
				}
			}
			b.addRead("b", versions[1])
		}
	}
	runCases(t, history.ClassSave, map[string]historyCase{
		"keeps its file":       {"", readVersions(0, 0)},
		"follows the path":     {RuleOpenFile, readVersions(0, 1)},
		"reads a later file":   {RuleLinearizable, readVersions(1)},
		"file is freed anyway": {RuleAvailable, readVersions(0, -1)},
	})
}
