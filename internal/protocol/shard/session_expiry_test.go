package shard

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
)

// leaderLeaseEnvironment implements only Now and HasLeaderLease.
type leaderLeaseEnvironment struct {
	clockEnvironment
	lapseEnd clock.Instant
}

func (env *leaderLeaseEnvironment) HasLeaderLease() bool { return env.now >= env.lapseEnd }

func TestSessionOutlastsALapseOfTheLeaderLease(t *testing.T) {
	start := clock.Instant(time.Hour)
	env := &leaderLeaseEnvironment{clockEnvironment{now: start}, start.Add(3 * lease.Duration)}
	term, table := &termContext{env: env, scheduler: task.NewScheduler(env.Now)}, lease.NewTable(1, 1)
	defer term.scheduler.Stop()
	leases, holder := &grantor{termContext: term, table: table, registry: &holderRegistry{termContext: term}}, lease.Holder{Site: 1, Mount: 1}
	for table.OpenSession(holder, start); table.GetSession(holder) != nil && env.now.Sub(start) < time.Minute; leases.expireSessions() {
		env.now = env.now.Add(lease.RenewalInterval)
	}
	if delay := env.now.Sub(env.lapseEnd); delay != 2*lease.RenewalInterval {
		t.Errorf("the session is closed %v after the end of the lapse, expected %v", delay, 2*lease.RenewalInterval)
	}
}
