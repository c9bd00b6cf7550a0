package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// queryInterval is how long an intent waits for its Resolve before the participant asks for it.
const queryInterval = 400 * time.Millisecond

// inDoubtTransaction is an intent whose coordinator a task keeps asking.
type inDoubtTransaction struct {
	// isUnanswered means that the last query found the coordinator unreachable.
	isUnanswered bool
}

func (leader *Leader) servePrepare(request *pb.Message) *pb.Reply {
	prepare, id := request.GetPrepare().CloneVT(), request.Fragment
	kept, mount := prepare.Kept, lease.Holder{Site: prepare.Origin.GetSite(), Mount: prepare.Origin.GetMount()}
	prepare.Kept = nil
	if index := state.IndexIntent(leader.view.GetIntents(id), prepare.Transaction); index >= 0 {
		return leader.makePrepareReply(request, &state.Result{Serial: leader.view.GetIntents(id)[index].Serial})
	}
	if leader.isSuspect(prepare.Transaction.Site) || leader.draining[id] > 0 {
		return makeCode(pb.Code_CODE_BUSY)
	}
	if failure := leader.waitForConflicts(prepare.Operations, prepare.Origin, false); failure != nil {
		return failure
	}
	frozen := leader.freezeOperations(prepare.Operations, func(id uint64) *lease.Session { return leader.findKeepingSession(mount, id, kept) })
	defer frozen.thawFragments()
	unmark, failure := leader.revokePins(prepare.Operations)
	defer unmark()
	if failure != nil {
		return failure
	}
	frozen.waitForAllHolders()
	return leader.makePrepareReply(request, leader.proposeCommand(&pb.Command{Kind: &pb.Command_Prepare{Prepare: prepare}}))
}

func (leader *Leader) makePrepareReply(request *pb.Message, result *state.Result) *pb.Reply {
	return &pb.Reply{
		Code: result.Code, Errno: uint32(result.Errno), Created: result.Created, Sequence: result.Serial,
		Pointer:         &pb.Pointer{Fragment: cmp.Or(request.Fragment, result.Created), Site: leader.config.Site},
		RevokedPinSites: leader.getPinSites(request.GetPrepare().Operations),
	}
}

// serveResolve needs no recall: the leases in use ended before the prepare, and none is granted on an intent.
func (leader *Leader) serveResolve(resolve *pb.Resolve) *pb.Reply {
	if state.IndexIntent(leader.view.GetIntents(resolve.Fragment), resolve.Transaction) >= 0 {
		leader.proposeCommand(&pb.Command{Kind: &pb.Command_Resolve{Resolve: resolve}})
	}
	return new(pb.Reply)
}

func (leader *Leader) hasIntent(id uint64, intent *pb.Intent) bool {
	return slices.ContainsFunc(leader.view.GetIntents(id), func(stored *pb.Intent) bool { return stored.Serial == intent.Serial })
}

// getInDoubtTransaction makes sure that a task resolves intent even if the coordinator has forgotten it.
func (leader *Leader) getInDoubtTransaction(id uint64, intent *pb.Intent) *inDoubtTransaction {
	if existing := leader.inDoubtTransactions[intent.Serial]; existing != nil {
		return existing
	}
	started, transaction := new(inDoubtTransaction), intent.Prepare.Transaction
	leader.inDoubtTransactions[intent.Serial] = started
	leader.scheduler.Go(func() {
		defer delete(leader.inDoubtTransactions, intent.Serial)
		for leader.scheduler.Sleep(queryInterval); leader.hasIntent(id, intent); leader.scheduler.Sleep(queryInterval) {
			reply := leader.callShard(&pb.Address{Site: transaction.Site, Shard: transaction.Shard}, &pb.Message{
				Body: &pb.Message_QueryDecision{QueryDecision: &pb.QueryDecision{Transaction: transaction, Fragment: id}},
			})
			started.isUnanswered = reply.Code == pb.Code_CODE_UNREACHABLE && !leader.isUnreachable(transaction.Site)
			if reply.Code == pb.Code_CODE_OK || leader.isRemoved(transaction.Site) {
				leader.serveResolve(&pb.Resolve{Transaction: transaction, Fragment: id, Serial: reply.Sequence})
			}
		}
	})
	return started
}

// checkCoordinator fails if the decision on intent cannot be had.
func (leader *Leader) checkCoordinator(id uint64, intent *pb.Intent) (failure *pb.Reply) {
	if transaction := intent.Prepare.Transaction; leader.getInDoubtTransaction(id, intent).isUnanswered || leader.isUnreachable(transaction.Site) {
		return makeRefusal("%s awaits a decision of shard %d of %s, which does not answer", fragment.Format(id), transaction.Shard, leader.formatSites(transaction.Site))
	}
	return nil
}

func (leader *Leader) waitForIntent(id uint64, intent *pb.Intent) (failure *pb.Reply) {
	for leader.hasIntent(id, intent) {
		if failure := leader.checkCoordinator(id, intent); failure != nil {
			return failure
		}
		leader.waitForChange(id, livenessPollInterval)
	}
	return nil
}

// waitForEntryIntents makes the times and counts of directory reflect the transactions that have
// returned. It gives up on a coordinator that is cut off, so that paths through the directory work.
// It does so after lease.Duration, because the rest of the path may still need a refusal in time.
func (leader *Leader) waitForEntryIntents(directory uint64) {
	for _, intent := range leader.view.GetIntents(directory) {
		if state.FindLeaseConflict([]*pb.Intent{intent}) == nil {
			continue
		}
		for leader.hasIntent(directory, intent) && leader.checkCoordinator(directory, intent) == nil &&
			leader.getSilence(intent.Prepare.Transaction.Site) < lease.Duration {
			leader.waitForChange(directory, livenessPollInterval)
		}
	}
}

// waitUntilCreated fails with CODE_NOT_OWNER unless this site owns id, possibly after a prepared
// creation has been committed.
func (leader *Leader) waitUntilCreated(id uint64) (failure *pb.Reply) {
	for !leader.view.IsOwned(id) {
		intents := leader.view.GetIntents(id)
		if len(intents) == 0 {
			return makeCode(pb.Code_CODE_NOT_OWNER)
		}
		if failure := leader.waitForIntent(id, intents[0]); failure != nil {
			return failure
		}
		leader.waitForLeaderLease()
	}
	return nil
}
