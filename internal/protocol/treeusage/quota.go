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

// quotaState is what this site knows of the other sites' use of one quota.
type quotaState struct {
	limits *pb.Quota
	// peers has the latest answer of each site. reserves has the share of each site that has not answered since.
	peers, reserves map[uint32]state.Totals
}

// updateQuota keeps the state while inode is nil, so that the renewal of a pin forgets no reserve.
func (rollup *Rollup) updateQuota(directory uint64, inode *pb.Inode) {
	quota := rollup.quotas[directory]
	switch {
	case inode.GetQuota() != nil && quota != nil:
		quota.limits = inode.Quota
	case inode.GetQuota() != nil:
		rollup.quotas[directory] = &quotaState{inode.Quota, map[uint32]state.Totals{}, map[uint32]state.Totals{}}
	case inode != nil || rollup.totals[directory].IsZero():
		delete(rollup.quotas, directory)
	}
}

func sumTotals(sum state.Totals, bySite map[uint32]state.Totals) state.Totals {
	for _, totals := range bySite {
		sum = sum.Add(totals)
	}
	return sum
}

// findExceededLimits returns the limits of quota that used has reached. Directories count as files.
func findExceededLimits(quota *pb.Quota, used state.Totals) (exceeded LimitSet) {
	if quota.ByteLimit != 0 && used.ByteCount >= int64(quota.ByteLimit) {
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
	if inode.GetQuota() == nil {
		return exceeded
	}
	used := rollup.totals[inode.Id]
	if quota := rollup.quotas[inode.Id]; quota != nil {
		used = sumTotals(sumTotals(used, quota.peers), quota.reserves)
	}
	return exceeded | findExceededLimits(inode.Quota, used)
}

// ListQuotas returns, sorted, the directories of this shard for which the site needs the other sites' totals.
func (rollup *Rollup) ListQuotas() []uint64 { return slices.Sorted(maps.Keys(rollup.quotas)) }

// SetPeerTotals records the answer of site for a directory of ListQuotas.
func (rollup *Rollup) SetPeerTotals(directory uint64, site uint32, totals state.Totals, now clock.Instant) {
	quota := rollup.quotas[directory]
	if quota == nil {
		return
	}
	if _, isReserved := quota.reserves[site]; isReserved || quota.peers[site] != totals {
		quota.peers[site] = totals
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
	used := sumTotals(rollup.totals[directory], quota.peers)
	quota.reserves[site] = state.Totals{
		ByteCount: max(0, int64(quota.limits.ByteLimit)-used.ByteCount) / int64(siteCount),
		FileCount: max(0, int64(quota.limits.FileLimit)-used.FileCount-used.DirectoryCount) / int64(siteCount),
	}
	rollup.pending.addDirectory(directory, now)
}
