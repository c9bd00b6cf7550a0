package raftsim

import (
	"testing"
	"time"
)

// starveSite stops each process for a random time of up to maxStop, after each run of 5 ms.
func (site *checkedSite) starveSite(maxStop time.Duration) {
	var stopProcess func(*Process)
	stopProcess = func(process *Process) {
		process.Pause()
		site.loop.Schedule(site.loop.DrawDelay(Latency{Usual: maxStop}), func() {
			process.Resume()
			site.loop.Schedule(5*time.Millisecond, func() { stopProcess(process) })
		})
	}
	for _, machine := range site.Machines {
		stopProcess(machine.Process)
	}
}

func (site *checkedSite) sumTerms() (sum uint64) {
	for _, group := range site.getStatus(1).Groups {
		sum += group.Term
	}
	return sum
}

func TestStallInAStarvedSiteCausesNoElection(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 6)
		site.loop.RunFor(10 * time.Second)
		expected := site.sumTerms()
		site.starveSite(60 * time.Millisecond)
		for _, machine := range site.Machines {
			site.loop.RunFor(5 * time.Second)
			site.IsolateNode(machine.Node)
			site.loop.RunFor(700 * time.Millisecond)
			site.HealLinks()
		}
		site.loop.RunFor(5 * time.Second)
		if termSum := site.sumTerms(); termSum != expected {
			site.failTest("the sum of the terms rose from %d to %d", expected, termSum)
		}
	})
}

func TestStarvedSiteDegradesANodeOnlyByALastingDelay(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 6)
		site.starveSite(25 * time.Millisecond)
		site.loop.RunFor(5 * time.Second)
		slow := site.GetMachine(1)
		slowFaults["slow disk"].inject(site, slow)
		isDegraded := func() bool { return len(site.listDegradedNodes()) > 0 }
		if site.loop.RunUntil(3*time.Second, isDegraded) {
			site.failTest("a burst has degraded the nodes %v", site.listDegradedNodes())
		}
		if !site.loop.RunUntil(15*time.Second, func() bool { return slow.Degradation != nil }) {
			site.failTest("a lasting delay has not degraded node 1")
		}
	})
}
