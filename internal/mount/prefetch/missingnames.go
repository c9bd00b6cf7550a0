package prefetch

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
)

// ReplayThread is the Access.Thread of the lookups that a NameReplayer makes. They are no use of an application, and are ignored.
const ReplayThread = ^uint32(0)

// NameReplayer knows which names the applications of a mount have found missing, and can bring such names into the kernel's cache.
// Its methods do not block.
type NameReplayer interface {
	// ExpectUses takes the directories and files of a set, in the order of their first use.
	ExpectUses(ids []uint64)
	// ListMissingNames returns a copy of the names of directory.
	ListMissingNames(directory uint64) []workingset.NameBlock
	// ReplayMissingNames reports false if the mount still lacks a fragment that the lookups need.
	ReplayMissingNames(directory uint64, names []workingset.NameBlock) (isAccepted bool)
}

// nameReplay is the part of a replay that passes missing names to the NameReplayer.
type nameReplay struct {
	// cursor is the number of accesses that have been examined.
	cursor int
	// waiting has the directories among those whose names have not been accepted.
	waiting []*waitingNames
}

// Each offer of a directory's names checks all its ancestors. The delay after a rejected one doubles from minOfferDelay to maxOfferDelay.
const (
	minOfferDelay = 4 * time.Millisecond
	maxOfferDelay = 250 * time.Millisecond
)

type waitingNames struct {
	*replayedMember
	// The next offer is due offerDelay after rejectedAt.
	rejectedAt clock.Instant
	offerDelay time.Duration
}

// recordMissingNames gives each directory of recorded its missing names. The kernel answers most of an application's own
// lookups, so those of the whole mount stand in for them.
func (plan *planner) recordMissingNames(recorded *recording) {
	if plan.nameReplayer == nil {
		return
	}
	for id, member := range recorded.members {
		if fragment.IsDirectory(id) {
			member.MissingNames = plan.nameReplayer.ListMissingNames(id)
		}
	}
}

// replayMissingNames follows admitAccesses, so the same lead bounds it.
func (plan *planner) replayMissingNames(running *replay) {
	if plan.nameReplayer == nil {
		return
	}
	if running.follower != nil { // Its members are in the order of their discovery, which would displace that of their use.
		plan.replayProbes(&running.follower.probes)
		return
	}
	names := &running.names
	var ids []uint64
	for ; names.cursor < running.cursor; names.cursor++ {
		access := running.set.Accesses[names.cursor]
		if access.IsMember() {
			ids = append(ids, access.Member.ID)
		}
		if len(access.Member.MissingNames) > 0 {
			names.waiting = append(names.waiting, &waitingNames{replayedMember: running.accessed[names.cursor]})
		}
	}
	plan.nameReplayer.ExpectUses(ids)
	names.waiting = slices.DeleteFunc(names.waiting, plan.offerNames)
}

// offerNames reports whether directory needs no further offer.
func (plan *planner) offerNames(directory *waitingNames) (isFinished bool) {
	if !directory.isLoaded || plan.now.Sub(directory.rejectedAt) < directory.offerDelay {
		return false
	}
	directory.rejectedAt, directory.offerDelay = plan.now, min(max(2*directory.offerDelay, minOfferDelay), maxOfferDelay)
	return directory.inode == nil || plan.nameReplayer.ReplayMissingNames(directory.ID, directory.MissingNames)
}
