package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A program that keeps writing a file takes its write lease again before the release, and each commit adds an extent that the
// destination lacks. A commanded move therefore stages the file beside its writer, and then takes a turn among the writers, in which it
// stages the rest and releases the file. The turn only delays writers: the release checks the lease and the extents as always.
// See journal/bugs/615-unused-write-lease.md.

// maxMoveTurnDuration bounds that delay. It covers the writer's commit, one round of staging and the recalls of the release.
const maxMoveTurnDuration = 2 * time.Second

// turnState is the progress of a move with regard to that turn.
type turnState int

const (
	turnUnneeded turnState = iota
	turnNeeded
	turnTaken
)

// planTurn updates attempt.turn for inode, which may be nil. It returns the part of inode that decides whether it may be staged.
func (attempt *move) planTurn(inode *pb.Inode) *pb.Inode {
	writer := inode.GetWriter()
	if writer == nil || attempt.turn == turnTaken || attempt.candidate.Reason != commandReason || fragment.IsDirectory(inode.Id) {
		return inode
	}
	// The lease of the destination, or of a silent mount, moves with the file.
	if writer.Site == attempt.channel.site || slices.Contains(attempt.candidate.SilentMounts, writer.Mount) {
		attempt.turn = turnUnneeded
		return inode
	}
	if attempt.turn = turnNeeded; !attempt.hasProbed {
		return inode
	}
	withoutWriter := inode.CloneVT()
	withoutWriter.Writer = nil
	return withoutWriter
}

// finishInTurn stages and releases the file of attempt while its writers wait.
func (handoffs *handoffManager) finishInTurn(attempt *move) {
	file := attempt.candidate.Fragment
	attempt.turn = turnTaken
	handoffs.status.MovesStaging++
	handoffs.scheduler.Go(func() {
		defer handoffs.grantor.writers.waitForTurn(file)()
		deadline := handoffs.env.Now().Add(maxMoveTurnDuration)
		// The turn is of no use once the destination may be cut off, and it must not delay a refusal.
		isTurnOver := func() bool { return handoffs.env.Now() >= deadline || handoffs.peers.isSuspect(attempt.channel.site) }
		if writer := handoffs.view.GetHeader(file).GetWriter(); writer != nil && writer.Site != attempt.channel.site {
			key := getReleaseKey(file, writer)
			for handoffs.fencer.startOptionalWatch(key); handoffs.fencer.isWatchNeeded(key) && !isTurnOver(); {
				handoffs.waitForChange(file, livenessPollInterval)
			}
		}
		handoffs.scheduler.Go(func() {
			handoffs.stageBatch(attempt.channel, &[]*move{attempt})
			handoffs.prioritizeMove(attempt)
		})
		for !attempt.isDone && handoffs.view.IsOwned(file) && !isTurnOver() {
			handoffs.waitForChange(file, livenessPollInterval)
		}
	})
}
