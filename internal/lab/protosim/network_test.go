package protosim

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/raftsim"
)

// holdTimeout is how long a node keeps a message for a shard without a leader.
const holdTimeout = time.Second

// linkQuality applies to each message independently, so the latency also reorders.
type linkQuality struct {
	latency                 raftsim.Latency
	lossRate, duplicateRate float64
}

var (
	defaultLANQuality = linkQuality{latency: raftsim.Latency{Usual: time.Millisecond}}
	defaultWANQuality = linkQuality{latency: raftsim.Latency{Usual: 3 * time.Millisecond}}
)

type link struct{ from, to uint32 }

// network carries pb.Message values. A link that is cut has no relay: it stands for the case in
// which the gateways find no route.
type network struct {
	sim      *simulation
	lan, wan linkQuality
	delays   map[link]time.Duration
	// cutCounts has the number of faults that cut each directed link.
	cutCounts map[link]int
	// cutTimes has the start of each link's latest cut.
	cutTimes map[link]time.Duration
	// isDropped, if set, selects messages to lose.
	isDropped func(*pb.Message) bool
}

func newNetwork(sim *simulation) network {
	created := network{sim: sim, lan: defaultLANQuality, wan: defaultWANQuality, delays: map[link]time.Duration{}, cutCounts: map[link]int{}, cutTimes: map[link]time.Duration{}}
	for from := uint32(1); from <= sim.siteCount; from++ {
		for to := from + 1; to <= sim.siteCount; to++ {
			delay := sim.oneWayDelay
			if delay == 0 {
				delay = 20*time.Millisecond + sim.drawDuration(55*time.Millisecond)
			}
			created.delays[link{from, to}], created.delays[link{to, from}] = delay, delay
		}
	}
	return created
}

func (network *network) isCut(from, to uint32) bool { return network.cutCounts[link{from, to}] > 0 }

// getSilence returns for how long the gateways of two sites have had no round trip.
func (network *network) getSilence(from, to uint32) (silence time.Duration) {
	for _, direction := range []link{{from, to}, {to, from}} {
		if network.cutCounts[direction] > 0 {
			silence = max(silence, network.sim.loop.GetElapsedTime()-network.cutTimes[direction])
		}
	}
	return silence
}

// cutLinks loses all messages on links, including those in flight, until heal is called.
func (network *network) cutLinks(links ...link) (heal func()) {
	network.sim.writeTrace("fault: cut %v", links)
	for _, cut := range links {
		if network.cutCounts[cut]++; network.cutCounts[cut] == 1 {
			network.cutTimes[cut] = network.sim.loop.GetElapsedTime()
		}
	}
	return func() {
		network.sim.writeTrace("fault: heal %v", links)
		for _, cut := range links {
			network.cutCounts[cut]--
		}
	}
}

// listLinks returns the links from and to site.
func (network *network) listLinks(site uint32) (outbound, inbound []link) {
	for other := uint32(1); other <= network.sim.siteCount; other++ {
		if other != site {
			outbound, inbound = append(outbound, link{site, other}), append(inbound, link{other, site})
		}
	}
	return outbound, inbound
}

func (network *network) cutSite(site uint32) (heal func()) {
	return network.cutLinks(slices.Concat(network.listLinks(site))...)
}

func isHeartbeat(message *pb.Message) bool {
	return message.GetHeartbeat() != nil || message.GetReply().GetTerm() != 0 || message.GetNodeHeartbeat() != nil || message.GetNodeRenewal() != nil
}

// sendMessage sends message from sourceSite, which differs from message.From.Site after a forward.
func (network *network) sendMessage(sourceSite uint32, message *pb.Message) {
	network.sendOverNode(sourceSite, 0, message)
}

// sendOverNode is sendMessage that names the node at the other end of a mount's connection.
func (network *network) sendOverNode(sourceSite, node uint32, message *pb.Message) {
	sim, encoded, to := network.sim, state.Encode(message), message.To.Site
	sim.hashEvent(encoded)
	if !isHeartbeat(message) {
		sim.noteStep()
	}
	quality := network.lan
	if to != sourceSite {
		quality = network.wan
	}
	copyCount := 1
	if sim.drawChance(quality.duplicateRate) {
		copyCount++
	}
	for range copyCount {
		if network.isCut(sourceSite, to) || sim.drawChance(quality.lossRate) || network.isDropped != nil && network.isDropped(message) {
			sim.traceMessage("lose", message)
			continue
		}
		sim.traceMessage("send", message)
		sim.loop.Schedule(network.delays[link{sourceSite, to}]+sim.loop.DrawDelay(quality.latency), func() {
			if !network.isCut(sourceSite, to) {
				network.deliverMessage(node, decodeMessage(encoded))
			}
		})
	}
}

func (network *network) deliverMessage(node uint32, message *pb.Message) {
	sim := network.sim
	sim.traceMessage("receive", message)
	switch to := message.To; {
	case to.Mount > lease.MaxMountID || to.Node != 0 && message.From.Mount != 0:
		sim.getSite(to.Site).nodes[max(to.Node, lease.GetRelayNode(to.Mount))-1].deliverToRelay(message)
	case to.Mount != 0:
		if index := slices.IndexFunc(sim.mounts, func(mount *mount) bool { return mount.id == to.Mount }); index >= 0 {
			sim.mounts[index].deliverMessage(node, message)
		}
	case to.Node == discarderNode:
		sim.trash.discarders[to.Site].receiveReply(message)
	case to.Node != 0:
		sim.extents.receiveVerdicts(message)
	case message.From.Mount != 0 && node != 0:
		sim.getSite(to.Site).nodes[node-1].receiveFromMount(message)
	default:
		sim.getSite(to.Site).groups[to.Shard].deliverMessage(message)
	}
}
