package bench

import (
	"context"
	"errors"
	"syscall"
	"testing"
)

func TestOnlyARefusalAfterTheCutIsAccepted(t *testing.T) {
	for _, test := range []struct {
		err                          error
		isCut, isRelayed, isAccepted bool
	}{
		{nil, false, false, true},
		{syscall.EHOSTUNREACH, true, false, true},
		{syscall.EHOSTUNREACH, false, false, false},
		{syscall.EHOSTUNREACH, true, true, false},
		{syscall.ENOSPC, true, false, false},
	} {
		ctx, abort := context.WithCancelCause(t.Context())
		run := &splitRun{round: splitRound{isRelayed: test.isRelayed}, abort: abort}
		run.isCut.Store(test.isCut)
		err := run.checkMoveResult(test.err)
		if (err == nil) != test.isAccepted || !errors.Is(context.Cause(ctx), err) {
			t.Errorf("%+v: got the error %v and the cause %v", test, err, context.Cause(ctx))
		}
	}
}
