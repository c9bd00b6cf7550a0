package lease

import (
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxRecallStamps bounds the recalls that a session remembers individually.
const maxRecallStamps = 4096

// Invalidation is what a holder must remove from the caches below it.
type Invalidation struct {
	// IsTotal means that a session ended, and with it every lease of that grantor.
	IsTotal bool
	// Recalls must be acknowledged afterwards. They may name fragments that are not cached.
	Recalls []*pb.LeaseStamp
}

// heldSession is the holder's side of a session.
type heldSession struct {
	number   uint64
	hasEnded bool
	horizons [fragment.MaxSite + 1]clock.Instant
	// recallStamps and olderRecallStamps are two generations of recent recalls by fragment. Every
	// recall that is in neither has a stamp of at most forgottenStamp.
	recallStamps, olderRecallStamps map[uint64]uint64
	forgottenStamp                  uint64
}

// enterSession returns the session with number, or nil if a later one has replaced it.
func (cache *Cache) enterSession(grantorSite uint32, number uint64) (*heldSession, Invalidation) {
	current := cache.sessions[grantorSite]
	switch {
	case number == 0 || current != nil && number < current.number:
		return nil, Invalidation{}
	case current != nil && number == current.number:
		return current, Invalidation{}
	case current != nil:
		current.hasEnded = true
	}
	session := &heldSession{number: number, recallStamps: map[uint64]uint64{}}
	cache.sessions[grantorSite] = session
	return session, Invalidation{IsTotal: current != nil}
}

func (session *heldSession) applyRenewal(renewal *pb.Renewal) {
	for _, horizon := range renewal.Horizons {
		if horizon.OwnerSite <= fragment.MaxSite {
			end := clock.Instant(renewal.SentAtNs + horizon.DurationNs)
			session.horizons[horizon.OwnerSite] = max(session.horizons[horizon.OwnerSite], end)
		}
	}
}

func (session *heldSession) isOvertaken(id, stamp uint64) bool {
	return stamp < max(session.recallStamps[id], session.olderRecallStamps[id], session.forgottenStamp)
}

func (session *heldSession) rejectGrantsBelow(id, stamp uint64) {
	if len(session.recallStamps) == maxRecallStamps {
		for _, older := range session.olderRecallStamps {
			session.forgottenStamp = max(session.forgottenStamp, older)
		}
		session.olderRecallStamps, session.recallStamps = session.recallStamps, map[uint64]uint64{}
	}
	session.recallStamps[id] = max(session.recallStamps[id], stamp)
}

func (cache *Cache) recallLeases(session *heldSession, recalls []*pb.LeaseStamp) {
	for _, recall := range recalls {
		session.rejectGrantsBelow(recall.Fragment, recall.Stamp)
		if cached := cache.objects[recall.Fragment]; cached != nil && cached.session == session && cached.stamp < recall.Stamp {
			cached.stamp = 0
		}
	}
}

// Recall processes a Recalls message of the grantor at grantorSite.
func (cache *Cache) Recall(grantorSite uint32, message *pb.Recalls) Invalidation {
	session, invalidation := cache.enterSession(grantorSite, message.Session)
	if session != nil {
		cache.recallLeases(session, message.Recalls)
	}
	invalidation.Recalls = message.Recalls
	return invalidation
}

// GetHorizon returns the end of the leases that the grantor at grantorSite gave on fragments of ownerSite.
func (cache *Cache) GetHorizon(grantorSite, ownerSite uint32) clock.Instant {
	if session := cache.sessions[grantorSite]; session != nil {
		return session.horizons[ownerSite]
	}
	return 0
}
