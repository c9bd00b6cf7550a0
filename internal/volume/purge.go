package volume

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
)

const (
	// purgePause is longer than the kernel's repetition of a system call.
	purgePause = 5 * time.Second
	// purgeDrainTimeout bounds the wait for removals whose owner does not answer.
	purgeDrainTimeout = time.Second
)

// purgeGate decides whether a removal may ask the owner to free a closed file at once. A call that has
// resolved the file's name but not yet opened it then fails with ESTALE, and the kernel repeats that
// call only once. So after an ESTALE, removed files become orphans, which stay readable.
type purgeGate struct {
	// pendingCount counts the removals between beginPurge and their end.
	pendingCount atomic.Int64
	// resumeTime is the clock.Instant before which beginPurge refuses.
	resumeTime atomic.Int64
}

// beginPurge reports whether the removal may free its file. If so, endPurge must follow.
func (gate *purgeGate) beginPurge() bool {
	gate.pendingCount.Add(1)
	if int64(clock.Now()) < gate.resumeTime.Load() {
		gate.endPurge()
		return false
	}
	return true
}

func (gate *purgeGate) endPurge() { gate.pendingCount.Add(-1) }

// pauseIfStale returns err. If that is ESTALE, it first ensures that no file is freed during a repetition.
func (gate *purgeGate) pauseIfStale(err error) error {
	if errors.Is(err, syscall.ESTALE) {
		start := clock.Now()
		gate.resumeTime.Store(int64(start.Add(purgePause)))
		for gate.pendingCount.Load() > 0 && clock.Now().Sub(start) < purgeDrainTimeout {
			time.Sleep(time.Millisecond)
		}
	}
	return err
}
