package shard

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// lockRestorationDelay is how long a delegation stays revoked after its file's last exclusive lock. A restoration and the
// next revocation each recall the file, which a series of exclusive locks must not pay for each time.
const lockRestorationDelay = 2 * time.Second

// lockDelegator revokes and restores the delegation of shared locks. state/lockdelegation.go has the invariants.
type lockDelegator struct {
	*termContext
	executor *executor

	// changeLocks orders the revocations and restorations of each file. restorationLocks has the files whose restoration is scheduled.
	changeLocks, restorationLocks task.MutexMap[uint64]
	// requestCounts has the files on which a request in progress relies on the revocation.
	requestCounts counterMap
	// lastUses has, by file, when an exclusive lock was last requested, tested or seen.
	lastUses *simplelru.LRU[uint64, clock.Instant]
}

func newLockDelegator(term *termContext, executor *executor) *lockDelegator {
	return &lockDelegator{termContext: term, executor: executor, requestCounts: counterMap{}, lastUses: newLRU[uint64, clock.Instant](maxRecentCount)}
}

func isExclusive(lock *pb.Lock) bool { return lock.GetType() == pb.LockType_LOCK_TYPE_EXCLUSIVE }

// revokeDelegation returns once Inode.locks of file has all its locks. This leader restores no delegation until finish
// is called, which is necessary after a failure too. getExempt names the session whose lease the request keeps.
func (delegator *lockDelegator) revokeDelegation(file uint64, getExempt func(uint64) *lease.Session) (finish func(), failure *pb.Reply) {
	unmark := delegator.requestCounts.markFragment(file)
	finish = func() {
		unmark()
		delegator.lastUses.Add(file, delegator.env.Now())
	}
	defer delegator.changeLocks.Lock(delegator.scheduler, file)()
	for failure == nil {
		inode := delegator.view.GetHeader(file)
		if inode == nil {
			return finish, makeCode(pb.Code_CODE_NOT_OWNER)
		}
		if inode.IsLockDelegationRevoked {
			break
		}
		// A write lease has recalled all other leases, and its holder has committed its own locks before.
		revocation := &pb.RevokeLockDelegation{IsUnderWriteLease: inode.Writer != nil}
		_, failure = delegator.executor.executeOperations(&execution{
			operations: []*pb.Operation{{Fragment: file, Kind: &pb.Operation_RevokeLockDelegation{RevokeLockDelegation: revocation}}},
			timeNs:     delegator.env.GetWallTime(), getExempt: getExempt,
		})
	}
	return finish, failure
}

// checkRevocation fails, so that the request starts again, if file has left since revokeDelegation and has returned with its delegation.
func (delegator *lockDelegator) checkRevocation(file uint64) (failure *pb.Reply) {
	if !delegator.view.GetHeader(file).GetIsLockDelegationRevoked() {
		return makeCode(pb.Code_CODE_NOT_OWNER)
	}
	return nil
}

// prepareMutation precedes each mutation of a mount. Call finish after it.
func (delegator *lockDelegator) prepareMutation(run *execution) (finish func(), failure *pb.Reply) {
	file, lock := run.operations[0].Fragment, run.operations[0].GetSetLock()
	switch {
	case isExclusive(lock):
		run.checkOrigin = func() *pb.Reply { return delegator.checkRevocation(file) }
		return delegator.revokeDelegation(file, run.getExempt)
	case lock != nil:
		delegator.observeSharedRequest(delegator.view.GetHeader(file), lock)
	}
	return func() {}, nil
}

// serveInspect calls serve for an Inspect, whose answer then includes the delegated locks if they matter to it.
func (delegator *lockDelegator) serveInspect(request *pb.Message, serve handler) *pb.Reply {
	file, inspect := request.Fragment, request.GetInspect()
	if !inspect.GetListsAllLocks() && !isExclusive(inspect.GetTestedLock()) && !isExclusive(inspect.GetAwaitedLock()) {
		if inspect.GetTestedLock() != nil {
			delegator.observeSharedRequest(delegator.view.GetHeader(file), inspect.TestedLock)
		}
		return serve(request)
	}
	finish, failure := delegator.revokeDelegation(file, exemptNobody)
	defer finish()
	if failure != nil {
		return failure
	}
	delegator.waitForLeaderLease()
	reply := serve(request)
	if failure := delegator.checkRevocation(file); failure != nil {
		return failure
	}
	delegator.observeGrants(reply.Grants)
	return reply
}

// observeSharedRequest precedes a shared lock, its test or an unlock on inode, which may be nil. A mount that sends a shared one
// would have used a delegation.
func (delegator *lockDelegator) observeSharedRequest(inode *pb.Inode, lock *pb.Lock) {
	if state.HasExclusiveLock(inode) {
		delegator.lastUses.Add(inode.Id, delegator.env.Now())
	} else if inode.GetIsLockDelegationRevoked() && lock.Type == pb.LockType_LOCK_TYPE_SHARED && delegator.getRestorationWait(inode.Id) <= 0 {
		delegator.startRestoration(inode)
	}
}

// observeGrants follows a request that may have ended an exclusive lock or a write lease. Most files are locked exclusively only
// while they are first written, so the first revocation ends before a reader has to ask for that.
func (delegator *lockDelegator) observeGrants(grants []*pb.Grant) {
	for _, grant := range grants {
		if grant.Inode.LockGeneration == 1 {
			delegator.startRestoration(grant.Inode)
		}
	}
}

func isRestorable(inode *pb.Inode) bool {
	return inode.GetIsLockDelegationRevoked() && inode.Writer == nil && !state.HasExclusiveLock(inode) && !state.IsOrphan(inode)
}

func (delegator *lockDelegator) getRestorationWait(file uint64) time.Duration {
	if delegator.requestCounts[file] > 0 {
		return lockRestorationDelay
	}
	if lastUse, isFound := delegator.lastUses.Peek(file); isFound {
		return lastUse.Add(lockRestorationDelay).Sub(delegator.env.Now())
	}
	return 0
}

func (delegator *lockDelegator) startRestoration(inode *pb.Inode) {
	if !isRestorable(inode) {
		return
	}
	file := inode.Id
	delegator.restorationLocks.TryGo(delegator.scheduler, file, func() {
		for wait := delegator.getRestorationWait(file); wait > 0; wait = delegator.getRestorationWait(file) {
			delegator.scheduler.Sleep(wait)
		}
		// Only a counted request holds this mutex, so nothing waits between the check of the count and here.
		defer delegator.changeLocks.Lock(delegator.scheduler, file)()
		if isRestorable(delegator.view.GetHeader(file)) {
			delegator.executor.executeOwn(&pb.Operation{Fragment: file, Kind: &pb.Operation_RestoreLockDelegation{RestoreLockDelegation: new(pb.RestoreLockDelegation)}})
		}
	})
}

// mayRevokeDelegation reports whether the owner may revoke a delegation for mutation, and leave this site its lease.
// The leases of the site's other mounts must end first.
func (proxy *siteCache) mayRevokeDelegation(mutation *pb.Mutation) bool {
	update := mutation.GetUpdate()
	if !isExclusive(update.GetSetLock()) {
		return false
	}
	inode, _, expiry := proxy.cache.GetKeptInode(update.Fragment, proxy.env.Now())
	return expiry != 0 && !inode.IsLockDelegationRevoked
}

func isValidLockCommit(file uint64, commit *pb.CommitLocks) bool {
	locks := commit.GetLocks()
	return !fragment.IsDirectory(file) && len(locks) <= state.MaxDelegatedLockCount && !slices.ContainsFunc(locks, func(lock *pb.Lock) bool {
		return lock.GetType() != pb.LockType_LOCK_TYPE_SHARED || lock.Start > lock.End
	})
}
