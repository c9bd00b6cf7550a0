package prefetch

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestReplayRecoversFromTheLossOfAllLeases(t *testing.T) {
	t.Parallel()
	fs, assets := buildLibrary(300), rand.New(rand.NewPCG(2, 0)).Perm(300)
	first := newModel(fs)
	first.loadScene(1, "show/shots/a/scene", assets)
	first.runFor(2 * recordingPause)

	second, hasLostLeases := newModel(fs), false
	second.startTransfer(pb.Class_CLASS_CONTROL, 0, func() {
		clear(second.hasData)
		hasLostLeases = true
	}).readyAt = second.now.Add(2 * time.Second)
	delay, _ := second.loadScene(1, "show/shots/a/scene", assets)
	if !hasLostLeases {
		t.Fatal("the load ended before the leases were lost")
	}
	requireAtMost(t, "the delay of the handover", delay, 20*roundTrip)
}

func TestGuessesRecoverFromTheLossOfAllLeases(t *testing.T) {
	t.Parallel()
	sim := newModel(buildLibrary(300))
	sim.startTransfer(pb.Class_CLASS_CONTROL, 0, func() { clear(sim.hasData) }).readyAt = sim.now.Add(4 * time.Second)
	delay, _ := sim.loadScene(1, "show/shots/a/scene", rand.New(rand.NewPCG(2, 0)).Perm(300))
	requireAtMost(t, "the delay of the unseen scene", delay, 15*time.Second)
}

func TestGuessesRecoverFromTheLossOfOneNodesLeasesWhileRequestsAreInFlight(t *testing.T) {
	t.Parallel()
	for _, lossTime := range []time.Duration{2 * time.Second, 5 * time.Second} {
		sim := newModel(buildLibrary(1000))
		sim.plan.inFlightCount++ // A request that a busy node has queued.
		sim.startTransfer(pb.Class_CLASS_CONTROL, 0, func() {
			maps.DeleteFunc(sim.hasData, func(id uint64, _ bool) bool { return fragment.GetShard(id)%3 == 0 })
		}).readyAt = sim.now.Add(lossTime)
		delay, _ := sim.loadScene(1, "show/shots/a/scene", rand.New(rand.NewPCG(2, 0)).Perm(1000)[:300])
		requireAtMost(t, "the delay of the unseen scene", delay, 10*time.Second)
	}
}
