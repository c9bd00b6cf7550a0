package protosim

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/server/multiraft/raftsim"
)

// gatewayFailoverTime is how long a link is down after the node that is its gateway fails.
const gatewayFailoverTime = time.Second

// fault starts a fault at a site and returns the function that ends it.
type fault func(*site) (undo func())

func (site *site) drawNode() *node { return drawElement(site.sim, site.nodes) }

func (site *site) drawPeer() uint32 {
	return (site.number+site.sim.random.Uint32N(site.sim.siteCount-1))%site.sim.siteCount + 1
}

// failGateway interrupts the links for which node is the gateway.
func (node *node) failGateway(kind string) {
	site, network := node.site, &node.site.sim.network
	site.sim.writeTrace("fault: %s node %d of site %d", kind, node.machine.Node, site.number)
	outbound, _ := network.listLinks(site.number)
	for _, carried := range outbound {
		if carried.to%nodesPerSite+1 == node.machine.Node {
			site.sim.loop.Schedule(gatewayFailoverTime, network.cutLinks(carried, link{carried.to, carried.from}))
		}
	}
}

func crashNode(failed *node) (undo func()) {
	failed.failGateway("crash")
	failed.crashProcess()
	return failed.startProcess
}

func pauseNode(failed *node) (undo func()) {
	process := failed.machine.Process
	if process == nil {
		return func() {}
	}
	failed.failGateway("pause")
	process.Pause()
	return process.Resume
}

func isolateNode(failed *node) (undo func()) {
	failed.failGateway("isolate")
	failed.setIsolated(true)
	return func() { failed.setIsolated(false) }
}

func crashRandomNode(site *site) (undo func())   { return crashNode(site.drawNode()) }
func pauseRandomNode(site *site) (undo func())   { return pauseNode(site.drawNode()) }
func isolateRandomNode(site *site) (undo func()) { return isolateNode(site.drawNode()) }

func transferLeadership(site *site) (undo func()) {
	leader, target := drawElement(site.sim, site.groups).leader, site.drawNode().machine.Node
	leader.process.Schedule(0, func() { leader.raftGroup.TransferLeadership(target) })
	return func() {}
}

func crashSite(site *site) (undo func()) {
	site.sim.writeTrace("fault: crash site %d", site.number)
	for _, node := range site.nodes {
		node.crashProcess()
	}
	return site.startNodes
}

func crashMajority(site *site) (undo func()) {
	survivor := site.drawNode()
	for _, node := range site.nodes {
		if node != survivor {
			crashNode(node)
		}
	}
	return site.startNodes
}

// slowDisks widens the window in which a crash loses a write.
func slowDisks(site *site) (undo func()) {
	setLatency := func(usual time.Duration) {
		for _, node := range site.nodes {
			node.machine.DiskLatency = raftsim.Latency{Usual: usual}
		}
	}
	setLatency(60 * time.Millisecond)
	return func() { setLatency(3 * time.Millisecond) }
}

// crashSiteAfterCommit cuts the power just after a commit, while slow disks are still writing.
func crashSiteAfterCommit(site *site) (undo func()) {
	defer slowDisks(site)()
	sim, group := site.sim, drawElement(site.sim, site.groups)
	sim.runFor(200 * time.Millisecond)
	publishedCount := group.publishedCount
	sim.loop.RunUntil(time.Second, func() bool { return group.publishedCount > publishedCount })
	return crashSite(site)
}

func fillDisks(site *site) (undo func()) {
	site.isFull = true
	return func() { site.isFull = false }
}

func jumpWallClock(site *site) (undo func()) {
	limit := drawElement(site.sim, []time.Duration{time.Minute, 1000 * time.Hour})
	site.drawNode().wallOffset = site.sim.drawDuration(2*limit) - limit
	return func() {}
}

func cutSite(site *site) (undo func()) { return site.sim.network.cutSite(site.number) }

func cutOutboundLinks(site *site) (undo func()) {
	outbound, _ := site.sim.network.listLinks(site.number)
	return site.sim.network.cutLinks(outbound...)
}

func cutInboundLinks(site *site) (undo func()) {
	_, inbound := site.sim.network.listLinks(site.number)
	return site.sim.network.cutLinks(inbound...)
}

func cutOneLink(site *site) (undo func()) {
	peer := site.drawPeer()
	return site.sim.network.cutLinks([]link{{site.number, peer}, {peer, site.number}}[:1+site.sim.random.IntN(2)]...)
}

func flapLinks(site *site) (undo func()) {
	sim, isEnded := site.sim, false
	period := sim.drawDuration(2*time.Second) + 50*time.Millisecond
	var flap func()
	flap = func() {
		if !isEnded {
			sim.loop.Schedule(sim.drawDuration(period), cutSite(site))
			sim.loop.Schedule(period, flap)
		}
	}
	flap()
	return func() { isEnded = true }
}

// changeMount calls change for a mount of site, if there is one.
func changeMount(site *site, kind string, change func(*mount) (undo func())) (undo func()) {
	local := slices.DeleteFunc(slices.Clone(site.sim.mounts), func(mount *mount) bool { return mount.site != site })
	if len(local) == 0 {
		return func() {}
	}
	failed := drawElement(site.sim, local)
	site.sim.writeTrace("fault: %s mount %d", kind, failed.id)
	return change(failed)
}

func pauseMount(site *site) (undo func()) {
	return changeMount(site, "pause", func(failed *mount) func() {
		failed.isPaused = true
		return failed.resumeProcess
	})
}

func isolateMount(site *site) (undo func()) {
	return changeMount(site, "isolate", func(failed *mount) func() {
		failed.isIsolated = true
		return func() { failed.isIsolated = false }
	})
}

func (load *workload) crashMount(site *site) (undo func()) {
	return changeMount(site, "crash", func(failed *mount) func() {
		if failed.crashProcess(); failed.id%2 == 0 { // The others lose their machine, and with it their watchdog.
			failed.reportExit()
		}
		return func() { load.startMount(site.number) }
	})
}

// degradeLinks makes all links lose, repeat and delay messages.
func (sim *simulation) degradeLinks(maxDelay time.Duration) (undo func()) {
	drawQuality := func(usual time.Duration) linkQuality {
		return linkQuality{
			latency: raftsim.Latency{
				Usual: usual, Tail: drawElement(sim, []time.Duration{200 * time.Millisecond, time.Second, maxDelay}), TailRate: drawElement(sim, []float64{0, 0.01, 0.1}),
			},
			lossRate: drawElement(sim, []float64{0.001, 0.01, 0.08}), duplicateRate: drawElement(sim, []float64{0, 0.02, 0.3}),
		}
	}
	setRaftRates := func(rate float64) {
		for _, site := range sim.sites {
			site.raft.LossRate, site.raft.DuplicateRate = rate, rate
		}
	}
	sim.network.lan, sim.network.wan = drawQuality(2*time.Millisecond), drawQuality(30*time.Millisecond)
	setRaftRates(drawElement(sim, []float64{0, 0.02}))
	return func() {
		sim.network.lan, sim.network.wan = defaultLANQuality, defaultWANQuality
		setRaftRates(0)
	}
}
