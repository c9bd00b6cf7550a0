package holder

import (
	"math"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// One pass over the shards evicts the fragments whose age is within 1/trimAgeDivisor of the highest.
const trimAgeDivisor = 8

// trimCaches evicts excessBytes of about the least recently used fragments of all shards. An equal share
// of each shard would include the root, which all mounts would then keep reading from one node.
func (session *Session) trimCaches(excessBytes int, now clock.Instant) {
	for cutoff := clock.Instant(math.MinInt64); excessBytes > 0; {
		oldestUse := clock.Instant(math.MaxInt64)
		for shard := range session.iterateShards {
			shard.mutex.Lock()
			lastUse, found := shard.cache.GetOldestUse()
			for ; found && lastUse <= cutoff && excessBytes > 0; lastUse, found = shard.cache.GetOldestUse() {
				usedBytes := shard.cache.GetUsedBytes()
				shard.cache.Trim(usedBytes - 1)
				excessBytes -= usedBytes - shard.cache.GetUsedBytes()
			}
			shard.mutex.Unlock()
			if found {
				oldestUse = min(oldestUse, lastUse)
			}
		}
		if oldestUse == math.MaxInt64 {
			return
		}
		cutoff = oldestUse + max(now-oldestUse, 0)/trimAgeDivisor
	}
}
