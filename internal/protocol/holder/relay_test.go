package holder

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestSilentRelayIsAbandonedUnlessItMayBeWaitingForTheWAN(t *testing.T) {
	for _, avoidsWAN := range []bool{true, false} {
		site := newFixture(t)
		site.startRead(testDirectory)
		request := site.takeRequest()
		site.sendGrants(request, makeGrant(testDirectory, 1, 1))
		site.sendReply(request, &pb.Reply{RelayNode: 2})
		site.Go(func() {
			_, _ = site.session.Load(context.Background(), &pb.Load{Fragments: []uint64{testFile}, AvoidsWan: avoidsWAN}, pb.Class_CLASS_PREFETCH)
		})
		if site.scheduler.Run(); site.takeRequest().To.Node != 2 {
			t.Fatal("the load did not follow the hint")
		}
		for _, elapsed := range []time.Duration{relaySilenceTimeout, relayRequestTimeout} {
			site.elapsed = elapsed
			site.session.runTick(tick{now: site.Now()})
			site.scheduler.Run()
			isAtLeader := slices.ContainsFunc(site.sent, func(sent *pb.Message) bool { return sent.GetLoad() != nil && sent.To.Node == 0 })
			if expected := avoidsWAN || elapsed == relayRequestTimeout; isAtLeader != expected {
				t.Errorf("avoids_wan is %t: after %v the leader has the load: %t, expected %t", avoidsWAN, elapsed, isAtLeader, expected)
			}
		}
	}
}
