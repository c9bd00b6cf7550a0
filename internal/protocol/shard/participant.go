package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// queryInterval is how long an intent waits for its Resolve before the participant asks for it.
const queryInterval = 400 * time.Millisecond

// inDoubtTransaction is an intent whose coordinator a task keeps asking.
type inDoubtTransaction struct {
	// isUnanswered means that the last query found the coordinator unreachable.
	isUnanswered bool
}

// intentResolver gets the decisions on this shard's intents from their coordinators, and waits for them.
type intentResolver struct {
	*termContext
	peers *peerSet
	rpc   *rpcClient

	// inDoubtTransactions has the intents that are waited for or old, by serial.
	inDoubtTransactions map[uint64]*inDoubtTransaction
	// draining has the directories with a listing that new intents would starve.
	draining counterMap
	// commitLocks is indexed by serial. It lets the copies of a commit share one log entry.
	commitLocks task.MutexMap[uint64]
}

func newIntentResolver(term *termContext, peers *peerSet, rpc *rpcClient) *intentResolver {
	return &intentResolver{
		termContext: term, peers: peers, rpc: rpc,
		inDoubtTransactions: map[uint64]*inDoubtTransaction{}, draining: counterMap{},
	}
}

// serveResolve ignores the decision of a removed site, which the recovery may not have seen.
func (resolver *intentResolver) serveResolve(resolve *pb.Resolve) *pb.Reply {
	if !resolver.peers.isRemoved(resolve.GetTransaction().GetSite()) {
		resolver.resolveIntent(resolve)
	}
	return new(pb.Reply)
}

// resolveIntent needs no recall: the leases in use ended before the prepare, and none is granted on an intent.
func (resolver *intentResolver) resolveIntent(resolve *pb.Resolve) {
	if resolve.GetSerial() != 0 {
		defer resolver.commitLocks.Lock(resolver.scheduler, resolve.Serial)()
	}
	if resolve.GetTransaction() != nil && state.IndexIntent(resolver.view.GetIntents(resolve.Fragment), resolve.Transaction) >= 0 {
		resolver.proposeCommand(&pb.Command{Kind: &pb.Command_Resolve{Resolve: resolve}})
	}
}

func (resolver *intentResolver) hasIntent(id uint64, intent *pb.Intent) bool {
	return slices.ContainsFunc(resolver.view.GetIntents(id), func(stored *pb.Intent) bool { return stored.Serial == intent.Serial })
}

// getInDoubtTransaction makes sure that a task resolves intent even if the coordinator has forgotten it.
func (resolver *intentResolver) getInDoubtTransaction(id uint64, intent *pb.Intent) *inDoubtTransaction {
	if existing := resolver.inDoubtTransactions[intent.Serial]; existing != nil {
		return existing
	}
	started, transaction := new(inDoubtTransaction), intent.Prepare.Transaction
	resolver.inDoubtTransactions[intent.Serial] = started
	resolver.scheduler.Go(func() {
		defer delete(resolver.inDoubtTransactions, intent.Serial)
		for resolver.scheduler.Sleep(queryInterval); resolver.hasIntent(id, intent); resolver.scheduler.Sleep(queryInterval) {
			reply := resolver.rpc.callShard(&pb.Address{Site: transaction.Site, Shard: transaction.Shard}, &pb.Message{
				Body: &pb.Message_QueryDecision{QueryDecision: &pb.QueryDecision{Transaction: transaction, Fragment: id}},
			})
			started.isUnanswered = reply.Code == pb.Code_CODE_UNREACHABLE && !resolver.peers.isRefused(transaction.Site)
			if reply.Code == pb.Code_CODE_OK {
				resolver.serveResolve(reply.Resolve)
			}
		}
	})
	return started
}

// checkCoordinator fails if the decision on intent cannot be had.
func (resolver *intentResolver) checkCoordinator(id uint64, intent *pb.Intent) (failure *pb.Reply) {
	if transaction := intent.Prepare.Transaction; resolver.getInDoubtTransaction(id, intent).isUnanswered || resolver.peers.isRefused(transaction.Site) {
		return makeRefusal("%s awaits a decision of shard %d of %s, which does not answer", fragment.Format(id), transaction.Shard, resolver.formatSites(transaction.Site))
	}
	return nil
}

func (resolver *intentResolver) waitForIntent(id uint64, intent *pb.Intent) (failure *pb.Reply) {
	for resolver.hasIntent(id, intent) {
		if failure := resolver.checkCoordinator(id, intent); failure != nil {
			return failure
		}
		resolver.waitForChange(id, livenessPollInterval)
	}
	return nil
}

// waitForEntryIntents makes the times and counts of directory reflect the transactions that have
// returned. It gives up on a coordinator that is cut off, so that paths through the directory work.
// It does so after lease.Duration, because the rest of the path may still need a refusal in time.
func (resolver *intentResolver) waitForEntryIntents(directory uint64) {
	for _, intent := range resolver.view.GetIntents(directory) {
		if state.FindLeaseConflict([]*pb.Intent{intent}) == nil {
			continue
		}
		for resolver.hasIntent(directory, intent) && resolver.checkCoordinator(directory, intent) == nil &&
			resolver.peers.getSilence(intent.Prepare.Transaction.Site) < lease.Duration {
			resolver.waitForChange(directory, livenessPollInterval)
		}
	}
}

// waitUntilCreated fails with CODE_NOT_OWNER unless this site owns id, possibly after a prepared
// creation has been committed.
func (resolver *intentResolver) waitUntilCreated(id uint64) (failure *pb.Reply) {
	for !resolver.view.IsOwned(id) {
		intents := resolver.view.GetIntents(id)
		if len(intents) == 0 {
			return makeCode(pb.Code_CODE_NOT_OWNER)
		}
		if failure := resolver.waitForIntent(id, intents[0]); failure != nil {
			return failure
		}
		resolver.waitForLeaderLease()
	}
	return nil
}

// markDraining refuses new intents on id until unmark is called.
func (resolver *intentResolver) markDraining(id uint64) (unmark func()) {
	return resolver.draining.markFragment(id)
}

func (resolver *intentResolver) isDraining(id uint64) bool { return resolver.draining[id] > 0 }
