package protosim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// group is one shard of one site, as the checks and the routers see it.
type group struct {
	site  *site
	shard uint32
	// commands has every command that any replica has applied. The first publishedCount of them have
	// been applied by a leader, and so may be visible. rows is the state after those.
	commands       []loggedCommand
	publishedCount int
	rows           *kv.Memory
	view           state.View

	// leader is the replica with the highest announced term. It may have failed since.
	leader *replica
	term   uint64
	held   []heldMessage
	// leasedMounts has the mounts that have got a lease since their last removal from the registry.
	leasedMounts map[uint64]bool
}

type loggedCommand struct {
	index   uint64
	encoded []byte
}

type heldMessage struct {
	message  *pb.Message
	deadline time.Duration
}

func newGroup(site *site, shard uint32) *group {
	rows := kv.NewMemory()
	return &group{site: site, shard: shard, rows: rows, view: state.NewView(rows), leasedMounts: map[uint64]bool{}}
}

// recordCommand checks that all replicas apply the same log.
func (group *group) recordCommand(index uint64, encoded []byte) {
	position, found := slices.BinarySearchFunc(group.commands, index, func(command loggedCommand, index uint64) int {
		return cmp.Compare(command.index, index)
	})
	if position == len(group.commands) {
		group.commands = append(group.commands, loggedCommand{index, encoded})
	} else if !found || !bytes.Equal(group.commands[position].encoded, encoded) {
		group.site.sim.reportViolation("committed command lost: replicas of shard %d of site %d differ at log index %d", group.shard, group.site.number, index)
	}
}

// publishCommands applies the recorded commands up to index to rows and to the model, and checks both.
func (group *group) publishCommands(index uint64) {
	sim := group.site.sim
	for ; group.publishedCount < len(group.commands) && group.commands[group.publishedCount].index <= index; group.publishedCount++ {
		logged, command := group.commands[group.publishedCount], new(pb.Command)
		if err := command.UnmarshalVT(logged.encoded); err != nil {
			panic(err)
		}
		result := state.ApplyInProgram(nextFormat, group.site.number, group.shard, group.rows, logged.index, logged.encoded).(*state.Result)
		if install := command.GetInstall(); install != nil {
			install.Deliver.Transfers = nil // They would only obscure the trace.
		}
		sim.hashEvent(logged.encoded)
		sim.writeTrace("apply shard%d.%d index %d %v => %v %v", group.site.number, group.shard, logged.index, command, result.Code, &pb.FragmentList{Fragments: result.Fragments})
		sim.noteStep()
		group.checkCommandFormat(result.Fragments)
		if command.GetRegistryBatch() != nil || command.GetChangeHolderRegistry() != nil {
			group.checkRegistry(result)
		}
		sim.checkOwners(group.shard, result.Fragments)
		sim.counts["handoff"] += min(len(command.GetRelease().GetCandidates()), len(result.Fragments))
		sim.countPaging(command, result.Fragments)
		if changes := command.GetApplyChanges(); changes != nil {
			sim.model.applyBatchedChanges(changes, result.AppliedChanges)
		}
		if draft := command.GetCreateDraft(); draft != nil {
			sim.model.addDraft(draft, result.Created)
		}
		if execute := command.GetExecute(); execute != nil && result.Code == pb.Code_CODE_OK && !result.IsDuplicate && !sim.isRecovering {
			sim.model.applyExecute(execute, result.Created)
		}
		sim.checkNewEntries(group)
	}
}

func (group *group) announceLeader(leader *replica, term uint64) {
	sim := group.site.sim
	if term < group.term {
		return // The replica was paused, and is about to learn that its term has ended.
	}
	group.publishCommands(^uint64(0))
	if encodeRows(leader.raftGroup.GetReader()) != encodeRows(group.rows) {
		sim.reportViolation("committed command lost: the leader of term %d of shard %d of site %d has other rows", term, group.shard, group.site.number)
	}
	group.leader, group.term = leader, term
	sim.loop.Schedule(sim.loop.DrawDelay(sim.network.lan.latency), func() {
		held := group.held
		group.held = nil
		for _, waiting := range held {
			if waiting.deadline > sim.loop.GetElapsedTime() {
				group.deliverMessage(waiting.message)
			}
		}
		for _, mount := range sim.mounts {
			if mount.site == group.site {
				mount.deliverAnnouncement(group.shard, group.getLeaderNode())
			}
		}
	})
}

// findReceiver returns the announced leader or, sometimes, a replica that has not noticed that it is deposed.
func (group *group) findReceiver() *replica {
	for _, node := range group.site.nodes {
		for _, other := range node.replicas {
			if other.group == group && other != group.leader && other.leader != nil && group.site.sim.network.lan.lossRate > 0 && group.site.sim.drawChance(0.3) {
				return other
			}
		}
	}
	return group.leader
}

func (group *group) deliverMessage(message *pb.Message) {
	switch receiver := group.findReceiver(); {
	case receiver == nil || receiver.leader == nil:
		group.held = append(group.held, heldMessage{message, group.site.sim.loop.GetElapsedTime() + holdTimeout})
	case !receiver.node.isIsolated:
		receiver.deliverMessage(message)
	}
}

func (replica *replica) deliverMessage(message *pb.Message) {
	replica.Post(func() {
		if replica.leader != nil {
			replica.leader.Receive(message)
			replica.runTimers()
		} else if message.From.Mount != 0 && message.From.Mount <= lease.MaxMountID && message.RequestId != 0 && message.GetReply() == nil && !replica.node.isIsolated {
			redirect := &pb.Reply{Code: pb.Code_CODE_NOT_LEADER, LeaderNode: replica.group.getLeaderNode(), Term: replica.group.term}
			replica.group.site.sim.network.sendOverNode(message.To.Site, replica.node.machine.Node, &pb.Message{
				From: message.To, To: message.From, RequestId: message.RequestId, IsPeriodic: message.IsPeriodic, Body: &pb.Message_Reply{Reply: redirect},
			})
		}
	})
}

func (node *node) getMountLink(id uint64) shard.MountLink {
	if slices.ContainsFunc(node.site.sim.mounts, func(mount *mount) bool { return mount.id == id && mount.IsConnected(node.machine.Node) }) {
		return shard.LinkOpen
	}
	return shard.LinkLost
}

func (node *node) receiveFromMount(message *pb.Message) {
	if node.machine.Process != nil && !node.isIsolated {
		node.fencedMounts.RecordMessage(message.From.Mount)
	}
	if message.GetNodeHeartbeat() != nil {
		node.receiveNodeHeartbeat(message)
		return
	}
	for _, replica := range node.replicas {
		if replica.group.shard == message.To.Shard && !node.isIsolated {
			replica.deliverMessage(message)
		}
	}
}

// getLeaderNode returns the node of the announced leader, or 0.
func (group *group) getLeaderNode() uint32 {
	if group.leader == nil {
		return 0
	}
	return group.leader.node.machine.Node
}

// getGroup returns the shard of id at this site.
func (site *site) getGroup(id uint64) *group { return site.groups[fragment.GetShard(id)] }
