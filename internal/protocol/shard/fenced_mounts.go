package shard

import (
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A mount is fenced once: after one call has waited out its silence, the others need not, until it sends again.
// A fence is safe at any time, so all of this only decides how long calls wait. See journal/bugs/611-fence-per-fragment.md.

// pauseAllowance is how much longer a fenced mount keeps its other files if its machine still answers. Only its process
// is stopped then, and may resume.
const pauseAllowance = lease.Duration

// MountLink is what a node knows about its connections to a mount.
type MountLink uint8

const (
	// LinkOpen means that the mount's machine acknowledges what the node sends.
	LinkOpen MountLink = iota
	// LinkLost means that it does not, or that no connection is left.
	LinkLost
	// LinkUnread means that the mount has sent bytes which the node has yet to read.
	LinkUnread
)

// FencedMounts has the mounts of a node's site that were fenced for their silence, and have sent nothing to this node since.
// The leaders of the node share it. It is safe for concurrent use.
type FencedMounts struct {
	getLink func(mount uint64) MountLink
	// hasMounts spares RecordMessage the mutex.
	hasMounts atomic.Bool

	mutex      sync.Mutex
	fenceTimes *simplelru.LRU[uint64, clock.Instant]
}

// NewFencedMounts returns an empty set. getLink must be safe for concurrent use.
func NewFencedMounts(getLink func(mount uint64) MountLink) *FencedMounts {
	return &FencedMounts{getLink: getLink, fenceTimes: newLRU[uint64, clock.Instant](maxRecentCount)}
}

// RecordMessage must be called for each message that the node receives from mount.
func (fenced *FencedMounts) RecordMessage(mount uint64) {
	if !fenced.hasMounts.Load() {
		return
	}
	fenced.mutex.Lock()
	defer fenced.mutex.Unlock()
	if fenced.fenceTimes.Remove(mount) {
		fenced.hasMounts.Store(fenced.fenceTimes.Len() > 0)
	}
}

func (fenced *FencedMounts) addMount(mount uint64, now clock.Instant) (isNew bool) {
	fenced.mutex.Lock()
	defer fenced.mutex.Unlock()
	if isNew = !fenced.fenceTimes.Contains(mount); isNew {
		fenced.fenceTimes.Add(mount, now)
		fenced.hasMounts.Store(true)
	}
	return isNew
}

// isGivenUp reports whether mount needs no further probes before a fence.
func (fenced *FencedMounts) isGivenUp(mount uint64, now clock.Instant) bool {
	// The link is read first, so that a message which the node reads meanwhile counts in one of the two.
	link := fenced.getLink(mount)
	fenced.mutex.Lock()
	defer fenced.mutex.Unlock()
	fenceTime, isFenced := fenced.fenceTimes.Peek(mount)
	return isFenced && (link == LinkLost || link == LinkOpen && now.Sub(fenceTime) >= pauseAllowance)
}

// isMountGone reports whether a fence of mount, which belongs to this site, needs no probes.
func (term *termContext) isMountGone(mount uint64) bool {
	fenced := term.config.FencedMounts
	return term.view.HasExited(mount) || fenced.hasMounts.Load() && fenced.isGivenUp(mount, term.env.Now())
}

// announceFence tells the nodes of the site of holder that it has answered no probe for lease.Duration. A node that misses
// this waits for the mount again.
func (term *termContext) announceFence(holder lease.Holder) {
	sendNotice := func(to *pb.Address) {
		term.sendOneWay(to, &pb.Message{Body: &pb.Message_FencedMount{FencedMount: holder.Mount}})
	}
	if holder.Site != term.config.Site {
		sendNotice(term.getPeerAddress(holder.Site))
	} else if term.recordFence(holder.Mount) {
		for _, shard := range term.listShards() {
			sendNotice(&pb.Address{Site: holder.Site, Shard: shard})
		}
	}
}

func (term *termContext) receiveFenceNotice(sourceSite uint32, mount uint64) {
	if sourceSite == term.config.Site {
		term.recordFence(mount)
	} else {
		term.announceFence(lease.Holder{Site: term.config.Site, Mount: mount})
	}
}

// recordFence probes a mount that is new in the set. Its answer removes it again, and an unacknowledged probe shows that its link is lost.
func (term *termContext) recordFence(mount uint64) (isNew bool) {
	if isNew = term.config.FencedMounts.addMount(mount, term.env.Now()); isNew {
		term.sendOneWay(term.getHolderAddress(lease.Holder{Site: term.config.Site, Mount: mount}), &pb.Message{Body: &pb.Message_Probe{Probe: &pb.Probe{Mount: mount}}})
	}
	return isNew
}
