package raftsim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/health"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// detectionTimeout is the time after the start of a fault from which it must not delay commits.
const detectionTimeout = 3 * time.Second

// starveMachine pauses the process for stopDuration and runs it for runDuration, in turns, while *isActive is true.
func (site *checkedSite) starveMachine(machine *Machine, stopDuration, runDuration time.Duration, isActive *bool) {
	if *isActive {
		machine.Process.Pause()
		site.loop.Schedule(stopDuration, machine.Process.Resume)
		site.loop.Schedule(stopDuration+runDuration, func() { site.starveMachine(machine, stopDuration, runDuration, isActive) })
	}
}

type slowFault struct {
	cause pb.HealthCause
	// inject returns the function that ends the fault.
	inject func(*checkedSite, *Machine) func()
}

func replaceValue[Value any](field *Value, value Value) (restore func()) {
	previous := *field
	*field = value
	return func() { *field = previous }
}

func newStarvation(stopDuration, runDuration time.Duration) slowFault {
	return slowFault{pb.HealthCause_HEALTH_CAUSE_CPU, func(site *checkedSite, machine *Machine) func() {
		isActive := true
		site.starveMachine(machine, stopDuration, runDuration, &isActive)
		return func() { isActive = false }
	}}
}

func newSendDelay(latency Latency) slowFault {
	return slowFault{pb.HealthCause_HEALTH_CAUSE_NETWORK, func(_ *checkedSite, machine *Machine) func() {
		return replaceValue(&machine.SendLatency, latency)
	}}
}

// newLoss reports a loss of 5% on the paths for which selectEnd returns the faulty node.
func newLoss(selectEnd func(from, to uint32) uint32) slowFault {
	return slowFault{pb.HealthCause_HEALTH_CAUSE_LOSS, func(site *checkedSite, faulty *Machine) func() {
		for _, from := range site.Machines {
			var meter health.LossMeter
			for _, to := range site.config.Nodes {
				if meter.AddSegments(to, 1000, 0); selectEnd(from.Node, to) == faulty.Node || from.Conditions.LossRates[to] > 0 {
					meter.AddSegments(to, 0, 50)
				}
			}
			from.Conditions.LossRates = meter.FinishInterval()
		}
		return func() {
			for _, machine := range site.Machines {
				machine.Conditions.LossRates = nil
			}
		}
	}}
}

var slowFaults = map[string]slowFault{
	"slow disk": {pb.HealthCause_HEALTH_CAUSE_DISK, func(_ *checkedSite, machine *Machine) func() {
		return replaceValue(&machine.DiskLatency, Latency{Usual: 500 * time.Millisecond})
	}},
	"slow reads": {pb.HealthCause_HEALTH_CAUSE_READ, func(_ *checkedSite, machine *Machine) func() {
		return replaceValue(&machine.Conditions.ReadDelay, 400*time.Millisecond)
	}},
	"slow applies": {pb.HealthCause_HEALTH_CAUSE_APPLY, func(_ *checkedSite, machine *Machine) func() {
		return replaceValue(&machine.ApplyLatency, Latency{Usual: 400 * time.Millisecond})
	}},
	"write failure": {pb.HealthCause_HEALTH_CAUSE_WRITE_FAILURE, func(_ *checkedSite, machine *Machine) func() {
		return replaceValue(&machine.Conditions.WriteFailure, errors.New("injected"))
	}},
	"outbound loss":   newLoss(func(from, _ uint32) uint32 { return from }),
	"inbound loss":    newLoss(func(_, to uint32) uint32 { return to }),
	"network delay":   newSendDelay(Latency{Usual: 300 * time.Millisecond}),
	"retransmissions": newSendDelay(Latency{Tail: 600 * time.Millisecond, TailRate: 0.5}),
	"long stops":      newStarvation(1400*time.Millisecond, 100*time.Millisecond),
	"short stops":     newStarvation(180*time.Millisecond, 20*time.Millisecond),
}

func (site *checkedSite) listDegradedNodes() (nodes []uint32) {
	for _, machine := range site.Machines {
		if machine.Degradation != nil {
			nodes = append(nodes, machine.Node)
		}
	}
	return nodes
}

func TestSlowNodeGivesUpItsGroupsUntilItRecovers(t *testing.T) {
	for name, fault := range slowFaults {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, uint32(3+3*(seed%2)), 6)
				site.loop.RunFor(2*time.Second + site.loop.DrawDelay(Latency{Usual: time.Second}))
				slow := site.GetMachine(1)
				endFault := fault.inject(site, slow)
				site.loop.RunFor(detectionTimeout)
				if site.loop.RunUntil(20*time.Second, func() bool {
					for number := range site.groups {
						if holder := site.findLeaseHolder(number); holder == nil || holder.process.Machine == slow {
							return true
						}
					}
					return slow.Degradation == nil || slow.Degradation.Cause != fault.cause || len(site.listDegradedNodes()) != 1
				}) {
					site.failTest("nodes %v are degraded, node 1 by %v; expected only node 1, by %v, and other lease holders",
						site.listDegradedNodes(), slow.Degradation, fault.cause)
				}
				endFault()
				site.waitForConvergence()
			})
		})
	}
}

func TestFaultOfAllNodesDegradesAtMostOne(t *testing.T) {
	for name, fault := range slowFaults {
		if fault.cause == pb.HealthCause_HEALTH_CAUSE_WRITE_FAILURE {
			continue // Each node reports it.
		}
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, 3, 6)
				site.loop.RunFor(2 * time.Second)
				for _, machine := range site.Machines {
					fault.inject(site, machine)
				}
				site.loop.RunFor(detectionTimeout)
				if site.loop.RunUntil(20*time.Second, func() bool { return len(site.listDegradedNodes()) > 1 }) {
					site.failTest("nodes %v are degraded", site.listDegradedNodes())
				}
			})
		})
	}
}

func TestNothingElseDegradesANode(t *testing.T) {
	for name, inject := range map[string]func(*checkedSite){
		"no fault":        func(*checkedSite) {},
		"crash of a peer": func(site *checkedSite) { site.GetMachine(1).Crash() },
		"restart of both peers": func(site *checkedSite) {
			site.GetMachine(1).Crash()
			site.GetMachine(2).Crash()
			site.loop.Schedule(2*time.Second, func() { site.startNodes(1, 2) })
		},
		"one slow link": func(site *checkedSite) { site.CutLink(1, 2) },
		"short pause": func(site *checkedSite) {
			site.GetMachine(1).Process.Pause()
			site.loop.Schedule(400*time.Millisecond, site.GetMachine(1).Process.Resume)
		},
		"pause of all nodes": func(site *checkedSite) {
			for _, machine := range site.Machines {
				machine.Process.Pause()
				site.loop.Schedule(1500*time.Millisecond, machine.Process.Resume)
			}
		},
		"saturation by its own load": func(site *checkedSite) {
			site.GetMachine(1).Conditions.IsSaturated = true
			slowFaults["short stops"].inject(site, site.GetMachine(1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, 3, 6)
				site.loop.RunFor(2*time.Second + site.loop.DrawDelay(Latency{Usual: time.Second}))
				inject(site)
				if site.loop.RunUntil(10*time.Second, func() bool { return len(site.listDegradedNodes()) > 0 }) {
					node := site.listDegradedNodes()[0]
					site.failTest("node %d is degraded by %v", node, site.GetMachine(node).Degradation)
				}
			})
		})
	}
}

func TestTransferringNodeIsDegradedOnlyByALastingDelay(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 6)
		site.loop.RunFor(2 * time.Second)
		slow := site.GetMachine(1)
		slow.Conditions.IsTransferring = true
		slowFaults["slow disk"].inject(site, slow)
		isDegraded := func() bool { return slow.Degradation != nil }
		if site.loop.RunUntil(8*time.Second, isDegraded) {
			site.failTest("a burst has degraded node 1 by %v", slow.Degradation)
		}
		if !site.loop.RunUntil(4*time.Second+detectionTimeout, isDegraded) {
			site.failTest("a lasting delay has not degraded node 1")
		}
	})
}

func TestLastNodeOfABurstIsComparedWithTheDelaysThatAllHad(t *testing.T) {
	const burstDelay = 50 * time.Millisecond
	runSeeds(t, func(t *testing.T, seed uint64) {
		for lastDelay, isSlow := range map[time.Duration]bool{burstDelay: false, 16 * burstDelay: true} {
			site := startCheckedSite(t, seed, 3, 6)
			site.loop.RunFor(2 * time.Second)
			last, idleLatency := site.GetMachine(1), site.GetMachine(1).SendLatency
			setLoad := func(machine *Machine, isTransferring bool, latency Latency) {
				machine.Conditions.IsTransferring, machine.SendLatency = isTransferring, latency
			}
			for _, machine := range site.Machines {
				setLoad(machine, true, Latency{Usual: burstDelay})
			}
			site.loop.RunFor(8 * time.Second)
			for _, machine := range site.Machines {
				setLoad(machine, false, idleLatency)
			}
			setLoad(last, true, Latency{Usual: lastDelay})
			isDegraded := func() bool { return last.Degradation != nil }
			if site.loop.RunUntil(20*time.Second, isDegraded) != isSlow {
				site.failTest("node 1 has a delay of %v and the degradation %v; all had %v", lastDelay, last.Degradation, burstDelay)
			}
			if !site.loop.RunUntil(20*time.Second+detectionTimeout, isDegraded) {
				site.failTest("a lasting delay of %v has not degraded node 1", lastDelay)
			}
		}
	})
}

func TestSlowNodeReplacesOneThatIsRecovering(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 6)
		for _, machine := range site.Machines {
			endFault := slowFaults["long stops"].inject(site, machine)
			site.loop.RunFor(2 * detectionTimeout)
			if nodes := site.listDegradedNodes(); !slices.Equal(nodes, []uint32{machine.Node}) {
				site.failTest("nodes %v are degraded, expected node %d", nodes, machine.Node)
			}
			endFault()
			site.loop.RunFor(4 * time.Second)
		}
	})
}

func TestDegradedNodesLeadIfNoOtherCan(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 3)
		for _, machine := range site.Machines {
			slowFaults["write failure"].inject(site, machine)
		}
		site.loop.RunFor(time.Second)
		site.findLeaseHolder(0).process.Machine.Crash()
		site.waitForProgress(2 * time.Second)
	})
}

func TestElectionEndsWhileAllDisksAreSlow(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 6)
		for node := range uint32(3) {
			site.GetMachine(node + 1).DiskLatency = Latency{Usual: 700 * time.Millisecond}
		}
		site.loop.RunFor(5 * time.Second)
		site.findLeaseHolder(0).process.Machine.Crash()
		site.waitUntil("group 0 has a leader", 15*time.Second, func() bool { return site.findLeaseHolder(0) != nil })
	})
}
