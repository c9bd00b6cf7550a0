package shard

import (
	"slices"
	"sort"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// lockPollTimeout is how long one request waits for its turn.
	lockPollTimeout = time.Second
	// lockTicketTimeout is how long a waiter keeps its position between two requests, besides the round trip.
	// A waiter that was interrupted delays the next one by as much.
	lockTicketTimeout = 500 * time.Millisecond
)

// lockTicket is a position in the queue of those who wait for an advisory lock on one file. The queue
// is in memory and decides only the order: state.Apply decides who holds a lock.
type lockTicket struct {
	lock                    *pb.Lock
	waitingSince, expiresAt clock.Instant
}

// isLockTurn reports whether requested is free, and no earlier waiter could take a conflicting lock now.
// Waiters that are blocked themselves delay nobody, so the order adds no deadlock.
func (leader *Leader) isLockTurn(inode *pb.Inode, requested *pb.Lock) bool {
	if len(state.ListConflictingLocks(inode.Locks, requested)) > 0 {
		return false
	}
	tickets, _ := leader.lockTickets.Peek(inode.Id)
	for _, ticket := range tickets {
		if isSameLockRequest(ticket.lock, requested) {
			break
		}
		if ticket.expiresAt > leader.env.Now() && len(state.ListConflictingLocks([]*pb.Lock{ticket.lock}, requested)) > 0 &&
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
func (leader *Leader) removeLockTickets(file uint64, granted *pb.Lock) []*lockTicket {
	tickets, _ := leader.lockTickets.Peek(file)
	tickets = slices.DeleteFunc(tickets, func(ticket *lockTicket) bool {
		return ticket.expiresAt <= leader.env.Now() || granted != nil && isSameLockRequest(ticket.lock, granted)
	})
	if len(tickets) == 0 {
		leader.lockTickets.Remove(file)
	} else {
		leader.lockTickets.Add(file, tickets)
	}
	return tickets
}

// waitForLockTurn serves Inspect.awaited_lock of a mount at site.
func (leader *Leader) waitForLockTurn(file uint64, requested *pb.Lock, waited time.Duration, site uint32) (failure *pb.Reply) {
	tickets := leader.removeLockTickets(file, nil)
	index := slices.IndexFunc(tickets, func(ticket *lockTicket) bool { return isSameLockRequest(ticket.lock, requested) })
	if index < 0 {
		added := &lockTicket{lock: requested.CloneVT(), waitingSince: leader.env.Now().Add(-waited)}
		index = sort.Search(len(tickets), func(index int) bool { return tickets[index].waitingSince > added.waitingSince })
		tickets = slices.Insert(tickets, index, added)
		leader.lockTickets.Add(file, tickets)
	}
	ticket, grace, deadline := tickets[index], lockTicketTimeout, leader.env.Now().Add(lockPollTimeout)
	if peer := leader.getPeer(site); peer != nil {
		grace += peer.roundTripTime
	}
	ticket.expiresAt = deadline.Add(grace)
	defer func() { ticket.expiresAt = leader.env.Now().Add(grace) }()
	leader.watchLockHolders(file, requested, requested.Mount)
	for {
		switch inode := leader.view.GetHeader(file); {
		case inode == nil:
			return makeCode(pb.Code_CODE_NOT_OWNER)
		case leader.isLockTurn(inode, requested):
			return nil
		case leader.env.Now() >= deadline:
			return makeErrno(syscall.EAGAIN)
		}
		leader.waitForChange(file, min(deadline.Sub(leader.env.Now()), probeInterval))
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
func (leader *Leader) isLockRequestEarly(run *execution) bool {
	if !run.operations[0].IsBlocking || run.operations[0].GetSetLock().GetType() == pb.LockType_LOCK_TYPE_UNLOCK {
		return false
	}
	inode := leader.view.GetHeader(run.operations[0].Fragment)
	// A mount that has lost its locks must learn that first.
	isFenced := run.operations[0].RequireLock && !state.HasLock(inode, run.origin.Mount)
	return inode != nil && !isFenced && !leader.isLockTurn(inode, getRequestedLock(run))
}
