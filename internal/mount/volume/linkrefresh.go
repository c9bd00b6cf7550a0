package volume

import (
	"math"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// linkRefreshInterval is half that in which a shard learns the capacity of a link.
const linkRefreshInterval = 250 * time.Millisecond

// refreshLinks asks the local shard of file for the current estimates of the links, unless that has just been done. It does
// not wait. Otherwise only metadata brings them, and a long stream would keep the window of the estimate at its open.
func (volume *Volume) refreshLinks(file uint64) {
	next := volume.nextLinkRefresh.Load()
	if int64(clock.Now()) < next || !volume.nextLinkRefresh.CompareAndSwap(next, math.MaxInt64) {
		return
	}
	go func() {
		// The session records the estimates of each reply. After a failure, the earlier ones remain.
		_, _ = volume.session.Call(volume.background, &pb.Message{Fragment: file, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Inspect{Inspect: &pb.Inspect{ListsLinks: true}}})
		volume.nextLinkRefresh.Store(int64(clock.Now().Add(linkRefreshInterval)))
	}()
}
