package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// sessionRetention is how long an expired session can still be renewed with its leases.
const sessionRetention = 2 * time.Second

// Holder is a mount of the grantor's site or, if Mount is 0, the peer shard at Site.
type Holder struct {
	Site  uint32
	Mount uint64
}

// Compare orders holders.
func (holder Holder) Compare(other Holder) int {
	return cmp.Or(cmp.Compare(holder.Site, other.Site), cmp.Compare(holder.Mount, other.Mount))
}

// Session is the grantor's side of a session.
type Session struct {
	// renewalSlot is blocked while the session has unacknowledged recalls, and once it is closed.
	renewalSlot
	Holder Holder
	leases map[uint64]grantedLease
	// recalls are unacknowledged. unsent is the part that TakeUnsent has not returned yet.
	recalls      map[uint64]pendingRecall
	unsent       []*pb.LeaseSerial
	summaryDelay time.Duration
}

type grantedLease struct {
	serial    uint64
	ownerSite uint32
}

type pendingRecall struct {
	grantedLease
	// deadline is the expiry that the session had when the recall was made.
	deadline clock.Instant
}

// Table records the leases that one leader of one shard has granted.
type Table struct {
	sessions map[Holder]*Session
	renewer  *Renewer
	// summarized has the mounts with a Summary, which outlasts their session. unsummarized has the sessions of the other mounts.
	summarized   map[Holder]bool
	unsummarized map[*Session]struct{}
	// holders lists, by fragment, the sessions that have a lease or an unacknowledged recall.
	holders map[uint64]map[*Session]struct{}
	// latestRecalls caches, by fragment, the session whose unacknowledged recall has the latest deadline.
	latestRecalls map[uint64]*Session
	parts         partIndex
	withUnsent    []*Session
	lastNumber    uint64
	lastSerial    uint64
	leaseCount    int
	maxLeases     int
}

// GetFirstSession returns a session number above those of all earlier terms and below those of term.
func GetFirstSession(term uint64) uint64 { return term << 32 }

// NewTable returns the empty table of the leader of term. Above maxLeases it recalls old leases.
func NewTable(term uint64, maxLeases int) *Table {
	return &Table{
		sessions: map[Holder]*Session{}, holders: map[uint64]map[*Session]struct{}{},
		lastNumber: GetFirstSession(term), maxLeases: maxLeases, renewer: newRenewer(),
		summarized: map[Holder]bool{}, unsummarized: map[*Session]struct{}{}, latestRecalls: map[uint64]*Session{},
	}
}

// GetRenewer returns the part of the table that other goroutines may use.
func (table *Table) GetRenewer() *Renewer { return table.renewer }

// GetSession returns the session of holder, or nil.
func (table *Table) GetSession(holder Holder) *Session { return table.sessions[holder] }

// GetExpiry returns when the leases of holder end unless they are renewed, or 0 if it has no session.
func (table *Table) GetExpiry(holder Holder) clock.Instant {
	if session := table.sessions[holder]; session != nil {
		return session.getExpiry()
	}
	return 0
}

// OpenSession returns the session of holder, and creates it if there is none.
func (table *Table) OpenSession(holder Holder, now clock.Instant) *Session {
	session := table.sessions[holder]
	if session == nil {
		table.lastNumber++
		session = &Session{Holder: holder, leases: map[uint64]grantedLease{}, summaryDelay: minSummaryDelay}
		session.Number = table.lastNumber
		session.state.Store(int64(now) &^ blockedBit)
		session.lastRequest.Store(int64(now))
		table.sessions[holder] = session
		if holder.Mount != 0 {
			table.renewer.setSlot(holder.Mount, &session.renewalSlot)
		}
		if holder.Mount != 0 && !table.summarized[holder] {
			table.unsummarized[session] = struct{}{}
		}
	}
	return session
}

// CloseSession removes session with its leases, and returns the fragments whose recall this completes.
func (table *Table) CloseSession(session *Session) []uint64 {
	session.blockRenewals()
	table.renewer.RemoveMount(session.Holder.Mount)
	delete(table.sessions, session.Holder)
	delete(table.unsummarized, session)
	recalled := slices.Sorted(maps.Keys(session.recalls))
	leased := session.leases
	table.leaseCount -= len(leased)
	session.leases, session.recalls, session.unsent = nil, nil, nil
	for id := range leased {
		table.unlinkHolder(id, session)
	}
	for _, id := range recalled {
		table.unlinkHolder(id, session)
	}
	return recalled
}

// ListExpired returns the sessions that must now be closed, in a deterministic order. The Renewer no longer extends them.
func (table *Table) ListExpired(now clock.Instant) []*Session {
	var expired []*Session
	for _, session := range table.sessions {
		if session.blockIfExpired(now.Add(-sessionRetention)) {
			expired = append(expired, session)
		}
	}
	slices.SortFunc(expired, compareSessions)
	return expired
}

func compareSessions(a, b *Session) int { return cmp.Compare(a.Number, b.Number) }

func (table *Table) unlinkHolder(id uint64, session *Session) {
	if table.latestRecalls[id] == session {
		delete(table.latestRecalls, id)
	}
	_, isLeased := session.leases[id]
	if _, isRecalled := session.recalls[id]; isLeased || isRecalled {
		return
	}
	if delete(table.holders[id], session); len(table.holders[id]) == 0 {
		delete(table.holders, id)
		table.parts.deleteKey(id)
	}
}

// HasRecalls reports whether the session has unacknowledged recalls.
func (session *Session) HasRecalls() bool { return len(session.recalls) > 0 }

// CountLeases returns the number of the session's leases, or 0 if session is nil.
func (session *Session) CountLeases() int {
	if session == nil {
		return 0
	}
	return len(session.leases)
}

// IsRecalled reports whether the session has an unacknowledged recall of id.
func (session *Session) IsRecalled(id uint64) bool { return session.recalls[id].serial != 0 }

// GetSerial returns the serial of the session's lease on id, or 0.
func (session *Session) GetSerial(id uint64) uint64 { return session.leases[id].serial }

// Renew extends the session to Duration after the request with sentAtNs arrived at receivedAt. No element of expiries may be longer.
func (session *Session) Renew(receivedAt clock.Instant, sentAtNs int64, expiries []*pb.Expiry) *pb.Renewal {
	session.extendExpiry(receivedAt, true)
	renewal := &pb.Renewal{SentAtNs: sentAtNs, Expiries: expiries}
	if !session.HasRecalls() {
		return renewal
	}
	for _, id := range slices.Sorted(maps.Keys(session.recalls)) {
		renewal.Recalls = append(renewal.Recalls, &pb.LeaseSerial{Fragment: id, Serial: session.recalls[id].serial})
	}
	return renewal
}

// Grant gives session a lease on id, which ownerSite owns, and returns its serial. It returns 0 if the holder has a Summary.
func (table *Table) Grant(session *Session, id uint64, ownerSite uint32) uint64 {
	if table.summarized[session.Holder] {
		return 0
	}
	if table.leaseCount >= table.maxLeases {
		table.evictLeases()
	}
	if _, isLeased := session.leases[id]; !isLeased {
		table.leaseCount++
	}
	if table.holders[id] == nil {
		table.holders[id] = map[*Session]struct{}{}
	}
	table.holders[id][session] = struct{}{}
	table.lastSerial++
	session.leases[id] = grantedLease{table.lastSerial, ownerSite}
	return table.lastSerial
}

// evictLeases recalls half of the leases of the session that has the most, the oldest first. Those on
// directories are last, because the holder would lose a listing that may be too large to fetch again.
func (table *Table) evictLeases() {
	session := slices.MaxFunc(slices.Collect(maps.Values(table.sessions)), func(a, b *Session) int {
		return cmp.Or(cmp.Compare(len(a.leases), len(b.leases)), compareSessions(a, b))
	})
	type candidate struct{ id, rank uint64 }
	candidates := make([]candidate, 0, len(session.leases))
	for id, granted := range session.leases {
		rank := granted.serial
		if fragment.IsDirectory(id) {
			rank += table.lastSerial
		}
		candidates = append(candidates, candidate{id, rank})
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	for _, evicted := range candidates[:(len(candidates)+1)/2] {
		table.recallLease(session, evicted.id)
	}
}

// CountHolders returns the number of sessions that have a lease on id, or an unacknowledged recall.
func (table *Table) CountHolders(id uint64) int { return len(table.holders[id]) }

// GetCounts returns the number of sessions and of leases.
func (table *Table) GetCounts() (sessionCount, leaseCount int) {
	return len(table.sessions), table.leaseCount
}

// HasKeptLease reports whether kept names the lease that session, which may be nil, has on id.
func (session *Session) HasKeptLease(id uint64, kept []*pb.LeaseSerial) bool {
	return session != nil && slices.ContainsFunc(kept, func(named *pb.LeaseSerial) bool {
		return named.Fragment == id && named.Session == session.Number && named.Serial != 0 && named.Serial == session.GetSerial(id)
	})
}
