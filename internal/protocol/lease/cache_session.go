package lease

import (
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxRecallSerials bounds the recalls that a session remembers individually.
const maxRecallSerials = 4096

// Invalidation is what a holder must remove from the caches below it.
type Invalidation struct {
	// IsTotal means that a session ended, and with it every lease of that grantor.
	IsTotal bool
	// Recalls must be acknowledged afterwards. They may name fragments that are not cached.
	Recalls []*pb.LeaseSerial
}

// heldSession is the holder's side of a session.
type heldSession struct {
	number   uint64
	hasEnded bool
	lastUse  clock.Instant
	expiries [fragment.MaxSite + 1]clock.Instant
	// recallSerials and olderRecallSerials are two generations of recent recalls by fragment. Every
	// recall that is in neither has a serial of at most forgottenSerial.
	recallSerials, olderRecallSerials map[uint64]uint64
	forgottenSerial, maxRecallSerial  uint64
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
	session := &heldSession{number: number, recallSerials: map[uint64]uint64{}}
	cache.sessions[grantorSite] = session
	return session, Invalidation{IsTotal: current != nil}
}

func (session *heldSession) applyRenewal(renewal *pb.Renewal) {
	for _, expiry := range renewal.Expiries {
		if expiry.OwnerSite <= fragment.MaxSite {
			end := clock.Instant(renewal.SentAtNs + expiry.DurationNs)
			session.expiries[expiry.OwnerSite] = max(session.expiries[expiry.OwnerSite], end)
		}
	}
}

func (session *heldSession) isOvertaken(id, serial uint64) bool {
	return serial < max(session.recallSerials[id], session.olderRecallSerials[id], session.forgottenSerial)
}

func (session *heldSession) rejectGrantsBelow(id, serial uint64) {
	if len(session.recallSerials) == maxRecallSerials {
		for _, older := range session.olderRecallSerials {
			session.forgottenSerial = max(session.forgottenSerial, older)
		}
		session.olderRecallSerials, session.recallSerials = session.recallSerials, map[uint64]uint64{}
	}
	session.recallSerials[id], session.maxRecallSerial = max(session.recallSerials[id], serial), max(session.maxRecallSerial, serial)
}

func (cache *Cache) recallLeases(session *heldSession, recalls []*pb.LeaseSerial) {
	for _, recall := range recalls {
		session.rejectGrantsBelow(recall.Fragment, recall.Serial)
		if cached := cache.objects[recall.Fragment]; cached != nil && cached.session == session && cached.serial < recall.Serial {
			cached.serial = 0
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

// GetExpiry returns the end of the leases that the grantor at grantorSite gave on fragments of ownerSite.
func (cache *Cache) GetExpiry(grantorSite, ownerSite uint32) clock.Instant {
	if session := cache.sessions[grantorSite]; session != nil {
		return session.expiries[ownerSite]
	}
	return 0
}

// ListExpiries returns the longest expiries that a holder of the grantor at grantorSite may give to its own holders.
func (cache *Cache) ListExpiries(grantorSite uint32, now clock.Instant) (expiries []*pb.Expiry) {
	if session := cache.sessions[grantorSite]; session != nil {
		for site, expiry := range &session.expiries {
			if remaining := GetNestedDuration(expiry, now); remaining > 0 {
				expiries = append(expiries, &pb.Expiry{OwnerSite: uint32(site), DurationNs: int64(remaining)})
			}
		}
	}
	return expiries
}
