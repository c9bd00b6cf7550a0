package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func copyRows(source, destination *kv.Memory) {
	source.Scan(nil, nil, func(key, value []byte) bool {
		destination.Set(bytes.Clone(key), bytes.Clone(value))
		return true
	})
}

func TestShardThatHasLostAHandoffReportsARollback(t *testing.T) {
	for name, lostSite := range map[string]uint32{"source": 1, "destination": 2} {
		t.Run(name, func(t *testing.T) {
			world := newFuzzWorld(t, 1)
			source, destination := world.shards[0], world.shards[fuzzShardCount]
			lost, backup := world.shards[(lostSite-1)*fuzzShardCount], kv.NewMemory()
			copyRows(lost.rows, backup)
			world.Send(&pb.Message{
				From: &pb.Address{Site: 1, Mount: 1}, To: &pb.Address{Site: 1}, RequestId: 1, Fragment: fragment.RootID,
				Body: &pb.Message_Move{Move: &pb.Move{Fragments: []uint64{fragment.RootID}, DestinationSite: 2, Wait: true}},
			})
			runHeartbeats := func() {
				for range 20 {
					world.advanceTime(100 * time.Millisecond)
				}
			}
			runHeartbeats()
			if !state.NewView(destination.rows).IsOwned(fragment.RootID) || source.objectingSites|destination.objectingSites != 0 {
				t.Fatal("the root has not moved to site 2, or a shard has reported a rollback")
			}
			*lost.rows = *backup
			runHeartbeats()
			if expected := uint32(1) << (3 - lostSite); lost.objectingSites != expected || source.objectingSites|destination.objectingSites != expected {
				t.Errorf("objectingSites is %#b at site 1 and %#b at site 2, expected %#b at site %d only",
					source.objectingSites, destination.objectingSites, expected, lostSite)
			}
		})
	}
}
