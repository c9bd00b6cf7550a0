package raftsim

import (
	"testing"
	"time"
)

func TestIdleGroupSendsOneHeartbeatPerRound(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startIdleSite(t, seed)
		site.heartbeatCount = 0
		if site.loop.RunFor(10 * time.Second); site.heartbeatCount < 90 || site.heartbeatCount > 110 {
			site.failTest("the leader sent %d heartbeats in 10 s, expected about 100", site.heartbeatCount)
		}
	})
}

func TestIdleGroupKeepsItsLeaseWhenAFollowerCrashes(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		for _, follower := range []uint32{2, 3} {
			site := startIdleSite(t, seed)
			site.GetMachine(follower).Crash()
			if site.loop.RunUntil(3*time.Second, func() bool { return site.findLeaseHolder(0) == nil }) {
				site.failTest("the lease lapsed after the crash of node %d", follower)
			}
		}
	})
}

func TestIdleGroupSurvivesAShortPauseAndFailsOverInTime(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startIdleSite(t, seed)
		term, leader := site.findLeaseHolder(0).leaderTerm, site.GetMachine(1)
		leader.Process.Pause()
		site.loop.RunFor(350 * time.Millisecond)
		leader.Process.Resume()
		site.loop.RunFor(time.Second + site.loop.DrawDelay(Latency{Usual: time.Second}))
		if holder := site.findLeaseHolder(0); holder == nil || holder.leaderTerm != term {
			site.failTest("a pause of 350 ms ended the leadership of term %d", term)
		}
		leader.Crash()
		site.waitUntil("another node holds the lease", 900*time.Millisecond, func() bool { return site.findLeaseHolder(0) != nil })
	})
}
