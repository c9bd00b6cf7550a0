package shard

import (
	"slices"
	"sort"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// lockPollTimeout is how long one request waits for its turn.
	lockPollTimeout = time.Second
	// lockTicketTimeout is how long a waiter keeps its position between two requests, besides the round trip.
	// A waiter whose mount has died delays the next one by as much.
	lockTicketTimeout = 500 * time.Millisecond
)

// lockTicket is a position in the queue of those who wait for an advisory lock on one file. The queue
// is in memory and decides only the order: state.Apply decides who holds a lock.
type lockTicket struct {
	lock                    *pb.Lock
	waitingSince, expiresAt clock.Instant
}

// lockQueue orders the waiters for advisory locks, and checks that the holders are alive.
type lockQueue struct {
	*termContext
	peers     *peerSet
	rpc       *rpcClient
	fencer    *fencer
	delegator *lockDelegator

	// lockTickets has, by file, the waiters in their order of arrival.
	lockTickets *simplelru.LRU[uint64, []*lockTicket]
}

func newLockQueue(term *termContext, peers *peerSet, rpc *rpcClient, fencer *fencer, delegator *lockDelegator) *lockQueue {
	return &lockQueue{termContext: term, peers: peers, rpc: rpc, fencer: fencer, delegator: delegator, lockTickets: newLRU[uint64, []*lockTicket](maxRecentCount)}
}

// isLockTurn reports whether requested is free, and no earlier waiter could take a conflicting lock now.
// Waiters that are blocked themselves delay nobody, so the order adds no deadlock.
func (queue *lockQueue) isLockTurn(inode *pb.Inode, requested *pb.Lock) bool {
	if len(state.ListConflictingLocks(inode.Locks, requested)) > 0 {
		return false
	}
	tickets, _ := queue.lockTickets.Peek(inode.Id)
	for _, ticket := range tickets {
		if isSameLockRequest(ticket.lock, requested) {
			break
		}
		if ticket.expiresAt > queue.env.Now() && len(state.ListConflictingLocks([]*pb.Lock{ticket.lock}, requested)) > 0 &&
			len(state.ListConflictingLocks(inode.Locks, ticket.lock)) == 0 {
			return false
		}
	}
	return true
}

func isSameLockRequest(a, b *pb.Lock) bool {
	return state.HaveSameOwner(a, b) && a.Start == b.Start && a.End == b.End
}

// removeLockTickets removes the expired tickets of file, and the one of granted, which may be nil.
func (queue *lockQueue) removeLockTickets(file uint64, granted *pb.Lock) []*lockTicket {
	tickets, _ := queue.lockTickets.Peek(file)
	tickets = slices.DeleteFunc(tickets, func(ticket *lockTicket) bool {
		return ticket.expiresAt <= queue.env.Now() || granted != nil && isSameLockRequest(ticket.lock, granted)
	})
	if len(tickets) == 0 {
		queue.lockTickets.Remove(file)
	} else {
		queue.lockTickets.Add(file, tickets)
	}
	return tickets
}

// waitForLockTurn serves Inspect.awaited_lock of a mount at site.
func (queue *lockQueue) waitForLockTurn(file uint64, requested *pb.Lock, waited time.Duration, site uint32) (failure *pb.Reply) {
	if requested.Type == pb.LockType_LOCK_TYPE_UNLOCK {
		queue.removeLockTickets(file, requested)
		queue.changed.Notify(file)
		return nil
	}
	tickets := queue.removeLockTickets(file, nil)
	index := slices.IndexFunc(tickets, func(ticket *lockTicket) bool { return isSameLockRequest(ticket.lock, requested) })
	if index < 0 {
		added := &lockTicket{lock: requested.CloneVT(), waitingSince: queue.env.Now().Add(-waited)}
		index = sort.Search(len(tickets), func(index int) bool { return tickets[index].waitingSince > added.waitingSince })
		tickets = slices.Insert(tickets, index, added)
		queue.lockTickets.Add(file, tickets)
	}
	ticket, grace, deadline := tickets[index], lockTicketTimeout, queue.env.Now().Add(lockPollTimeout)
	if peer := queue.peers.getPeer(site); peer != nil {
		grace += peer.roundTripTime
	}
	ticket.expiresAt = deadline.Add(grace)
	defer func() { ticket.expiresAt = queue.env.Now().Add(grace) }()
	queue.watchLockHolders(file, requested, requested.Mount)
	for {
		switch inode := queue.view.GetHeader(file); {
		case inode == nil:
			return makeCode(pb.Code_CODE_NOT_OWNER)
		case queue.isLockTurn(inode, requested):
			return nil
		case queue.env.Now() >= deadline:
			return makeErrno(syscall.EAGAIN)
		}
		queue.waitForChange(file, min(deadline.Sub(queue.env.Now()), probeInterval))
	}
}

// getRequestedLock returns the lock that run sets, with its mount, or nil.
func getRequestedLock(run *execution) *pb.Lock {
	requested := run.operations[0].GetSetLock().CloneVT()
	if requested != nil {
		requested.Mount = run.origin.Mount
	}
	return requested
}

// isLockRequestEarly reports whether run is a blocking lock request that must queue.
func (queue *lockQueue) isLockRequestEarly(run *execution) bool {
	if !run.operations[0].IsBlocking || run.operations[0].GetSetLock().GetType() == pb.LockType_LOCK_TYPE_UNLOCK {
		return false
	}
	inode := queue.view.GetHeader(run.operations[0].Fragment)
	// A mount that has lost its locks must learn that first.
	isFenced := run.operations[0].RequireLock && !state.HasLock(inode, run.origin.Mount)
	return inode != nil && !isFenced && !queue.isLockTurn(inode, getRequestedLock(run))
}

// listLockHolders returns the other mounts whose locks on file conflict with the one that mount requests.
func (queue *lockQueue) listLockHolders(file uint64, requested *pb.Lock, mount uint64) (holders []lease.Holder) {
	requested = requested.CloneVT()
	requested.Mount = mount
	for _, lock := range state.ListConflictingLocks(queue.view.GetHeader(file).GetLocks(), requested) {
		if holder := (lease.Holder{Site: lock.Site, Mount: lock.Mount}); lock.Mount != mount && !slices.Contains(holders, holder) {
			holders = append(holders, holder)
		}
	}
	return holders
}

// watchLockHolders fences the holders of locks that conflict with requested if they are dead.
func (queue *lockQueue) watchLockHolders(file uint64, requested *pb.Lock, mount uint64) {
	for _, holder := range queue.listLockHolders(file, requested, mount) {
		queue.fencer.startWatch(watchKey{fragment: file, holder: holder})
	}
}

// waitForClosedLocks has the holders of locks that conflict with requested, which may be nil, release those of closed
// descriptors. Their kernels report a close only after close(2) has returned.
func (queue *lockQueue) waitForClosedLocks(file uint64, requested *pb.Lock) {
	if requested.GetType() == pb.LockType_LOCK_TYPE_UNLOCK {
		return
	}
	if holders := queue.listLockHolders(file, requested, requested.Mount); len(holders) > 0 {
		queue.scheduler.RunAll(len(holders), func(index int) { queue.waitForCloses(file, requested, holders[index]) })
		queue.waitForLeaderLease()
	}
}

// waitForCloses returns once holder has handled its closes of file, or has no lock that conflicts with requested any
// more. A silent holder may have closed its descriptor too, so it is awaited until its fence.
func (queue *lockQueue) waitForCloses(file uint64, requested *pb.Lock, holder lease.Holder) {
	call := queue.rpc.openCall(&pb.Message{Body: &pb.Message_Probe{Probe: &pb.Probe{Mount: holder.Mount, Fragment: file, AwaitsCloses: true}}})
	defer queue.rpc.closeCall(call)
	for len(call.replies) == 0 && slices.Contains(queue.listLockHolders(file, requested, requested.Mount), holder) {
		queue.fencer.startWatch(watchKey{fragment: file, holder: holder})
		queue.sendOneWay(queue.rpc.getProbeAddress(holder), queue.rpc.makeCopy(call))
		queue.scheduler.Wait(&call.signal, queue.env.Now().Add(probeInterval))
	}
}
