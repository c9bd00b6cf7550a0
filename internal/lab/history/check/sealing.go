package check

import (
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// treeCheck checks a tree of append-only files. Their final contents give the order of the appends,
// and checkLog finds those that a seal or an unseal has lost.
type treeCheck struct {
	*checker
	path string
	// operations are those of the tree itself, and finalReads has one read by Object.FileIndex.
	operations []*history.Operation
	finalReads map[int]*history.Operation
}

func (c *checker) checkTree(operations []*history.Operation) {
	t := &treeCheck{checker: c, path: operations[0].Path, operations: operations, finalReads: map[int]*history.Operation{}}
	for _, operation := range slices.Backward(c.Operations) {
		if operation.Tree == t.path {
			t.checkFileOperation(operation)
		}
	}
	firstReads, copies := map[history.ID]*history.Operation{}, map[history.ID][]*history.Operation{}
	for _, operation := range operations {
		snapshot := operation.Predecessor
		switch first := firstReads[snapshot]; {
		case operation.Kind.IsCommand() && (operation.Errno == syscall.ENOENT || operation.Errno == syscall.EROFS):
			t.checkConflict(operation)
		case operation.Kind == history.KindUnseal && (operation.IsSuccessful() || operation.Errno == syscall.EINVAL):
			t.checkState(operation, operation.CallNs, operation.IsSuccessful())
		case operation.Kind == history.KindCopy && operation.IsSuccessful():
			copies[snapshot] = append(copies[snapshot], operation)
		case operation.Kind == history.KindChangeSnapshot && operation.IsSuccessful():
			c.addViolation(RuleReadOnly, t.path, "a change of a snapshot succeeds", operation)
		case operation.Kind != history.KindReadSnapshot || operation.IsPending():
		case !operation.IsSuccessful():
			t.checkFailedRead(operation, copies[snapshot])
		case first == nil:
			firstReads[snapshot] = operation
			t.checkSnapshot(operation)
		case !slices.EqualFunc(first.Files, operation.Files, slices.Equal):
			c.addViolation(RuleSealedContent, t.path, "two reads of one snapshot differ", first, operation)
		}
	}
}

// checkFileOperation must get the final reads before the appends.
func (t *treeCheck) checkFileOperation(operation *history.Operation) {
	switch final := t.finalReads[operation.FileIndex]; {
	case operation.Kind == history.KindRead && operation.IsFinal && operation.IsSuccessful():
		t.finalReads[operation.FileIndex] = operation
	case operation.Errno == syscall.EROFS && operation.HasResult():
		// A descriptor keeps the tree that a seal has replaced, also after the next unseal.
		t.checkState(operation, t.getOpenTime(operation), true)
		if final != nil && slices.ContainsFunc(final.Runs, func(run history.Run) bool { return run.Stamp == operation.ID }) {
			t.addViolation(RuleReadOnly, operation.Path, "an append that failed with EROFS is in the file", operation)
		}
	case operation.Kind == history.KindOpen && operation.IsSuccessful(), t.isSaved(operation):
		t.checkState(operation, operation.CallNs, false)
	}
}

// checkState reports a violation unless the tree can have had the state isSealed between startNs and the return of operation.
func (t *treeCheck) checkState(operation *history.Operation, startNs int64, isSealed bool) {
	entering, leaving := history.KindUnseal, history.KindSeal
	if isSealed {
		entering, leaving = leaving, entering
	}
	evidence := []*history.Operation{operation}
	// leftNs is the call of the last command that has certainly left the state.
	var leftNs int64 = math.MinInt64
	for _, command := range t.operations {
		if command.Kind == leaving && command.IsSuccessful() && command.ReturnNs < startNs {
			leftNs, evidence = command.CallNs, []*history.Operation{command, operation}
		}
	}
	if !isSealed && len(evidence) == 1 || slices.ContainsFunc(t.operations, func(command *history.Operation) bool {
		return command != operation && command.Kind == entering && canHaveEffect(command) && command.CallNs < operation.ReturnNs && leftNs < buildEntry(command).Return
	}) {
		return
	}
	t.addViolation(RuleReadOnly, operation.Path, fmt.Sprintf("a result requires sealed=%t, which no command can have caused", isSealed), evidence...)
}

// checkConflict checks that another command can have replaced the tree during a command that reports that,
// or that its mount point was an empty directory.
func (t *treeCheck) checkConflict(failed *history.Operation) {
	isReplaced := failed.Kind != history.KindCopy && slices.ContainsFunc(t.operations, func(command *history.Operation) bool {
		return (command.Kind == history.KindSeal || command.Kind == history.KindUnseal) && canHaveEffect(command) &&
			command.CallNs < failed.ReturnNs && failed.CallNs < buildEntry(command).Return
	})
	if !isReplaced && !slices.ContainsFunc(t.Faults, func(fault *history.Fault) bool {
		return fault.Kind == history.FaultMountKill && canSeparateFromOwner(fault, failed) && isDuringFault(fault, failed.CallNs, failed.ReturnNs)
	}) {
		t.addViolation(RuleAvailable, t.path, "a command does not find its tree although no other command replaces it", failed)
	}
}

func canHaveEffect(command *history.Operation) bool {
	return command.IsSuccessful() || !command.HasResult()
}

// checkSnapshot checks that read returns the saved content that the tree had at one instant of the command that took the snapshot.
func (t *treeCheck) checkSnapshot(read *history.Operation) {
	command := t.operationsByID[read.Predecessor]
	if command == nil || command.Kind != history.KindSnapshot || command.Path != t.path || !canHaveEffect(command) {
		t.addViolation(RuleSealAtomic, t.path, "a snapshot exists that no command has taken", read)
		return
	}
	// The instant is after the call of lastCalled, and before the return of firstReturned.
	lastCalled, firstReturned, returnNs := command, command, buildEntry(command).Return
	for index, content := range read.Files {
		final := t.finalReads[index]
		if final == nil {
			return // checkLog reports it.
		}
		if len(content) > len(final.Runs) || !slices.Equal(content, final.Runs[:len(content)]) {
			t.addViolation(RuleSealAtomic, final.Path, "a snapshot has content that the file never had", command, read, final)
			return
		}
		for position, run := range final.Runs {
			switch appended := t.operationsByID[run.Stamp]; {
			case appended == nil: // checkLog reports it.
			case position < len(content) && appended.CallNs > lastCalled.CallNs:
				lastCalled = appended
			case position >= len(content) && t.isSaved(appended) && t.saves[appended.ID].ReturnNs < returnNs:
				firstReturned, returnNs = t.saves[appended.ID], t.saves[appended.ID].ReturnNs
			}
		}
	}
	if returnNs < lastCalled.CallNs {
		t.addViolation(RuleSealAtomic, t.path, fmt.Sprintf("a snapshot is of an instant before %s returned and after %s was called", firstReturned.ID, lastCalled.ID),
			command, firstReturned, lastCalled, read)
	}
}

// checkFailedRead gives a site with a finished copy the availability of an owner.
func (t *treeCheck) checkFailedRead(read *history.Operation, copies []*history.Operation) {
	index := slices.IndexFunc(copies, func(command *history.Operation) bool { return command.Site == read.Site && command.Precedes(read) })
	local := *read
	if local.HeldAt = read.Site; index >= 0 && !t.overlapsSeparation(&local) {
		t.addViolation(RuleSealedCopy, t.path, "a site cannot read a tree of which it has a finished copy", copies[index], read)
	}
}

// overlapsSeparation reports whether a fault can have kept the operation's client from the owner.
func (c *checker) overlapsSeparation(operation *history.Operation) bool {
	return slices.ContainsFunc(c.Faults, func(fault *history.Fault) bool {
		return canSeparateFromOwner(fault, operation) && isDuringFault(fault, operation.CallNs, operation.ReturnNs)
	})
}

// checkCommand replaces the limits of a system call for a command, which makes many requests and has its own error messages.
func (c *checker) checkCommand(command *history.Operation) {
	switch {
	case command.IsPending():
		c.checkDuration(command)
	case !command.HasResult() && !c.overlapsSeparation(command):
		c.addViolation(RuleAvailable, command.Path, "a command fails although no fault separates it from any site", command)
	}
}
