package check

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

func TestSyncReportsARefusedCloseOnce(t *testing.T) {
	// Each sync has a new descriptor, long after the cut.
	syncAfterClose := func(closeErrno syscall.Errno, mount string, syncErrnos ...syscall.Errno) func(*builder) {
		return func(b *builder) {
			b.addFault(history.FaultPartition, "a", time.Second)
			written := b.addWrite("a", writeFour, closeErrno)
			b.nowNs += int64(time.Minute)
			for _, errno := range syncErrnos {
				handle := b.addOperation(mount, history.Operation{Kind: history.KindOpen}).ID
				b.addOperation(mount, history.Operation{Kind: history.KindSync, Handle: handle, Errno: errno})
			}
			b.addRead("b", written)
		}
	}
	runCases(t, history.ClassFile, map[string]historyCase{
		"first sync":             {"", syncAfterClose(syscall.EHOSTUNREACH, "a", syscall.EIO)},
		"second report":          {RuleAvailable, syncAfterClose(syscall.EHOSTUNREACH, "a", syscall.EIO, syscall.EIO)},
		"report after a success": {RuleAvailable, syncAfterClose(syscall.EHOSTUNREACH, "a", 0, syscall.EIO)},
		"other mount":            {RuleAvailable, syncAfterClose(syscall.EHOSTUNREACH, "b", syscall.EIO)},
		"nothing written": {RuleAvailable, func(b *builder) {
			b.addFault(history.FaultPartition, "a", time.Second)
			closed := b.addOperation("a", history.Operation{Kind: history.KindOpen}).ID
			b.addOperation("a", history.Operation{Kind: history.KindClose, Handle: closed, Errno: syscall.EHOSTUNREACH})
			b.nowNs += int64(time.Minute)
			synced := b.addOperation("a", history.Operation{Kind: history.KindOpen}).ID
			b.addOperation("a", history.Operation{Kind: history.KindSync, Handle: synced, Errno: syscall.EIO})
			b.addRead("b")
		}},
		"successful close": {RuleAvailable, syncAfterClose(0, "a", syscall.EIO)},
	})
}
