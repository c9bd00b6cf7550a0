package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/listing"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// baseRetryInterval is added to twice the round trip for the first repetition of a request.
	baseRetryInterval = 150 * time.Millisecond
	// maxRetryInterval leaves several attempts within fragment.RefusalTimeout.
	maxRetryInterval = 800 * time.Millisecond
	// bulkRetryFactor stretches the intervals of requests that are large, or whose reply is, so that
	// a queue on the link does not fill with duplicates.
	bulkRetryFactor = 6
	// deliveryBytesPerRetryFactor is the size of a Deliver message that adds 1 to its factor.
	deliveryBytesPerRetryFactor = 128 << 10
	// A starved node adds a part of its allowance to the interval, because the request or its reply is probably in a queue.
	starvationDivisor = 2
	// livenessPollInterval is how often a waiting task checks that its peer is still reachable.
	livenessPollInterval = 100 * time.Millisecond
)

// call is an open request. All its copies have the same ID, whichever address they are sent to.
type call struct {
	id       uint64
	template *pb.Message
	replies  []*pb.Message
	signal   task.Signal
	// lastAnswer is the start of the call or the last CODE_PENDING reply.
	lastAnswer clock.Instant
	retryAt    clock.Instant
	retryCount int
}

// getHeartbeatID returns the request ID of all heartbeats of term. Its calls have higher IDs, so a
// reply to another term's leader, which has another clock, matches nothing.
func getHeartbeatID(term uint64) uint64 { return term << 40 }

// getPushID returns the request ID of the replies that the leader of term gets without a request.
func getPushID(term uint64) uint64 { return getHeartbeatID(term) + 1 }

// rpcClient sends requests to other shards and to mounts, repeats them, and matches the replies.
type rpcClient struct {
	*termContext
	peers *peerSet

	openCalls  map[uint64]*call
	lastCallID uint64
	activity   activityTable
}

func newRPCClient(term *termContext, peers *peerSet, renewer *lease.Renewer) *rpcClient {
	activity := activityTable{map[uint64]*mountActivity{}, renewer}
	return &rpcClient{termContext: term, peers: peers, openCalls: map[uint64]*call{}, lastCallID: getPushID(term.config.Term), activity: activity}
}

func (rpc *rpcClient) openCall(template *pb.Message) *call {
	rpc.lastCallID++
	call := &call{id: rpc.lastCallID, template: template, lastAnswer: rpc.env.Now()}
	rpc.openCalls[call.id] = call
	return call
}

func (rpc *rpcClient) closeCall(call *call) { delete(rpc.openCalls, call.id) }

func (rpc *rpcClient) makeCopy(call *call) *pb.Message {
	template := call.template
	return &pb.Message{
		RequestId: call.id, SentAtNs: int64(rpc.env.Now()), Class: template.Class, Fragment: template.Fragment, Body: template.Body,
	}
}

// scheduleRetry sets when to repeat a request that was just sent to site.
func (rpc *rpcClient) scheduleRetry(call *call, site uint32) {
	interval := baseRetryInterval
	if peer := rpc.peers.getPeer(site); peer != nil {
		interval += 2 * peer.roundTripTime
	}
	interval = min(interval<<min(call.retryCount, 3), maxRetryInterval)
	if site != rpc.config.Site {
		interval *= time.Duration(getRetryFactor(call.template))
	}
	if site != rpc.config.Site {
		interval += min(rpc.peers.getStarvationAllowance()/starvationDivisor, maxRetryInterval)
	}
	call.retryCount++
	call.retryAt = rpc.env.Now().Add(interval)
}

// getRetryFactor returns the multiplier of the retry interval of a request to another site.
func getRetryFactor(request *pb.Message) int {
	if request.Class >= pb.Class_CLASS_PREFETCH || request.GetReadPage() != nil {
		return bulkRetryFactor
	}
	// No site serves the fragments of a lost Deliver until it is repeated.
	return min(1+request.GetDeliver().SizeVT()/deliveryBytesPerRetryFactor, bulkRetryFactor)
}

// receiveNext returns the next reply, or nil after livenessPollInterval or when a retry is due.
func (rpc *rpcClient) receiveNext(call *call) *pb.Message {
	if len(call.replies) == 0 {
		rpc.scheduler.Wait(&call.signal, min(call.retryAt, rpc.env.Now().Add(livenessPollInterval)))
	}
	if len(call.replies) == 0 {
		return nil
	}
	reply := call.replies[0]
	call.replies = call.replies[1:]
	return reply
}

// retryCalls repeats all open requests now, because a peer has a new leader or is reachable again.
func (rpc *rpcClient) retryCalls() {
	for _, id := range slices.Sorted(maps.Keys(rpc.openCalls)) {
		call := rpc.openCalls[id]
		call.retryAt, call.retryCount = 0, 0
		call.signal.Notify()
	}
}

// wakeCalls ends the waits of the open requests for fragments, which this site now owns.
func (rpc *rpcClient) wakeCalls(fragments []uint64) {
	var callIDs []uint64
	fragments = slices.Sorted(slices.Values(fragments))
	for id, call := range rpc.openCalls {
		if _, isInstalled := slices.BinarySearch(fragments, call.template.Fragment); isInstalled {
			callIDs = append(callIDs, id)
		}
	}
	slices.Sort(callIDs)
	for _, id := range callIDs {
		rpc.openCalls[id].signal.Notify()
	}
}

// callShard repeats request until the shard at to answers it or is unreachable.
func (rpc *rpcClient) callShard(to *pb.Address, request *pb.Message) *pb.Reply {
	call := rpc.openCall(request)
	defer rpc.closeCall(call)
	hasHeartbeats := to.Site != rpc.config.Site && to.Shard == rpc.config.Shard
	for {
		now := rpc.env.Now()
		// A flapping link gets one attempt, so that no caller which waits for isUnreachable or isSuspect spins.
		isRefused := rpc.peers.isUnreachable(to.Site) || call.retryCount > 0 && rpc.peers.isRefused(to.Site)
		if isRefused || !hasHeartbeats && now.Sub(call.lastAnswer) > fragment.RefusalTimeout && !rpc.peers.isResuming() {
			return makeRefusal("shard %d of %s does not answer %s", to.Shard, rpc.formatSites(to.Site), rpc.formatSites(rpc.config.Site))
		}
		if now >= call.retryAt {
			rpc.sendOneWay(to, rpc.makeCopy(call))
			rpc.scheduleRetry(call, to.Site)
		}
		if reply := rpc.receiveNext(call); reply != nil {
			return reply.GetReply()
		}
	}
}

// isAuthorizedReply reports whether the sender may answer the request of message. A mount may answer only the
// requests to itself, because the receiver takes any other reply for that of a shard.
func (rpc *rpcClient) isAuthorizedReply(message *pb.Message) bool {
	call, mount := rpc.openCalls[message.RequestId], message.From.Mount
	return mount == 0 || call != nil && cmp.Or(call.template.GetProbe().GetMount(), call.template.GetFindReferences().GetMount()) == mount
}

// deliverReply passes message to the task that waits for it, if there is one.
func (rpc *rpcClient) deliverReply(message *pb.Message) {
	switch call, code := rpc.openCalls[message.RequestId], message.GetReply().GetCode(); {
	case call == nil || code == pb.Code_CODE_NOT_LEADER:
	case code == pb.Code_CODE_PENDING:
		call.lastAnswer = rpc.env.Now()
	default:
		call.replies = append(call.replies, message)
		call.signal.Notify()
	}
}

// sendProbes reports whether a mount of site answers one of at most maxCount copies of probe.
func (rpc *rpcClient) sendProbes(site uint32, probe *pb.Probe, maxCount int) bool {
	return rpc.callMount(lease.Holder{Site: site, Mount: probe.Mount}, &pb.Message{Body: &pb.Message_Probe{Probe: probe}}, maxCount) != nil
}

// checkWriterIsAlive fails with CODE_BUSY if the request of mount for the write lease of file has waited long, and
// mount no longer answers. Mounts that have died together would otherwise get it, and be fenced, one after the other.
func (rpc *rpcClient) checkWriterIsAlive(mount lease.Holder, file uint64, waitStart clock.Instant) (failure *pb.Reply) {
	maxProbeCount := minProbeCount
	if peer := rpc.peers.getPeer(mount.Site); peer != nil {
		maxProbeCount += int(peer.roundTripTime / probeInterval)
	}
	if rpc.env.Now().Sub(waitStart) > suspicionTimeout && !rpc.sendProbes(mount.Site, &pb.Probe{Mount: mount.Mount, Fragment: file}, maxProbeCount) {
		return makeCode(pb.Code_CODE_BUSY)
	}
	return nil
}

// callMount returns the answer of mount to one of at most maxCount copies of request, or nil.
func (rpc *rpcClient) callMount(mount lease.Holder, request *pb.Message, maxCount int) *pb.Reply {
	call := rpc.openCall(request)
	defer rpc.closeCall(call)
	for copyCount := 0; copyCount < maxCount && len(call.replies) == 0 && !rpc.peers.isUnreachable(mount.Site); copyCount++ {
		rpc.sendOneWay(rpc.getProbeAddress(mount), rpc.makeCopy(call))
		rpc.scheduler.Wait(&call.signal, rpc.env.Now().Add(probeInterval))
	}
	if len(call.replies) == 0 || isExitReport(call.replies[0]) {
		return nil
	}
	return call.replies[0].GetReply()
}

// isExitReport takes the reply to a relayed probe.
func isExitReport(reply *pb.Message) bool { return reply.GetReply().GetCode() == pb.Code_CODE_GONE }

func (rpc *rpcClient) getProbeAddress(mount lease.Holder) *pb.Address {
	if mount.Site == rpc.config.Site {
		return rpc.getHolderAddress(mount)
	}
	return rpc.getPeerAddress(mount.Site)
}

// completeListings is listing.PageSource.CompleteReply for a reply of the peer at site.
func (rpc *rpcClient) completeListings(reply *pb.Reply, site uint32) bool {
	callPeer := func(request *pb.Message) *pb.Reply { return rpc.callShard(rpc.getPeerAddress(site), request) }
	return listing.PageSource{Call: callPeer, RunAll: rpc.scheduler.RunAll}.CompleteReply(reply)
}
