package shard

import "sync/atomic"

// CacheBudget bounds the sum of the lease caches of the leaders that share it. One busy shard may
// use all of it. It is safe for concurrent use.
type CacheBudget struct {
	MaxBytes  int
	usedBytes atomic.Int64
}

// enforceCacheBudget shrinks the cache by the share by which all caches exceed the budget.
func (proxy *siteCache) enforceCacheBudget() {
	budget, usedBytes := proxy.config.CacheBudget, proxy.cache.GetUsedBytes()
	if total := proxy.reportCacheUsage(usedBytes); total > budget.MaxBytes {
		proxy.cache.Trim(int(float64(usedBytes) * float64(budget.MaxBytes) / float64(total)))
		proxy.reportCacheUsage(proxy.cache.GetUsedBytes())
	}
}

// reportCacheUsage returns the usage of all leaders.
func (proxy *siteCache) reportCacheUsage(usedBytes int) int {
	total := proxy.config.CacheBudget.usedBytes.Add(int64(usedBytes - proxy.reportedCacheBytes))
	proxy.reportedCacheBytes = usedBytes
	return int(total)
}
