package treeusage

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// LimitSet has the limits of a quota that are reached.
type LimitSet uint32

// The elements of a LimitSet.
const (
	ByteLimit LimitSet = 1 << iota
	FileLimit
)

// windowLength is the number of calls of SampleQuotas over which a site's lowest total counts. What is moving or being renamed is
// in two totals until the decrease has arrived too, and must not cause a refusal. With that minimum it counts at most once.
const windowLength = 5

// ownSite is the key of this site's totals among those of the others.
const ownSite = 0

// quotaState is what this site knows of the use of one quota.
type quotaState struct {
	limits *pb.Quota
	// latest has the latest total of each site, and window those of the last samples. Before the first, all are zero.
	latest map[uint32]state.Totals
	window [windowLength]map[uint32]state.Totals
	// reserves has the share of each site that has not answered since its element of latest.
	reserves map[uint32]state.Totals
	// answers has those that are less than a window old.
	answers map[uint32]*peerAnswer
	// reached is the result of getReachedLimits at the last sample, with the answers of the other sites since.
	reached LimitSet
}

func (quota *quotaState) sumWithReserves(bySite map[uint32]state.Totals) state.Totals {
	return sumTotals(sumTotals(state.Totals{}, quota.reserves), bySite)
}

// getReachedLimits returns the limits that confirmed totals have reached at any site, unless the sum has been below them for a whole window since.
// A move lowers the confirmed totals for a window, and can lower the sum for a moment.
func (quota *quotaState) getReachedLimits() LimitSet {
	recent := FindExceededLimits(quota.limits, quota.sumWithReserves(quota.latest))
	for _, sample := range quota.window {
		recent |= FindExceededLimits(quota.limits, quota.sumWithReserves(sample))
	}
	return FindExceededLimits(quota.limits, quota.sumConfirmedTotals()) | quota.reached&recent
}

// sumConfirmedTotals adds the reserves, and each site's lowest values within the window.
func (quota *quotaState) sumConfirmedTotals() state.Totals {
	sum := sumTotals(state.Totals{}, quota.reserves)
	for site, lowest := range quota.latest {
		for _, sample := range quota.window {
			lowest = getLowerTotals(lowest, sample[site])
		}
		sum = sum.Add(lowest)
	}
	return sum
}

// SampleQuotas advances the window of each quota. The leader calls it twice a second.
func (rollup *Rollup) SampleQuotas(now clock.Instant) {
	for _, directory := range rollup.ListQuotas() {
		quota := rollup.quotas[directory]
		previousTotals, previousLimits := quota.sumConfirmedTotals(), quota.reached
		quota.discountSilentSites()
		copy(quota.window[:], quota.window[1:])
		quota.window[windowLength-1] = maps.Clone(quota.latest)
		if quota.reached = quota.getReachedLimits(); quota.reached != previousLimits || quota.sumConfirmedTotals() != previousTotals {
			rollup.pending.addDirectory(directory, now)
		}
	}
}

// updateQuota keeps the state while inode is nil, so that the renewal of a pin forgets no reserve.
func (rollup *Rollup) updateQuota(directory uint64, inode *pb.Inode) {
	quota := rollup.quotas[directory]
	switch {
	case inode.GetQuota() != nil && quota != nil:
		quota.limits = inode.Quota
	case inode.GetQuota() != nil:
		quota = &quotaState{limits: inode.Quota, latest: map[uint32]state.Totals{}, reserves: map[uint32]state.Totals{}, answers: map[uint32]*peerAnswer{}}
		rollup.quotas[directory] = quota
	case inode != nil || rollup.totals[directory].IsZero():
		delete(rollup.quotas, directory)
	}
	if quota != nil {
		quota.latest[ownSite] = rollup.totals[directory]
	}
}

func sumTotals(sum state.Totals, bySite map[uint32]state.Totals) state.Totals {
	for _, totals := range bySite {
		sum = sum.Add(totals)
	}
	return sum
}

// FindExceededLimits returns the limits of quota that used has reached. Directories count as files.
func FindExceededLimits(quota *pb.Quota, used state.Totals) (exceeded LimitSet) {
	if quota.ByteLimit != 0 && used.GetClampedBytes() >= int64(quota.ByteLimit) {
		exceeded |= ByteLimit
	}
	if quota.FileLimit != 0 && used.FileCount+used.DirectoryCount >= int64(quota.FileLimit) {
		exceeded |= FileLimit
	}
	return exceeded
}

// GetExceededLimits returns the reached limits of all quotas on the path of inode, which is in this shard and may be nil.
func (rollup *Rollup) GetExceededLimits(inode *pb.Inode) (exceeded LimitSet) {
	if parent := getParent(inode); parent != 0 {
		exceeded = rollup.links[fragment.GetShard(parent)].incoming[parent].exceeded
	}
	quota := rollup.quotas[inode.GetId()]
	if quota == nil || inode.Quota == nil {
		return exceeded
	}
	return exceeded | quota.getReachedLimits()&FindExceededLimits(inode.Quota, quota.sumWithReserves(quota.latest))
}

// GetReachedLimits returns what another site passes to AddReachedLimits for directory.
func (rollup *Rollup) GetReachedLimits(directory uint64) LimitSet {
	if quota := rollup.quotas[directory]; quota != nil {
		return quota.getReachedLimits()
	}
	return 0
}

// AddReachedLimits records that another site has confirmed limits of directory, so that a site to which its files move need not wait for a window.
func (rollup *Rollup) AddReachedLimits(directory uint64, limits LimitSet, now clock.Instant) {
	if quota := rollup.quotas[directory]; quota != nil && limits&^quota.reached != 0 {
		quota.reached |= limits
		rollup.pending.addDirectory(directory, now)
	}
}

// ListQuotas returns, sorted, the directories of this shard for which the site needs the other sites' totals.
func (rollup *Rollup) ListQuotas() []uint64 { return slices.Sorted(maps.Keys(rollup.quotas)) }

// SetPeerTotals records the answer of site for a directory of ListQuotas.
func (rollup *Rollup) SetPeerTotals(directory uint64, site uint32, totals state.Totals, now clock.Instant) {
	quota := rollup.quotas[directory]
	if quota == nil {
		return
	}
	quota.recordAnswer(site, totals)
	if _, isReserved := quota.reserves[site]; isReserved || quota.latest[site] != totals {
		quota.latest[site] = totals
		delete(quota.reserves, site)
		rollup.pending.addDirectory(directory, now)
	}
}

// ReserveShare records that site, one of siteCount, does not answer. It gets an equal share of what is free at the
// first such call. Each side of a cut reserves the shares of the others, so together they stay within the limit.
func (rollup *Rollup) ReserveShare(directory uint64, site uint32, siteCount int, now clock.Instant) {
	quota := rollup.quotas[directory]
	if quota == nil {
		return
	}
	if _, isReserved := quota.reserves[site]; isReserved {
		return
	}
	delete(quota.answers, site)
	used := sumTotals(state.Totals{}, quota.latest)
	quota.reserves[site] = state.Totals{
		ByteCount: max(0, int64(quota.limits.ByteLimit)-used.GetClampedBytes()) / int64(siteCount),
		FileCount: max(0, int64(quota.limits.FileLimit)-used.FileCount-used.DirectoryCount) / int64(siteCount),
	}
	rollup.pending.addDirectory(directory, now)
}

// RetainSites forgets the totals and the shares of the other sites for which isMember is false. No answer would replace them.
func (rollup *Rollup) RetainSites(isMember func(site uint32) bool, now clock.Instant) {
	isRemoved := func(site uint32, _ state.Totals) bool { return site != ownSite && !isMember(site) }
	for _, directory := range rollup.ListQuotas() {
		quota := rollup.quotas[directory]
		previousCount := len(quota.latest) + len(quota.reserves)
		maps.DeleteFunc(quota.latest, isRemoved)
		maps.DeleteFunc(quota.reserves, isRemoved)
		maps.DeleteFunc(quota.answers, func(site uint32, _ *peerAnswer) bool { return !isMember(site) })
		if len(quota.latest)+len(quota.reserves) != previousCount {
			rollup.pending.addDirectory(directory, now)
		}
	}
}
