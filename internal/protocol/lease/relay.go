package lease

import (
	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// A relay holds leases from its shard's leader like a mount, and grants them on to mounts. Each start of
// one has a new mount ID: relayBit, 31 random bits, and its node. The upper half is also the term of its Table.
const relayBit = 1 << 63

// MaxMountID is the highest ID of a mount that is no relay.
const MaxMountID = relayBit - 1

// NewRelayID returns the mount ID of a relay on node.
func NewRelayID(node, random uint32) uint64 { return relayBit | uint64(random)<<32 | uint64(node) }

// GetRelayNode returns the node of a relay's mount ID, and 0 for any other.
func GetRelayNode(mount uint64) uint32 {
	if mount <= MaxMountID {
		return 0
	}
	return uint32(mount)
}

// IsRelayed reports whether the session with number belongs to a relay.
func IsRelayed(number uint64) bool { return number&relayBit != 0 }

// GetGrantor returns the key under which a mount's Cache knows the grantor of a session at site.
func GetGrantor(site uint32, session uint64) uint32 {
	if IsRelayed(session) {
		return uint32(session >> 32)
	}
	return site
}

// EndExpiredRelays ends the leases of each relay that has stopped renewing the session of this mount at site, and
// reports whether there was one. No recall will follow, so the holder must invalidate all caches below it.
func (cache *Cache) EndExpiredRelays(site uint32, now clock.Instant) (hasEnded bool) {
	if len(cache.sessions) <= 1 {
		return false
	}
	for grantor, session := range cache.sessions {
		if expiry := session.expiries[site]; !IsRelayed(session.number) || expiry == 0 || expiry > now {
			continue
		}
		// The relay may continue the session, in which delayed grants must stay overtaken.
		next := &heldSession{number: session.number, recallSerials: map[uint64]uint64{}, forgottenSerial: session.maxRecallSerial}
		cache.sessions[grantor], session.hasEnded, hasEnded = next, true, true
		next.maxRecallSerial = session.maxRecallSerial
	}
	return hasEnded
}

// GetRelayUse returns when a lease of a relay that still renews its session was last used, or 0.
func (cache *Cache) GetRelayUse(site uint32) (lastUse clock.Instant) {
	for _, session := range cache.sessions {
		if IsRelayed(session.number) && session.expiries[site] != 0 {
			lastUse = max(lastUse, session.lastUse)
		}
	}
	return lastUse
}
