package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	// recoveryStepTimeout allows for the copies of extents that a step may make.
	recoveryStepTimeout = 30 * time.Minute
	// leaderLossTimeout ends a step at a shard that serves nothing. It allows for a site that has waited for the lost one to start.
	leaderLossTimeout = 15 * time.Second
	// removalCheckInterval is the time between the questions to a silent site, and their timeout.
	removalCheckInterval = time.Second
)

func (node *Node) isSiteRemoved(site uint32) bool {
	return node.getConfig().GetRemovedSite(site) != nil
}

// getVerifiedRemovals returns the bit set of the removed sites, or 0 while the node's site map may be from an abandoned history.
func (node *Node) getVerifiedRemovals() uint32 {
	if !sharesMap(node.identity.Load()) {
		return 0
	}
	return node.getConfig().GetRemovedSiteMask()
}

// recoverShard passes a step of a recovery to the shard's leader.
func (node *Node) recoverShard(ctx context.Context, request *pb.ShardRecovery) (*pb.AdminResponse, error) {
	if err := node.router.checkShard(request.GetShard()); err != nil {
		return nil, err
	}
	// The site map that removed the sites may still be on its way to this node.
	removedSites, deadline := request.GetRecover().GetRemovedSites(), clock.Now().Add(leaderTimeout)
	for removedSites == 0 || removedSites&^node.getVerifiedRemovals() != 0 {
		if removedSites == 0 || clock.Now() > deadline || clock.SleepFor(ctx, leadershipPollInterval) != nil {
			return nil, fmt.Errorf("%s has not recorded the removal of the sites in the bit set %#x: repeat \"roamfs site remove\"", node.getSiteName(node.site), removedSites)
		}
	}
	message := &pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Recover{Recover: request.Recover}}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(node.waitForLeaderLoss(ctx, request.Shard)) }()
	reply, err := node.auditor.callShard(ctx, request.Shard, message, recoveryStepTimeout)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	if reply.Code != pb.Code_CODE_OK {
		return nil, fmt.Errorf("%v: %s", reply.Code, describeFailure(reply))
	}
	return &pb.AdminResponse{Recovery: reply.Recovery}, nil
}

// waitForLeaderLoss returns an error once no leader of shard has answered for leaderLossTimeout, or ctx has ended.
func (node *Node) waitForLeaderLoss(ctx context.Context, shard uint32) error {
	// No reference follows this one, so the read costs nothing.
	read := &pb.FsckRead{Shard: shard, AfterReference: &pb.Reference{Holder: math.MaxUint64}}
	for answeredAt := clock.Now(); clock.Now().Sub(answeredAt) < leaderLossTimeout; {
		if err := clock.SleepFor(ctx, time.Second); err != nil {
			return err
		}
		readContext, cancel := context.WithTimeout(ctx, leaderTimeout)
		if _, err := node.callLeader(readContext, shard, &pb.AdminRequest{Site: node.site, Kind: &pb.AdminRequest_ReadShard{ReadShard: read}}); err == nil {
			answeredAt = clock.Now()
		}
		cancel()
	}
	return fmt.Errorf("no leader has answered for %v: check \"roamfs status\"", leaderLossTimeout)
}

func describeFailure(reply *pb.Reply) string {
	if reply.Detail == "" && reply.Errno != 0 {
		return syscall.Errno(reply.Errno).Error()
	}
	return reply.Detail
}

// watchRemoval suspends the site once another site answers that it was removed. The gateways of that
// site ignore this one, so it asks each silent site directly.
func (node *Node) watchRemoval(ctx context.Context) {
	for delay := removalCheckInterval / 2; clock.SleepFor(ctx, delay) == nil && !node.admission.isOutdated(); delay = removalCheckInterval {
		var questions sync.WaitGroup
		for _, site := range node.getConfig().Sites {
			if site.Number != node.site && len(site.Nodes) > 0 && node.gateway.GetSilence(site.Number) >= delay {
				questions.Go(func() { node.askAboutRemoval(ctx, site.Number, site.Nodes[rand.IntN(len(site.Nodes))]) })
			}
		}
		questions.Wait()
	}
}

func (node *Node) askAboutRemoval(ctx context.Context, site uint32, remote cluster.Node) {
	ctx, cancel := context.WithTimeout(ctx, 2*removalCheckInterval)
	defer cancel()
	peer := node.endpoint.NewPeer(transport.PeerConfig{Address: node.getConfig().GetDialAddress(node.site, remote.Number), Node: remote.Number})
	defer peer.Close()
	if encoded, err := peer.Call(ctx, transport.ServiceAdmin, nil); err == nil {
		if response, _ := admin.DecodeResponse(encoded); response.GetIsCallerRemoved() {
			node.recordRemoval(ctx, site, response.History)
		}
	}
}

// recordRemoval suspends this site, which site has removed in history. If that lacks the position which this site has stored,
// one of the two runs on wrong disks. Nothing shows which, so the suspension is not stored.
func (node *Node) recordRemoval(ctx context.Context, site uint32, history *pb.SiteHistory) {
	stored, err := node.loadPosition(ctx, site)
	if err == nil && len(history.GetRuns()) > 0 && (stored.RecordedPosition == nil || sitemap.ContainsPosition(history, stored.RecordedPosition)) {
		node.admission.recordLastingObjection(node.site)
	} else {
		node.admission.mergeState(&pb.SiteAdmission{ObjectingSites: 1 << node.site})
	}
}

// answerRemovedSite replaces the response to each request of site. It asks the leader, because this node may run on a wrong disk.
func (node *Node) answerRemovedSite(ctx context.Context, site uint32) (transport.Payload, error) {
	response, err := node.callLeader(ctx, sitemap.MapGroup, &pb.AdminRequest{Site: node.site, Kind: &pb.AdminRequest_ConfirmRemoval{ConfirmRemoval: site}})
	if err != nil {
		return transport.Payload{}, fmt.Errorf("confirm the removal of site %d: %w", site, err)
	}
	return transport.NewPayload(state.Encode(response)), nil
}

// confirmRemoval commits a command without effect, which a leader that was paused during a restore cannot.
func (node *Node) confirmRemoval(ctx context.Context, site uint32) (*pb.AdminResponse, error) {
	if replica := node.mapReplica.Load(); replica != nil {
		command := &pb.HistoryCommand{Kind: &pb.HistoryCommand_RecordObjections{}}
		if result, err := replica.commitHistoryCommand(ctx, replica.group.GetStatus().Term, command); err == nil {
			return &pb.AdminResponse{IsCallerRemoved: node.admission.isServing() && node.isSiteRemoved(site), History: result.(*pb.SiteHistory)}, nil
		}
	}
	return &pb.AdminResponse{IsNotLeader: true}, ctx.Err()
}
