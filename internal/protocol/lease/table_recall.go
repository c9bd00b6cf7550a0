package lease

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (table *Table) recallLease(session *Session, id uint64) {
	if session.recalls == nil {
		session.recalls = map[uint64]pendingRecall{}
	}
	delete(table.latestRecalls, id)
	table.lastSerial++
	session.recalls[id] = pendingRecall{grantedLease{table.lastSerial, session.leases[id].ownerSite}, session.blockRenewals()}
	delete(session.leases, id)
	table.leaseCount--
	if len(session.unsent) == 0 {
		table.withUnsent = append(table.withUnsent, session)
	}
	session.unsent = append(session.unsent, &pb.LeaseSerial{Fragment: id, Serial: table.lastSerial})
}

// Recall recalls the leases on id, except that of exempt, which may be nil. It returns their number.
func (table *Table) Recall(id uint64, exempt *Session) int {
	var sessions []*Session
	for session := range table.holders[id] {
		if session != exempt && session.GetSerial(id) != 0 {
			sessions = append(sessions, session)
		}
	}
	slices.SortFunc(sessions, compareSessions)
	for _, session := range sessions {
		table.recallLease(session, id)
	}
	return len(sessions)
}

// RecallHolder recalls the lease of session on id, and reports whether it had one.
func (table *Table) RecallHolder(session *Session, id uint64) bool {
	isLeased := session.GetSerial(id) != 0
	if isLeased {
		table.recallLease(session, id)
	}
	return isLeased
}

// RecallOwner recalls all leases that were granted on fragments of ownerSite. It returns the
// fragments of that site which have unacknowledged recalls.
func (table *Table) RecallOwner(ownerSite uint32) []uint64 {
	recalled := map[uint64]struct{}{}
	for _, session := range slices.SortedFunc(maps.Values(table.sessions), compareSessions) {
		for _, id := range slices.Sorted(maps.Keys(session.leases)) {
			if session.leases[id].ownerSite == ownerSite {
				table.recallLease(session, id)
			}
		}
		for id, recall := range session.recalls {
			if recall.ownerSite == ownerSite {
				recalled[id] = struct{}{}
			}
		}
	}
	return slices.Sorted(maps.Keys(recalled))
}

// Drop removes the leases of session on id and on its parts without a recall.
func (table *Table) Drop(session *Session, id uint64) {
	for _, key := range table.ListParts(id) {
		table.Drop(session, key)
	}
	if session.GetSerial(id) != 0 {
		delete(session.leases, id)
		table.leaseCount--
		table.unlinkHolder(id, session)
	}
}

// GetRecallDeadline returns the instant at which all recalls of id are effective without further
// acknowledgements. It is 0 if there are none. A waiter asks after each acknowledgement, which rarely changes the result.
func (table *Table) GetRecallDeadline(id uint64) clock.Instant {
	if latest := table.latestRecalls[id]; latest != nil {
		return latest.recalls[id].deadline
	}
	var deadline clock.Instant
	for session := range table.holders[id] {
		if recall := session.recalls[id]; recall.deadline > deadline {
			deadline, table.latestRecalls[id] = recall.deadline, session
		}
	}
	return deadline
}

// Acknowledge completes the recalls that ack names and returns their fragments.
func (table *Table) Acknowledge(holder Holder, ack *pb.RecallAck) []uint64 {
	session := table.sessions[holder]
	if session == nil || session.Number != ack.Session {
		return nil
	}
	var completed []uint64
	for _, acknowledged := range ack.Recalls {
		id := acknowledged.Fragment
		if recall, isPending := session.recalls[id]; isPending && recall.serial == acknowledged.Serial {
			delete(session.recalls, id)
			table.unlinkHolder(id, session)
			completed = append(completed, id)
		}
	}
	if !session.HasRecalls() {
		session.unblockRenewals()
	}
	return completed
}

// TakeUnsent calls send once for each holder with recalls that were made since the previous call.
// Renewals repeat those that are lost.
func (table *Table) TakeUnsent(send func(Holder, *pb.Recalls)) {
	for _, session := range table.withUnsent {
		if len(session.unsent) > 0 {
			send(session.Holder, &pb.Recalls{Session: session.Number, Recalls: session.unsent})
			session.unsent = nil
		}
	}
	table.withUnsent = nil
}
