package shard

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxReleaseAttempts bounds the releases of one copy. A writer or a transaction can defeat each.
const maxReleaseAttempts = 8

// copyBeforeStaging brings the destination's copy of a large directory up to date, and queues its move again.
func (handoffs *handoffManager) copyBeforeStaging(attempt *move, directory *pb.Inode) {
	if attempt.entryCopy == nil {
		attempt.entryCopy = handoffs.copier.startCopy(directory, attempt.channel.peer)
	}
	handoffs.scheduler.Go(func() {
		failure := handoffs.copier.updateCopy(attempt.entryCopy)
		if failure == nil && attempt.releaseCount > 0 {
			failure = handoffs.drainIntents(attempt)
		}
		if failure != nil {
			handoffs.status.MovesStaging--
			handoffs.backoff.recordMoveFailure(directory.Id, failure)
			handoffs.finishMove(attempt, failure)
			return
		}
		attempt.isCopied, attempt.hasRecalled = true, false
		handoffs.queueStaging(attempt.channel, attempt)
	})
}

// drainIntents waits for the intents on the directory of attempt, and refuses new ones until its next release has been tried.
func (handoffs *handoffManager) drainIntents(attempt *move) (failure *pb.Reply) {
	directory := attempt.candidate.Fragment
	attempt.endDraining = handoffs.resolver.markDraining(directory)
	for _, intent := range handoffs.view.GetIntents(directory) {
		if failure := handoffs.resolver.waitForIntent(directory, intent); failure != nil {
			return failure
		}
	}
	return nil
}

// retryRelease reports whether a move that has ended with failure, which may be nil, goes on with its copy of the entries.
func (handoffs *handoffManager) retryRelease(attempt *move, failure *pb.Reply) bool {
	if attempt.entryCopy == nil {
		return false
	}
	if attempt.endDraining != nil {
		attempt.endDraining()
	}
	directory := handoffs.view.GetHeader(attempt.candidate.Fragment)
	if attempt.releaseCount++; failure != nil || handoffs.isContradicted(attempt) || attempt.releaseCount == maxReleaseAttempts || !attempt.entryCopy.watch.isCurrent(directory) {
		handoffs.copier.endCopy(attempt.entryCopy)
		return false
	}
	attempt.endDraining, attempt.isCopied, attempt.isReleasing = nil, false, false
	handoffs.status.MovesStaging++
	handoffs.copyBeforeStaging(attempt, directory)
	return true
}

// proposeRelease proposes the release of batch to site. The delta of a copy is taken when no earlier
// command can change the directory any more, so a stream of changes does not keep it from moving.
func (handoffs *handoffManager) proposeRelease(site uint32, batch []*move) *state.Result {
	command := &pb.Release{DestinationSite: site, TimeNs: handoffs.env.GetWallTime()}
	buildCommand := func() *pb.Command {
		for _, attempt := range batch {
			// A new owner would begin the wait for the fence of a silent writer again.
			if handoffs.isContradicted(attempt) || handoffs.fencer.isWriterSilent(attempt.candidate.Fragment) {
				continue
			}
			if attempt.entryCopy != nil {
				if attempt.candidate.EntryDelta = handoffs.copier.getDelta(attempt.entryCopy); attempt.candidate.EntryDelta == nil {
					continue
				}
			}
			attempt.isReleasing = true
			command.Candidates = append(command.Candidates, attempt.candidate)
		}
		return &pb.Command{Kind: &pb.Command_Release{Release: command}}
	}
	if slices.ContainsFunc(batch, func(attempt *move) bool { return attempt.entryCopy != nil }) {
		return handoffs.proposeAfterApply(buildCommand)
	}
	return handoffs.proposeCommand(buildCommand())
}
