package shard

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func TestRemovedSiteIsCutOffAfterAPause(t *testing.T) {
	env := &clockEnvironment{now: clock.Instant(time.Hour)}
	peers := newPeerSet(&termContext{env: env, config: Config{Site: 1, GetSiteSilence: func(uint32) time.Duration { return 0 }}})
	peers.detectPause()
	env.now = env.now.Add(fragment.RefusalTimeout)
	if peers.detectPause(); !peers.isCutOff(2) || peers.getSpace(2) != nil || peers.isUnreachable(1) {
		t.Error("a site without a peer is not cut off or has space, or the own site is unreachable")
	}
}
