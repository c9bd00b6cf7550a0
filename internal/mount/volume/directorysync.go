package volume

import (
	"fmt"
	"sync"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// maxLostCreateRecords bounds lostCreates.byDirectory.
const maxLostCreateRecords = 1 << 14

// lostCreates remembers the directories in which the owner rejected a create that had returned.
type lostCreates struct {
	mutex       sync.Mutex
	byDirectory map[uint64]*lostCreate
	// overflow stands for every directory, once byDirectory has been emptied to keep its bound.
	overflow *lostCreate
}

type lostCreate struct {
	time       clock.Instant
	isReported bool
}

func (losses *lostCreates) recordLoss(directory uint64) {
	losses.mutex.Lock()
	defer losses.mutex.Unlock()
	if len(losses.byDirectory) == maxLostCreateRecords {
		losses.byDirectory, losses.overflow = nil, &lostCreate{time: clock.Now()}
	}
	if losses.byDirectory == nil {
		losses.byDirectory = map[uint64]*lostCreate{}
	}
	losses.byDirectory[directory] = &lostCreate{time: clock.Now()}
}

func (losses *lostCreates) reportLoss(directory uint64, openedAt clock.Instant) (isLost bool) {
	losses.mutex.Lock()
	defer losses.mutex.Unlock()
	for _, loss := range []*lostCreate{losses.byDirectory[directory], losses.overflow} {
		if loss != nil && (!loss.isReported || loss.time >= openedAt) {
			loss.isReported, isLost = true, true
		}
	}
	return isLost
}

// SyncDirectory is fsync of a directory: it makes the names that this mount created in it durable. It fails
// with EIO if such a name was lost since openedAt, or earlier and no call has reported that.
func (volume *Volume) SyncDirectory(directory uint64, openedAt clock.Instant) error {
	if err := volume.commitCreates(directory); err != nil {
		return err
	}
	if volume.lostCreates.reportLoss(directory, openedAt) {
		return fmt.Errorf("the owner of %q rejected a buffered create: %w", volume.session.FormatPath(directory), syscall.EIO)
	}
	return nil
}
