package fusefs

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// SQLite takes its shared lock on a database, calls stat(2) on the journal, and then read(2) or fstat(2) on the database. It takes any
// error of that stat for "no journal", and would read a transaction that is rolled back later. So after a refusal, the next call fails too.
// The page cache can serve the read, but fstat reaches the mount, because the attributes get no timeout meanwhile.

const (
	// sqliteSharedStart and sqliteSharedEnd are the bytes that SQLite's file format reserves for its shared lock.
	sqliteSharedStart, sqliteSharedEnd = 1<<30 + 2, 1<<30 + 511
	// maxRefusedThreadCount limits the threads in journalChecks.refusals.
	maxRefusedThreadCount = 16 << 10
)

var errJournalUnknown = fmt.Errorf("a path was refused since the process has locked this SQLite database: %w", syscall.EHOSTUNREACH)

// journalChecks knows the processes that are between SQLite's shared lock and their first use of the database.
type journalChecks struct {
	// eventCount orders locks and refusals.
	eventCount atomic.Uint64
	// refusals has the latest one of each thread. It omits thread 0, which stands for all that are in another PID namespace.
	refusals *lru.Cache[uint32, uint64]
	mutex    sync.RWMutex
	// locks has the granted shared locks, by file and lock owner.
	locks map[uint64]map[uint64]*sharedLock
}

type sharedLock struct {
	handle          Handle
	owner           uint64
	thread, process uint32
	// eventNumber is that of the lock, or of endRecoveryRefusal. Only later refusals count.
	eventNumber atomic.Uint64
	// firstLockTime is since when the database has had a lock of any owner.
	firstLockTime clock.Instant
	// isVerified states that a thread has used the database without a refusal. No writer can leave a journal until the unlock.
	isVerified atomic.Bool
	// isJournalKnown states that a LOOKUP of the journal has succeeded under the lock.
	isJournalKnown atomic.Bool
	// recoveringThread is the one whose stat of the journal was refused under the exclusive lock, until endRecoveryRefusal, or nil.
	recoveringThread atomic.Pointer[uint32]
	// isReserved states that its owner also has the lock of a writer.
	isReserved atomic.Bool
	// upgradeNumber is the event of the latest upgrade to an exclusive lock, or 0. It requires journalChecks.mutex.
	upgradeNumber uint64
	// isUnlocked states that the record only protects the journals. It requires journalChecks.mutex.
	isUnlocked bool
}

func (lock *sharedLock) isHeldBy(thread uint32) bool {
	if lock.thread == thread {
		return true
	}
	process, _ := GetProcess(thread)
	return process != 0 && process == lock.process
}

// recordUse takes a use of the database by a thread without a refusal. Only the locking thread must have checked the journal
// by then: another may be opening a connection.
func (lock *sharedLock) recordUse(thread uint32) {
	if thread == lock.thread || lock.isJournalKnown.Load() {
		lock.isVerified.Store(true)
	}
}

// recordJournalLookup takes each LOOKUP that has succeeded.
func (fs *fileSystem) recordJournalLookup(thread uint32, name kernelcache.Name) {
	if isJournalName(name.Name) {
		for _, lock := range fs.listProtectingLocks(name) {
			lock.isJournalKnown.Store(true)
			fs.journals.endRecoveryRefusal(thread, lock)
		}
	}
}

// endRecoveryRefusal takes a lookup of the journal, or a failed use of the database, after which a recovery begins again. The lock outlasts both.
func (checks *journalChecks) endRecoveryRefusal(thread uint32, lock *sharedLock) {
	if recovering := lock.recoveringThread.Load(); recovering != nil && *recovering == thread && lock.recoveringThread.CompareAndSwap(recovering, nil) {
		lock.eventNumber.Store(checks.eventCount.Add(1))
	}
}

// recordRecoveryRefusal takes a LOOKUP or GETATTR that is refused. A recovery repeats its stat of the journal under the exclusive
// lock. With locking_mode = EXCLUSIVE, no downgrade follows, at which addLock would begin the check again.
func (fs *fileSystem) recordRecoveryRefusal(request request) {
	if !fs.journals.isRefusedUnderLock(request.Pid) {
		return
	}
	journal := readFirstBaseName(procfs.Thread(request.Pid))
	if names := fs.cache.ListDentries(request.NodeId); journal == "." && request.Opcode == fusedev.OpLookup {
		_, name, _ := parseName[fuse.InHeader](request)
		journal = name.Name
	} else if journal == "." && len(names) > 0 {
		journal = names[0].Name
	}
	for _, database := range fs.resetUpgradedLocks(request.Pid, journal) {
		fs.cache.ExpireAttributes(database)
	}
}

// resetUpgradedLocks makes the exclusive locks of the process of thread unverified whose journal has the name journal. It returns their files.
func (fs *fileSystem) resetUpgradedLocks(thread uint32, journal string) (databases []uint64) {
	isDatabase := func(name kernelcache.Name) bool { return name.Name+"-journal" == journal }
	fs.journals.mutex.RLock()
	defer fs.journals.mutex.RUnlock()
	for file, owners := range fs.journals.locks {
		for _, lock := range owners {
			if lock.upgradeNumber != 0 && slices.ContainsFunc(fs.cache.ListDentries(file), isDatabase) && lock.isHeldBy(thread) {
				lock.recoveringThread.Store(&thread)
				lock.isJournalKnown.Store(false)
				lock.isVerified.Store(false)
				databases = append(databases, file)
			}
		}
	}
	return databases
}

func newJournalChecks() *journalChecks {
	checks := &journalChecks{locks: map[uint64]map[uint64]*sharedLock{}}
	checks.refusals, _ = lru.New[uint32, uint64](maxRefusedThreadCount) // It fails only for a size below 1.
	return checks
}

// lockSource is the part of a lock request that stays valid after Detach.
type lockSource struct {
	file, nodeID uint64
	thread       uint32
	handle       Handle
}

func (request request) getLockSource(handle Handle) lockSource {
	return lockSource{request.id, request.NodeId, request.Pid, handle}
}

// recordLockResult takes each request to set or release a lock, with its result.
func (fs *fileSystem) recordLockResult(source lockSource, lock *pb.Lock, err error) {
	hasSharedRange := lock.Start == sqliteSharedStart && lock.End == sqliteSharedEnd
	if err == nil {
		fs.journals.recordReservation(source.file, lock)
	}
	switch {
	case fragment.IsSealed(source.file), lock.IsFlock || lock.Start > sqliteSharedStart || lock.End < sqliteSharedEnd:
	case lock.Type == pb.LockType_LOCK_TYPE_UNLOCK && hasSharedRange:
		fs.journals.recordRangeUnlock(source.file, lock.Owner)
	case lock.Type == pb.LockType_LOCK_TYPE_UNLOCK:
		fs.journals.removeLock(source.file, lock.Owner)
	case err == nil && lock.Type == pb.LockType_LOCK_TYPE_SHARED && hasSharedRange:
		if fs.journals.addLock(source, lock) {
			fs.cache.ExpireAttributes(source.nodeID)
		}
	case err == nil && lock.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE:
		if hasSharedRange && !fs.journals.hasLock(source.file, lock.Owner) && fs.journals.addLock(source, lock) {
			fs.cache.ExpireAttributes(source.nodeID) // The VFS unix-excl takes no shared lock first.
		}
		fs.journals.recordUpgrade(source, lock.Owner)
	}
}

// addLock reports whether the lock is unverified. No check of the journal follows the downgrade of an exclusive lock. But a recovery
// repeats its stat under that lock, and after a refusal it downgrades without a rollback.
func (checks *journalChecks) addLock(source lockSource, lock *pb.Lock) bool {
	checks.mutex.Lock()
	defer checks.mutex.Unlock()
	if checks.locks[source.file] == nil {
		checks.locks[source.file] = map[uint64]*sharedLock{}
	} else if held := checks.locks[source.file][lock.Owner]; held != nil && !held.isUnlocked {
		if refusal, _ := checks.refusals.Peek(source.thread); held.upgradeNumber == 0 || refusal < held.upgradeNumber {
			return false
		}
		held.isJournalKnown.Store(false)
		held.isVerified.Store(false)
		return true
	}
	firstLockTime := clock.Now()
	for _, other := range checks.locks[source.file] {
		firstLockTime = other.firstLockTime
	}
	added := &sharedLock{handle: source.handle, owner: lock.Owner, thread: source.thread, process: lock.Pid, firstLockTime: firstLockTime}
	added.eventNumber.Store(checks.eventCount.Add(1))
	checks.locks[source.file][lock.Owner] = added
	return true
}

func (checks *journalChecks) listLocks(file uint64) []*sharedLock {
	checks.mutex.RLock()
	defer checks.mutex.RUnlock()
	return slices.Collect(maps.Values(checks.locks[file]))
}

func (checks *journalChecks) hasLock(file, owner uint64) bool {
	checks.mutex.RLock()
	defer checks.mutex.RUnlock()
	lock := checks.locks[file][owner]
	return lock != nil && !lock.isUnlocked
}

// recordRangeUnlock keeps the record, because SQLite for Windows unlocks the shared range within a transaction, before each upgrade.
func (checks *journalChecks) recordRangeUnlock(file, owner uint64) {
	checks.mutex.Lock()
	defer checks.mutex.Unlock()
	if lock := checks.locks[file][owner]; lock != nil {
		lock.isUnlocked, lock.upgradeNumber = true, 0
		lock.isVerified.Store(true)
	}
}

func (checks *journalChecks) removeLock(file, owner uint64) {
	checks.mutex.Lock()
	defer checks.mutex.Unlock()
	if delete(checks.locks[file], owner); len(checks.locks[file]) == 0 {
		delete(checks.locks, file)
	}
}

// recordRefusal must precede the reply to a LOOKUP or GETATTR that is refused.
func (checks *journalChecks) recordRefusal(request request) {
	if request.Pid != 0 {
		checks.refusals.Add(request.Pid, checks.eventCount.Add(1))
	}
}

// removeHandleLocks precedes the release of handle, which ends the locks of its open file description without a request.
func (checks *journalChecks) removeHandleLocks(file uint64, handle Handle) {
	checks.mutex.Lock()
	defer checks.mutex.Unlock()
	maps.DeleteFunc(checks.locks[file], func(_ uint64, lock *sharedLock) bool { return lock.handle == handle })
	if len(checks.locks[file]) == 0 {
		delete(checks.locks, file)
	}
}

// listUnverified returns the locks on file whose holders have not used it yet, by lock owner.
func (checks *journalChecks) listUnverified(file uint64) (unverified map[uint64]*sharedLock) {
	checks.mutex.RLock()
	defer checks.mutex.RUnlock()
	for owner, lock := range checks.locks[file] {
		if !lock.isVerified.Load() {
			if unverified == nil {
				unverified = map[uint64]*sharedLock{}
			}
			unverified[owner] = lock
		}
	}
	return unverified
}

// mayCacheAttributes reports whether a reply may give the attributes of file a timeout.
func (checks *journalChecks) mayCacheAttributes(file uint64) bool {
	return checks.listUnverified(file) == nil
}

func (checks *journalChecks) isRefusedSince(thread uint32, lock *sharedLock) bool {
	refusal, _ := checks.refusals.Peek(thread)
	return refusal > lock.eventNumber.Load()
}

// checkRead takes a READ of the process with the lock owner ID owner.
func (checks *journalChecks) checkRead(request request, owner uint64) error {
	if lock := checks.listUnverified(request.id)[owner]; lock != nil {
		if checks.isRefusedSince(request.Pid, lock) {
			checks.endRecoveryRefusal(request.Pid, lock)
			return errJournalUnknown
		}
		lock.recordUse(request.Pid)
	}
	return nil
}

// checkGetattr takes a GETATTR, which names no lock owner.
func (checks *journalChecks) checkGetattr(request request) error {
	for _, lock := range checks.listUnverified(request.id) {
		if !lock.isHeldBy(request.Pid) {
			continue
		}
		if checks.isRefusedSince(request.Pid, lock) {
			checks.endRecoveryRefusal(request.Pid, lock)
			return errJournalUnknown
		}
		lock.recordUse(request.Pid)
	}
	return nil
}
