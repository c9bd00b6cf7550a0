package core

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

type proposalCallback = func(result any, err error)

// Proposal is a command for Group.ProposeAll.
type Proposal struct {
	// Command must not be changed after it has been proposed.
	Command []byte
	// Done runs through Application.Post, directly after Apply or with an error.
	Done func(result any, err error)
}

func (proposal Proposal) checkSize() error {
	if size := len(proposal.Command); size == 0 || size > MaxCommandSize {
		return fmt.Errorf("%w: %d bytes, expected 1 to %d", ErrCommandSize, size, MaxCommandSize)
	}
	return nil
}

// proposalQueue holds the proposals of one term, oldest first.
type proposalQueue struct {
	waiting     []Proposal // not yet in the log
	waitingSize int
	// appended has one callback for each command of the term that is in the log and not yet posted.
	appended []proposalCallback
	// windowSize is the size of the commands of the term that are in the log and not yet applied.
	windowSize int
}

func (queue *proposalQueue) takeAllCallbacks() []proposalCallback {
	callbacks := queue.appended
	for _, waiting := range queue.waiting {
		callbacks = append(callbacks, waiting.Done)
	}
	*queue = proposalQueue{}
	return callbacks
}

// takeFirst removes the first element of a queue without keeping it reachable.
func takeFirst[Element any](queue *[]Element) Element {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}

func (current *leader) enqueueProposal(next Proposal) {
	if err := next.checkSize(); err != nil {
		current.replica.group.rejectProposal(next, err)
		return
	}
	current.proposals.waiting = append(current.proposals.waiting, next)
	current.proposals.waitingSize += len(next.Command)
	current.replica.markChanged()
}

// appendProposals moves waiting proposals to the log while the window has room.
func (current *leader) appendProposals() {
	queue := &current.proposals
	var entries []*raftpb.Entry
	for len(queue.waiting) > 0 && queue.windowSize < proposalWindowSize {
		next := takeFirst(&queue.waiting)
		queue.waitingSize -= len(next.Command)
		queue.windowSize += len(next.Command)
		queue.appended = append(queue.appended, next.Done)
		entries = append(entries, &raftpb.Entry{Data: next.Command})
	}
	current.replica.group.isCongested.Store(queue.waitingSize > 0)
	if len(entries) > 0 {
		current.appendEntries(entries)
	}
}

func (current *leader) appendEntries(entries []*raftpb.Entry) {
	local := current.replica
	// Callbacks are matched with entries by order, so a dropped entry would misdirect later results.
	if err := local.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(local.id), Entries: entries}); err != nil {
		panic(fmt.Errorf("leader of group %d in term %d refused a proposal: %w", local.group.number, current.term, err))
	}
	local.markChanged()
}

func (current *leader) isOwnCommand(entry *raftpb.Entry) bool {
	return entry.GetTerm() == current.term && isCommand(entry)
}
