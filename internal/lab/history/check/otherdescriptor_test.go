package check

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

func TestSyncReportsTheLossOfAnotherDescriptor(t *testing.T) {
	type scenario struct {
		syncMount              string
		faultKind              history.FaultKind
		syncErrno, closeErrno  syscall.Errno
		isOpenedAfterTheReport bool
	}
	buildHistory := func(s scenario) func(*builder) {
		return func(b *builder) {
			b.addFault(s.faultKind, "a", time.Second)
			write := writeFour
			write.Handle = b.addOperation("a", history.Operation{Kind: history.KindOpen}).ID
			written := history.Run{Stamp: b.addOperation("a", write).ID, Count: write.Count}
			b.nowNs += int64(time.Minute)
			synced := b.addOperation(s.syncMount, history.Operation{Kind: history.KindOpen}).ID
			b.addOperation("a", history.Operation{Kind: history.KindClose, Handle: write.Handle, Errno: s.closeErrno})
			if s.isOpenedAfterTheReport {
				b.addOperation(s.syncMount, history.Operation{Kind: history.KindSync, Handle: synced, Errno: s.syncErrno})
				synced = b.addOperation(s.syncMount, history.Operation{Kind: history.KindOpen}).ID
			}
			b.addOperation(s.syncMount, history.Operation{Kind: history.KindSync, Handle: synced, Errno: s.syncErrno})
			b.addRead("b", written)
		}
	}
	const pause, diskFull = history.FaultMountPause, history.FaultDiskFull
	runCases(t, history.ClassFile, map[string]historyCase{
		"fence":                   {"", buildHistory(scenario{"a", pause, syscall.EIO, syscall.EIO, false})},
		"full disks":              {"", buildHistory(scenario{"a", diskFull, syscall.ENOSPC, syscall.ENOSPC, false})},
		"other errno":             {RuleAvailable, buildHistory(scenario{"a", pause, syscall.ENOSPC, syscall.EIO, false})},
		"other mount":             {RuleAvailable, buildHistory(scenario{"b", diskFull, syscall.ENOSPC, syscall.ENOSPC, false})},
		"saved write":             {RuleAvailable, buildHistory(scenario{"a", pause, syscall.EIO, 0, false})},
		"opened after the report": {RuleAvailable, buildHistory(scenario{"a", pause, syscall.EIO, syscall.EIO, true})},
	})
}

func TestOneSyncReportsTheLossOfAFailedClose(t *testing.T) {
	buildHistory := func(laterOperations ...history.Operation) func(*builder) {
		return func(b *builder) {
			b.addFault(history.FaultMountPause, "a", time.Second)
			write := writeFour
			write.Handle = b.addOperation("a", history.Operation{Kind: history.KindOpen}).ID
			b.addOperation("a", write)
			b.addOperation("a", history.Operation{Kind: history.KindClose, Handle: write.Handle, Errno: syscall.EIO})
			b.nowNs += int64(time.Minute)
			for _, operation := range laterOperations {
				if operation.Kind == history.KindSync {
					operation.Handle = b.addOperation("a", history.Operation{Kind: history.KindOpen}).ID
				}
				b.addOperation("a", operation)
			}
			b.addRead("b")
		}
	}
	failedSync := history.Operation{Kind: history.KindSync, Errno: syscall.EIO}
	runCases(t, history.ClassFile, map[string]historyCase{
		"first sync":         {"", buildHistory(failedSync)},
		"second sync":        {RuleAvailable, buildHistory(failedSync, failedSync)},
		"after a truncation": {RuleAvailable, buildHistory(history.Operation{Kind: history.KindTruncate}, failedSync)},
	})
}
