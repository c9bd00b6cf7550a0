package fusefs

import (
	"fmt"
	"sync/atomic"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// SQLite takes its shared lock on a database, calls stat(2) on the journal, and then reads. It takes any error of that stat
// for "no journal", and would read a transaction that is rolled back later. So after a refusal, that read fails too.

const (
	// sqliteSharedStart and sqliteSharedEnd are the bytes that SQLite's file format reserves for its shared lock.
	sqliteSharedStart, sqliteSharedEnd = 1<<30 + 2, 1<<30 + 511
	// maxJournalCheckCount limits the threads in journalChecks.
	maxJournalCheckCount = 16 << 10
)

var errJournalUnknown = fmt.Errorf("a path was refused since the thread has locked this SQLite database: %w", syscall.EHOSTUNREACH)

// journalChecks knows the threads that may be between SQLite's shared lock and its first read.
type journalChecks struct {
	// eventCount orders locks and refusals.
	eventCount atomic.Uint64
	locks      *lru.Cache[lockingThread, sharedLock]
	// refusals has the latest one of each thread.
	refusals *lru.Cache[uint32, uint64]
}

// lockingThread has the owner too, because thread 0 stands for all that are in another PID namespace.
type lockingThread struct {
	thread uint32
	owner  uint64
}

type sharedLock struct{ file, eventNumber uint64 }

func newJournalChecks() *journalChecks {
	checks := new(journalChecks)
	checks.locks, _ = lru.New[lockingThread, sharedLock](maxJournalCheckCount) // It fails only for a size below 1.
	checks.refusals, _ = lru.New[uint32, uint64](maxJournalCheckCount)
	return checks
}

// recordLock takes each request to set or release a lock.
func (checks *journalChecks) recordLock(request request, lock *pb.Lock) {
	key := lockingThread{request.Pid, lock.Owner}
	switch held, _ := checks.locks.Peek(key); {
	case lock.Type == pb.LockType_LOCK_TYPE_SHARED && lock.Start == sqliteSharedStart && lock.End == sqliteSharedEnd:
		checks.locks.Add(key, sharedLock{request.id, checks.eventCount.Add(1)})
	case held.file != request.id || lock.End >= sqliteSharedStart:
		checks.locks.Remove(key)
	}
}

// recordRefusal must precede the reply to a LOOKUP or GETATTR that is refused.
func (checks *journalChecks) recordRefusal(request request) {
	checks.refusals.Add(request.Pid, checks.eventCount.Add(1))
}

// checkRead takes a READ of the process with the lock owner ID owner.
func (checks *journalChecks) checkRead(request request, owner uint64) error {
	if refusal, isRefused := checks.refusals.Peek(request.Pid); isRefused {
		if held, _ := checks.locks.Peek(lockingThread{request.Pid, owner}); held.file == request.id && held.eventNumber < refusal {
			return errJournalUnknown
		}
	}
	return nil
}
