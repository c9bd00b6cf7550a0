package raftsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/server/multiraft/diskidentity"
)

var (
	currentDisk = diskidentity.DiskAssessment{IsCurrent: true}
	suspectDisk = diskidentity.DiskAssessment{IsSuspect: true}
)

func (site *checkedSite) crashNodes(nodes ...uint32) {
	for _, node := range nodes {
		site.GetMachine(node).Crash()
	}
}

// swapDisk stops node, and returns the disk that it had.
func (site *checkedSite) swapDisk(node uint32, disk *Disk, assessment diskidentity.DiskAssessment) *Disk {
	machine := site.GetMachine(node)
	previous := machine.Disk
	machine.Crash()
	machine.Disk, machine.Assessment = disk, assessment
	return previous
}

func (site *checkedSite) requireFounderIncarnation(nodes ...uint32) {
	site.test.Helper()
	for _, node := range nodes {
		if incarnation := site.getStatus(node).Incarnation; incarnation != 1 {
			site.failTest("node %d has incarnation %d, expected that it keeps its replicas", node, incarnation)
		}
	}
}

// backUpSite returns the disks of a stopped site, and a function that makes the checks expect their commands.
func (site *checkedSite) backUpSite() (disks map[uint32]*Disk, expectBackup func()) {
	site.crashNodes(site.config.Nodes...)
	disks, states := map[uint32]*Disk{}, []checkedGroup{}
	for _, machine := range site.Machines {
		disks[machine.Node] = machine.Disk.Clone()
	}
	for _, group := range site.groups {
		states = append(states, *group)
	}
	return disks, func() {
		for number, group := range site.groups {
			group.hashes, group.lastTerm = append([]uint64(nil), states[number].hashes...), states[number].lastTerm
		}
	}
}

func TestIntactDisksServeAfterAStartWithoutThem(t *testing.T) {
	for _, nodeCount := range []uint32{3, 5} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, nodeCount, nodeCount)
				site.loop.RunFor(2 * time.Second)
				disks := []*Disk{site.swapDisk(2, NewDisk(), diskidentity.DiskAssessment{}), site.swapDisk(3, NewDisk(), diskidentity.DiskAssessment{})}
				site.startNodes(2, 3)
				site.loop.RunFor(8 * time.Second)
				site.swapDisk(2, disks[0], diskidentity.DiskAssessment{})
				site.swapDisk(3, disks[1], diskidentity.DiskAssessment{})
				site.startNodes(2, 3)
				site.waitForConvergence()
				site.requireFounderIncarnation(site.config.Nodes...)
			})
		})
	}
}

func TestNodeThatMissedARestoreIsRebuilt(t *testing.T) {
	for name, restartOthers := range map[string]func(*checkedSite){
		"others keep running": func(*checkedSite) {},
		"others have restarted": func(site *checkedSite) {
			site.crashNodes(1, 2)
			site.startNodes(1, 2)
			site.waitForProgress(5 * time.Second)
		},
		"all start together": func(site *checkedSite) { site.crashNodes(1, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, 3, 3)
				backup, expectBackup := site.backUpSite()
				site.startNodes(1, 2, 3)
				site.loop.RunFor(3 * time.Second)
				site.swapDisk(3, site.GetMachine(3).Disk, currentDisk)
				site.swapDisk(1, backup[1], suspectDisk)
				site.swapDisk(2, backup[2], suspectDisk)
				expectBackup()
				site.beginGeneration(1, 2)
				site.startNodes(1, 2)
				site.loop.RunFor(15 * time.Second) // The generations pass those that node 3 remembers.
				site.GetMachine(1).Assessment, site.GetMachine(2).Assessment = diskidentity.DiskAssessment{}, diskidentity.DiskAssessment{}
				restartOthers(site)
				site.startNodes(1, 2)
				site.rebuildMissedNodes(3)
				site.waitForConvergence()
				site.requireFounderIncarnation(1, 2)
			})
		})
	}
}

func TestNodeThatWasPausedDuringARestoreDisturbsNobody(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 3)
		backup, expectBackup := site.backUpSite()
		site.startNodes(1, 2, 3)
		site.loop.RunFor(3 * time.Second)
		site.crashNodes(1, 2)
		site.loop.RunFor(50 * time.Millisecond) // Node 3 applies what it has.
		site.GetMachine(3).Process.Pause()
		site.swapDisk(1, backup[1], suspectDisk)
		site.swapDisk(2, backup[2], suspectDisk)
		site.loop.RunFor(time.Second)
		expectBackup()
		site.beginGeneration(1, 2)
		site.startNodes(1, 2)
		site.loop.RunFor(5 * time.Second)
		site.GetMachine(3).Process.Resume()
		site.rebuildMissedNodes(3)
		site.waitUntil("node 3 is rebuilt", 30*time.Second, func() bool {
			for _, node := range []uint32{1, 2} {
				if status := site.GetMachine(node).Process.Raft.GetIdentityStatus(); status.NeedsRenewal {
					site.failTest("node %d has status %+v", node, status)
				}
			}
			return site.isConverged()
		})
	})
}

// restoreSite runs change after a backup, and then puts the backup on the disks of nodes. It returns their previous disks.
func (site *checkedSite) restoreSite(change func(), nodes ...uint32) map[uint32]*Disk {
	backup, expectBackup := site.backUpSite()
	site.startNodes(site.config.Nodes...)
	site.loop.RunFor(3 * time.Second)
	change()
	abandoned, _ := site.backUpSite()
	for _, node := range nodes {
		site.swapDisk(node, backup[node], suspectDisk)
	}
	expectBackup()
	return abandoned
}

func TestNodeWithLaterReplicasThatMissedARestoreIsRebuilt(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 3)
		site.restoreSite(func() {
			site.swapDisk(3, NewDisk(), diskidentity.DiskAssessment{})
			site.startNodes(3)
			site.loop.RunFor(3 * time.Second)
			site.waitForConvergence()
		}, 1, 2)
		site.beginGeneration(1, 2)
		site.startNodes(1, 2)
		site.loop.RunFor(5 * time.Second)
		site.rebuildMissedNodes(3)
		site.waitForConvergence()
	})
}

func TestAbandonedDiskDoesNotStopARestoredSite(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 3)
		abandoned := site.restoreSite(func() {}, 1, 2, 3)
		site.startNodes(1, 2, 3)
		site.loop.RunFor(5 * time.Second)
		site.swapDisk(3, abandoned[3], diskidentity.DiskAssessment{IsSuspect: true, IsBehind: true})
		site.startNodes(3)
		site.loop.RunFor(time.Second)
		site.waitForConvergence()
		site.requireFounderIncarnation(1, 2)
	})
}

func TestAbandonedDiskWithALaterIncarnationDoesNotStopARestoredSite(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 3)
		abandoned := site.restoreSite(func() {
			site.swapDisk(3, NewDisk(), diskidentity.DiskAssessment{})
			site.startNodes(3)
			site.loop.RunFor(3 * time.Second)
			site.waitForConvergence()
		}, 1, 2, 3)
		site.startNodes(1, 2, 3)
		site.loop.RunFor(5 * time.Second)
		site.swapDisk(3, abandoned[3], diskidentity.DiskAssessment{IsSuspect: true, IsBehind: true})
		site.startNodes(3)
		site.loop.RunFor(time.Second)
		site.waitForConvergence()
		site.requireFounderIncarnation(1, 2)
	})
}

func TestRebuiltPeerDoesNotConfirmANodeThatMissedARestore(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 4, 1)
		site.crashNodes(4)
		site.startNodes(4) // Its peers record it, so the backup knows it.
		site.loop.RunFor(3 * time.Second)
		site.crashNodes(4)
		site.startNodes(4)
		site.loop.RunFor(3 * time.Second)
		site.restoreSite(func() {}, 1, 2, 3)
		site.startNodes(1, 2, 3)
		site.loop.RunFor(5 * time.Second)
		site.swapDisk(1, NewDisk(), diskidentity.DiskAssessment{})
		site.startNodes(1)
		site.loop.RunFor(5 * time.Second)
		for _, machine := range site.Machines {
			machine.IsSuspended = true // Node 4 would be rebuilt if its peers served.
		}
		site.startNodes(4)
		site.loop.RunFor(5 * time.Second)
		if site.GetMachine(4).Process.Raft.GetStatus().IsVerified {
			t.Fatal("the abandoned disk of node 4 is confirmed")
		}
	})
}

// The restore reverts whole machines. Their nodes do not know of it, so none tells node 4 that it has missed one.
func TestPeerWithANewDiskConfirmsNoNodeThatHasAConflict(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 4, 1)
		site.restoreSite(func() {}, 1, 2, 3)
		for _, machine := range site.Machines {
			machine.Assessment = diskidentity.DiskAssessment{}
		}
		site.startNodes(1, 2, 3)
		site.loop.RunFor(5 * time.Second)
		site.swapDisk(1, NewDisk(), diskidentity.DiskAssessment{})
		site.startNodes(1)
		site.waitUntil("the renewal of node 1", 30*time.Second, func() bool { return site.getStatus(1).IsVerified })
		for _, machine := range site.Machines {
			machine.IsSuspended = true // Node 4 would be rebuilt if its peers served.
		}
		site.startNodes(4)
		if site.loop.RunUntil(10*time.Second, func() bool { return site.getStatus(4).IsVerified }) {
			t.Fatal("the abandoned disk of node 4 is confirmed")
		}
	})
}

func TestSiteThatHasJustServedIgnoresAnUnknownNodeThatMissedItsRestore(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 4, 1)
		site.restoreSite(func() {}, 1, 2, 3)
		site.startNodes(1, 2, 3)
		areAllServing := func() bool {
			return !slices.ContainsFunc(site.Machines[:3], func(machine *Machine) bool { return !machine.Process.Raft.GetIdentityStatus().IsServing })
		}
		for stepCount := 0; stepCount < 10_000 && !areAllServing(); stepCount++ {
			site.loop.RunFor(time.Millisecond)
		}
		site.startNodes(4)
		if site.loop.RunFor(5 * time.Second); !areAllServing() {
			t.Fatal("a restored node has stopped serving")
		}
	})
}

func TestLateCopyJoinsCopiesThatAlreadyServe(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 5, 3) // Group 0 is on 1 2 3, group 1 on 2 3 4, and group 2 on 3 4 5.
		site.restoreSite(func() {}, 1, 2, 3, 4, 5)
		site.startNodes(4, 5)
		site.loop.RunFor(6 * time.Second)
		site.startNodes(1, 2)
		site.waitForProgress(10 * time.Second)
	})
}

func TestRevertedMachineWritesNothingToALaggingVoterBeforeTheAdmission(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		site.crashNodes(3)
		site.loop.RunFor(2 * time.Second)
		oldDisk := site.GetMachine(1).Disk.Clone()
		site.loop.RunFor(2 * time.Second)
		site.crashNodes(2)
		site.swapDisk(1, oldDisk, diskidentity.DiskAssessment{})
		for _, machine := range site.Machines {
			machine.IsSuspended, machine.NeedsAdmission = true, true
		}
		site.startNodes(1, 3)
		site.requireNoCommit(8 * time.Second)
		site.crashNodes(1)
		site.GetMachine(2).IsSuspended, site.GetMachine(3).IsSuspended = false, false
		site.startNodes(2)
		site.waitForProgress(10 * time.Second)
	})
}

func TestSuspendedMajorityOfOldDisksLeavesTheCurrentDisksIntact(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 3)
		backup, expectBackup := site.backUpSite()
		site.startNodes(1, 2, 3)
		site.loop.RunFor(3 * time.Second)
		current, expectCurrent := site.backUpSite()
		for _, node := range []uint32{1, 2} {
			site.swapDisk(node, backup[node], suspectDisk)
			site.GetMachine(node).IsSuspended = true
		}
		expectBackup()
		site.startNodes(1, 2)
		site.waitForProgress(5 * time.Second)
		site.startNodes(3)
		site.loop.RunFor(10 * time.Second)
		site.requireFounderIncarnation(1, 2, 3)

		for _, node := range []uint32{1, 2} {
			site.swapDisk(node, current[node], currentDisk)
			site.GetMachine(node).IsSuspended = false
		}
		expectCurrent()
		site.startNodes(1, 2)
		site.waitForConvergence()
		site.requireFounderIncarnation(1, 2, 3)
	})
}

func TestUnadmittedCopyFormsNoMajorityWithAnAdmittedNode(t *testing.T) {
	for name, endWait := range map[string]func(*Machine){
		"admitted": func(machine *Machine) { machine.IsSuspended = false },
		"accepted": func(machine *Machine) { machine.Process.Raft.AcceptDisk() },
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, 3, 1)
				copied := site.GetMachine(3)
				site.crashNodes(3)
				site.swapDisk(3, copied.Disk.Clone(), suspectDisk)
				copied.IsSuspended = true
				site.startNodes(3)
				if site.loop.RunFor(3 * time.Second); !site.getStatus(3).IsVerified {
					t.Fatal("the copied disk of node 3 is not verified")
				}
				site.crashNodes(2)
				site.requireNoCommit(10 * time.Second)
				endWait(copied)
				site.waitForProgress(10 * time.Second)
			})
		})
	}
}

func TestOldCopyFormsNoMajorityWithANodeThatIsOlder(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		site.crashNodes(3)
		site.loop.RunFor(2 * time.Second)
		oldDisk := site.GetMachine(2).Disk.Clone()
		site.loop.RunFor(2 * time.Second) // Only nodes 1 and 2 store these commands.
		site.crashNodes(1)
		site.swapDisk(2, oldDisk, suspectDisk)
		site.startNodes(2, 3)
		site.requireNoCommit(10 * time.Second)
		site.startNodes(1)
		site.waitForConvergence()
	})
}

func TestRollbackThatNoPeerRemembersLosesNoCommand(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		site.loop.RunFor(time.Second)
		site.IsolateNode(3)
		site.loop.RunFor(200 * time.Millisecond)
		oldDisk, commandCount := site.GetMachine(2).Disk.Clone(), len(site.groups[0].hashes)
		site.waitUntil("nodes 1 and 2 commit a command", time.Second, func() bool { return len(site.groups[0].hashes) > commandCount })
		site.crashNodes(1, 3)
		site.swapDisk(2, oldDisk, diskidentity.DiskAssessment{IsSuspect: true, IsBehind: true})
		site.HealLinks()
		site.startNodes(1, 2, 3)
		site.loop.RunFor(300 * time.Millisecond)
		site.IsolateNode(1)
		site.requireNoCommit(5 * time.Second)
		site.HealLinks()
		site.waitForConvergence()
	})
}

func TestRestartIgnoresNodesWithoutReplicas(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 6, 1)
		site.crashNodes(site.config.Nodes...)
		site.startNodes(1, 2)
		site.waitForProgress(4 * time.Second)
	})
}

// The harness fails if a command is lost or differs, and the site must converge once each node has its current disk.
func TestRandomStartsOnWrongDisks(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			site := startCheckedSite(t, seed, 3+uint32(seed%3), 4)
			random, backup := site.loop.Random, map[uint32]*Disk{}
			for _, machine := range site.Machines {
				backup[machine.Node] = machine.Disk.Clone()
			}
			site.loop.RunFor(3 * time.Second)
			// parkedDisks has the last disk with which each node has been verified, while it runs on another one.
			parkedDisks, oldNode := map[uint32]*Disk{}, site.config.Nodes[random.IntN(len(site.Machines))]
			site.loop.AfterEvent = func() {
				site.checkLeases()
				for node := range parkedDisks {
					if process := site.GetMachine(node).Process; process != nil && process.Raft.GetIdentityStatus().VerifiedRunID != 0 {
						delete(parkedDisks, node)
						site.GetMachine(node).Assessment = diskidentity.DiskAssessment{}
					}
				}
			}
			restoreDisk := func(node uint32) {
				if disk := parkedDisks[node]; disk != nil {
					delete(parkedDisks, node)
					site.swapDisk(node, disk, diskidentity.DiskAssessment{})
				}
			}
			for range 60 {
				switch node := site.config.Nodes[random.IntN(len(site.Machines))]; random.IntN(4) {
				case 0:
					restoreDisk(node)
					if node == oldNode {
						parkedDisks[node] = site.swapDisk(node, backup[node].Clone(), suspectDisk)
					} else {
						parkedDisks[node] = site.swapDisk(node, NewDisk(), diskidentity.DiskAssessment{IsEmptied: true})
					}
					site.startNodes(node)
				case 1:
					site.crashNodes(node)
				default:
					restoreDisk(node)
					site.startNodes(node)
				}
				site.loop.RunFor(site.loop.DrawDelay(Latency{Usual: 600 * time.Millisecond, Tail: 4 * time.Second, TailRate: 0.2}))
			}
			for _, node := range site.config.Nodes {
				restoreDisk(node)
			}
			site.startNodes(site.config.Nodes...)
			site.waitForConvergence()
			site.waitForProgress(5 * time.Second)
		})
	}
}
