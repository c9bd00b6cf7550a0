package volume

import (
	"context"
	"sync"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// testSplitWrite ends with its context. awaited is closed once something waits for that.
type testSplitWrite struct {
	ctx       context.Context
	endCall   context.CancelFunc
	awaited   chan struct{}
	awaitOnce sync.Once
}

func newTestSplitWrite(t *testing.T) *testSplitWrite {
	call := &testSplitWrite{awaited: make(chan struct{})}
	call.ctx, call.endCall = context.WithCancel(t.Context())
	return call
}

func (call *testSplitWrite) HasEnded() bool { return call.ctx.Err() != nil }

func (call *testSplitWrite) WaitForEnd() {
	call.awaitOnce.Do(func() { close(call.awaited) })
	<-call.ctx.Done()
}

func TestLastPartThatIsRepeatedAsAnAppendKeepsTheWriteLease(t *testing.T) {
	cluster, own := startOneSite(t)
	handle := own.createFile(fragment.RootID, "file", []byte("0"))
	requireErrno(t, handle.Sync(t.Context()), 0)
	otherHandle := startVolume(t, cluster, 1, Config{}).openFile(handle.GetFile(), syscall.O_WRONLY)
	ctx, call := WithWriteHook(t.Context(), emptyWriteHook{}), newTestSplitWrite(t)
	_, err := handle.Append(WithSplitWrite(ctx, call), []byte("a"))
	requireErrno(t, err, 0)
	otherResult := make(chan error)
	go func() {
		_, err := otherHandle.Append(t.Context(), []byte("X"))
		otherResult <- err
	}()
	<-call.awaited
	requireErrno(t, handle.WriteAtEnd(ctx, []byte("b"), 0), syscall.EAGAIN)
	_, err = handle.Append(ctx, []byte("b"))
	requireErrno(t, err, 0)
	call.endCall()
	requireErrno(t, <-otherResult, 0)
	requireErrno(t, handle.Release(t.Context()), 0)
	requireErrno(t, otherHandle.Release(t.Context()), 0)
	own.requireContent(handle.GetFile(), []byte("0abX"))
}

func TestContinuationNeedsTheLeaseOfTheEarlierParts(t *testing.T) {
	cluster, own := startOneSite(t)
	_, handle := own.createPending(cluster, own.makeDirectory("directory"), nil)
	ctx := WithSplitWrite(WithWriteHook(t.Context(), emptyWriteHook{}), newTestSplitWrite(t))
	continueCall := func(data string, isNewCall bool, expected syscall.Errno) {
		continuation := &Continuation{IsNewCall: func() bool { return isNewCall }}
		_, err := handle.Append(WithContinuation(ctx, continuation), []byte(data))
		if requireErrno(t, err, expected); continuation.IsApplied != (err == nil) {
			t.Errorf("IsApplied is %t after the error %v", continuation.IsApplied, err)
		}
	}
	_, err := handle.Append(ctx, []byte("a"))
	requireErrno(t, err, 0)
	requireErrno(t, handle.Sync(t.Context()), 0) // It commits the create, which otherwise releases the lease.
	continueCall("b", false, 0)
	requireErrno(t, handle.state.fileWriter.Load().runCommit(commitAndRelease), 0)
	continueCall("X", false, syscall.EINTR)
	continueCall("c", true, 0)
	own.requireContent(handle.GetFile(), []byte("abc"))
	requireErrno(t, handle.Release(t.Context()), 0)
}
