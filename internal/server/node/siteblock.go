package node

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// siteBlock stops the node's shard messages to and from some sites while "site remove" lists what only those have.
// It is a lease in memory, so an interrupted command blocks nothing for long.
type siteBlock struct {
	mutex   sync.Mutex
	current atomic.Pointer[blockLease]
}

type blockLease struct {
	// id changes whenever a message of the sites in the bit set siteMask may have passed.
	id       uint64
	siteMask uint32
	expiry   clock.Instant
}

func (block *siteBlock) isBlocked(site uint32) bool {
	lease := block.current.Load()
	return lease != nil && lease.siteMask&(1<<site) != 0 && clock.Now() < lease.expiry
}

// setSites blocks exactly the sites in the bit set siteMask for admin.SiteBlockDuration, and returns pb.AdminResponse.block_id.
func (block *siteBlock) setSites(siteMask uint32) (blockID uint64) {
	block.mutex.Lock()
	defer block.mutex.Unlock()
	next := &blockLease{id: rand.Uint64() | 1, siteMask: siteMask, expiry: clock.Now().Add(admin.SiteBlockDuration)}
	previous := block.current.Load()
	if previous != nil && previous.siteMask == siteMask && clock.Now() < previous.expiry {
		next.id = previous.id
	}
	block.current.Store(next)
	return next.id
}
