package shard

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// proposalQueue keeps the commands of a leader in their order while one of them waits for the earlier ones.
type proposalQueue struct {
	// unappliedCount counts the commands that Environment.Propose has got and not finished.
	unappliedCount int
	waiting        []proposal
}

type proposal struct {
	// encoded is nil until build has been called.
	encoded []byte
	build   func() *pb.Command
	done    func(*state.Result)
}

// proposeCommand returns the result of command once it is applied.
func (term *termContext) proposeCommand(command *pb.Command) *state.Result {
	return term.runProposal(proposal{encoded: term.encodeCommand(command)})
}

// proposeAfterApply is proposeCommand for a command that depends on the exact state that it is applied to. build is
// called when all earlier commands have been applied, and must not wait. Later commands are delayed until then.
func (term *termContext) proposeAfterApply(build func() *pb.Command) *state.Result {
	return term.runProposal(proposal{build: build})
}

func (term *termContext) runProposal(next proposal) (result *state.Result) {
	term.awaitCallback(func(finish func()) {
		next.done = func(applied *state.Result) {
			result = applied
			finish()
		}
		if len(term.proposals.waiting) == 0 && next.build == nil {
			term.submitProposal(next)
			return
		}
		term.proposals.waiting = append(term.proposals.waiting, next)
		term.submitWaiting()
	})
	for _, id := range result.Fragments {
		term.changed.Notify(id)
	}
	term.suggestAudits(result.Unreferenced)
	if result.StartsTrash {
		term.onTrashAdded()
	}
	return result
}

func (term *termContext) submitWaiting() {
	queue := &term.proposals
	for len(queue.waiting) > 0 && (queue.waiting[0].build == nil || queue.unappliedCount == 0) {
		next := queue.waiting[0]
		if queue.waiting = queue.waiting[1:]; next.build != nil {
			next.encoded = term.encodeCommand(next.build())
		}
		term.submitProposal(next)
	}
}

func (term *termContext) submitProposal(next proposal) {
	term.proposals.unappliedCount++
	done := next.done
	term.env.Propose(next.encoded, func(applied any, err error) {
		if err != nil || term.isStopped {
			return
		}
		result := applied.(*state.Result)
		term.proposals.unappliedCount--
		term.entryWatches.recordChanges(result.ChangedEntries)
		term.recordCapturedChanges(result.Fragments)
		term.submitWaiting()
		done(result)
	})
}

func (term *termContext) suggestAudits(claims []*pb.ExtentClaim) {
	if len(claims) == 0 {
		return
	}
	bySite := map[uint32][]*pb.ExtentClaim{}
	for _, claim := range claims {
		bySite[claim.Extent.Site] = append(bySite[claim.Extent.Site], claim)
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		term.env.SuggestAudit(site, bySite[site])
	}
}
