package shard

import "sync/atomic"

// CacheBudget bounds the sum of the lease caches of the leaders that share it. One busy shard may
// use all of it. It is safe for concurrent use.
type CacheBudget struct {
	MaxBytes  int
	usedBytes atomic.Int64
}

// enforceCacheBudget shrinks the cache by the share by which all caches exceed the budget.
func (leader *Leader) enforceCacheBudget() {
	budget, usedBytes := leader.config.CacheBudget, leader.cache.GetUsedBytes()
	if total := leader.reportCacheUsage(usedBytes); total > budget.MaxBytes {
		leader.cache.Trim(int(float64(usedBytes) * float64(budget.MaxBytes) / float64(total)))
		leader.reportCacheUsage(leader.cache.GetUsedBytes())
	}
}

// reportCacheUsage returns the usage of all leaders.
func (leader *Leader) reportCacheUsage(usedBytes int) int {
	total := leader.config.CacheBudget.usedBytes.Add(int64(usedBytes - leader.reportedCacheBytes))
	leader.reportedCacheBytes = usedBytes
	return int(total)
}
