package extentrpc

import (
	"errors"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func TestKnownSilenceIsRefusedWithoutRetry(t *testing.T) {
	t.Parallel()
	attemptCount := 0
	err := RetryUntilRefusal(t.Context(), func() error {
		attemptCount++
		silent := &UnavailableError{SilentSince: time.Now().Add(-fragment.RefusalTimeout), Cause: errors.New("silent")}
		return NewUnavailableError(decodeError(EncodeError(silent)), ErrNotFound)
	})
	if !errors.Is(err, ErrUnreachable) || attemptCount != 1 {
		t.Fatalf("error is %v after %d attempts, expected ErrUnreachable after 1", err, attemptCount)
	}
}
