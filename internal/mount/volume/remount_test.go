package volume

import (
	"errors"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func TestDrainKeepsTheLeaseOfACallBetweenItsParts(t *testing.T) {
	_, own := startOneSite(t)
	handle, call := own.createFile(fragment.RootID, "file", nil), newTestSplitWrite(t)
	requireErrno(t, handle.Sync(t.Context()), 0)
	ctx := WithSplitWrite(WithWriteHook(t.Context(), emptyWriteHook{}), call)
	continuation := WithContinuation(ctx, &Continuation{IsNewCall: func() bool { return false }})
	_, err := handle.Append(ctx, []byte("a"))
	requireErrno(t, errors.Join(err, handle.volume.SaveBuffers()), 0)
	_, err = handle.Append(continuation, []byte("b"))
	requireErrno(t, err, 0)
	if err := handle.volume.Drain(t.Context()); !errors.Is(err, ErrStillWriting) {
		t.Errorf("Drain returned %v during the call, expected %v", err, ErrStillWriting)
	}
	_, err = handle.Append(continuation, []byte("c"))
	call.endCall()
	requireErrno(t, errors.Join(err, handle.volume.Drain(t.Context())), 0)
	own.requireContent(handle.GetFile(), []byte("abc"))
	requireErrno(t, handle.Release(t.Context()), 0)
}
