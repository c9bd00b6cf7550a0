package check

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

const (
	// RefusalLimit is the longest that a refused call may take.
	RefusalLimit = 5 * time.Second
	// RecoveryLimit is how long after the end of a fault a new call may still be refused.
	RecoveryLimit = 4 * time.Second
	// StallLimit is the longest that any call may take: enough to wait for the lease of a lost peer
	// and for a failover, and shorter than the longest partitions.
	StallLimit = 10 * time.Second
	// progressWindow is the shortest partition within which every site must complete a mutation.
	progressWindow = 8 * time.Second
)

// isDuringFault reports whether an interval overlaps the fault or its recovery. An endNs of 0 is
// the end of the history.
func isDuringFault(fault *history.Fault, startNs, endNs int64) bool {
	return startNs < fault.EndNs+int64(RecoveryLimit) && (endNs == 0 || fault.StartNs < endNs)
}

// canSeparateFromOwner reports whether the fault can keep the operation's client from the owner.
func canSeparateFromOwner(fault *history.Fault, operation *history.Operation) bool {
	hasClient, hasOwner := slices.Contains(fault.Targets, operation.Site), slices.Contains(fault.Targets, operation.HeldAt)
	// A path leads through directories that any site may own. Only the object's owner has it pinned.
	needsAnySite := operation.HeldAt == "" || operation.HeldAt != operation.Site && operation.Handle == 0
	switch fault.Kind {
	case history.FaultPartition:
		return needsAnySite || hasClient != hasOwner
	case history.FaultSiteDown:
		return needsAnySite || hasClient || hasOwner
	case history.FaultMountKill, history.FaultMountPause, history.FaultMountIsolate:
		return slices.Contains(fault.Targets, operation.Mount)
	}
	return false
}

// checkAvailability checks every error and duration.
func (c *checker) checkAvailability() {
	// These have the call of each descriptor's first unsaved write, and of its first lock.
	writeTimes, lockTimes := map[history.ID]int64{}, map[history.ID]int64{}
	for _, operation := range c.Operations {
		if operation.Kind == history.KindMove {
			continue
		}
		if operation.Kind.IsCommand() {
			c.checkCommand(operation)
			continue
		}
		handle := operation.Handle
		if !operation.IsPending() && !operation.HasResult() &&
			!c.canReportLoss(operation, cmp.Or(lockTimes[handle], writeTimes[handle])) && !c.canReportLostStore(operation) &&
			!c.canReportLossAfterClose(operation) && !c.canLackSpace(operation, c.getOpenTime(operation)) && !c.canReportLossOfOtherDescriptor(operation) {
			c.checkError(operation)
		}
		c.checkDuration(operation)
		switch {
		case handle != 0 && operation.Kind.IsMutation():
			writeTimes[handle] = cmp.Or(writeTimes[handle], operation.CallNs)
		case operation.Kind == history.KindSync && operation.IsSuccessful():
			delete(writeTimes, handle)
		case operation.Kind.IsLock() && operation.IsSuccessful():
			lockTimes[handle] = cmp.Or(lockTimes[handle], operation.CallNs)
		}
	}
	for _, fault := range c.Faults {
		c.verdict.FaultCounts[fault.Name]++
		if fault.Kind == history.FaultPartition && time.Duration(fault.EndNs-fault.StartNs) >= progressWindow {
			c.checkOwnerProgress(fault)
		}
	}
}

// canReportLoss reports whether operation failed with EIO, and a fault can have ended a lease that it
// relies on. leaseNs is since when its descriptor has had a lock or unsaved writes, or 0.
func (c *checker) canReportLoss(operation *history.Operation, leaseNs int64) bool {
	// These operations can acquire a write lease and lose it before they return.
	isWrite := operation.Method == history.MethodCopyFileRange || slices.Contains(
		[]history.Kind{history.KindWrite, history.KindAppend, history.KindReplace, history.KindCreate}, operation.Kind)
	return operation.Errno == syscall.EIO && slices.ContainsFunc(c.Faults, func(fault *history.Fault) bool {
		return fault.Kind != history.FaultMountKill && canSeparateFromOwner(fault, operation) &&
			(leaseNs != 0 && isDuringFault(fault, leaseNs, operation.ReturnNs) ||
				isWrite && operation.CallNs < fault.EndNs && fault.StartNs < operation.ReturnNs)
	})
}

// canLackSpace reports whether operation stores data or saves it, and failed with ENOSPC for a full disk since startNs.
func (c *checker) canLackSpace(operation *history.Operation, startNs int64) bool {
	isStoring := operation.Kind.IsSave() || slices.Contains([]history.Kind{
		history.KindWrite, history.KindAppend, history.KindReplace, history.KindCreate, history.KindSetAttribute, history.KindTruncate, history.KindExtend,
	}, operation.Kind)
	return operation.Errno == syscall.ENOSPC && isStoring && slices.ContainsFunc(c.Faults, func(fault *history.Fault) bool {
		return fault.Kind == history.FaultDiskFull && isDuringFault(fault, startNs, operation.ReturnNs)
	})
}

// canReportLossOfOtherDescriptor reports whether operation is a sync whose error a fault can have caused for an unsaved write
// to its file on its mount, and no sync had told the outcome of that write when the descriptor of operation was opened.
func (c *checker) canReportLossOfOtherDescriptor(operation *history.Operation) bool {
	if operation.Kind != history.KindSync || isRefusal(operation) {
		return false
	}
	lostHandles, lockedHandles := map[history.ID]bool{}, map[history.ID]bool{}
	var failedCloses []*history.Operation
	for _, other := range c.Operations {
		switch {
		case other.Path != operation.Path || other.Mount != operation.Mount || other.Handle == operation.Handle || operation.Precedes(other):
		case c.isRevocable(other) && (c.canReportLoss(operation, other.CallNs) || c.canLackSpace(operation, other.CallNs)):
			lostHandles[other.Handle] = true
		case other.Kind.IsLock():
			lockedHandles[other.Handle] = true
		case other.IsPending() || other.ReturnNs >= c.getOpenTime(operation):
		case other.Kind == history.KindClose:
			if lostHandles[other.Handle] && (other.Errno == syscall.EIO || other.Errno == syscall.ENOSPC) { // canReportLossAfterClose judges a refused close.
				failedCloses = append(failedCloses, other)
			}
			delete(lostHandles, other.Handle)
		case other.Kind == history.KindSync && !isRefusal(other), other.Kind == history.KindTruncate && other.Handle == 0 && other.IsSuccessful():
			failedCloses = slices.DeleteFunc(failedCloses, func(failed *history.Operation) bool { return failed.Precedes(other) })
			// A sync keeps the buffer after ENOSPC, and can after the EIO of a lost lock.
			if other.Errno == syscall.EIO && !lockedHandles[other.Handle] {
				delete(lostHandles, other.Handle)
			}
		}
	}
	return len(lostHandles) > 0 || len(failedCloses) > 0
}

// canReportLossAfterClose reports whether operation is a sync with EIO that follows a refused close with unsaved writes to
// its file on its mount, and no sync has told the outcome of that close before its descriptor was opened.
func (c *checker) canReportLossAfterClose(operation *history.Operation) bool {
	if operation.Kind != history.KindSync || operation.Errno != syscall.EIO {
		return false
	}
	var lastRefusalNs, lastAnswerNs int64
	hasUnsavedWrites := map[history.ID]bool{}
	for _, other := range c.Operations {
		switch {
		case other.Mount != operation.Mount || other.IsPending() || operation.Precedes(other):
		case other.Path != operation.Path:
		case c.isRevocable(other):
			hasUnsavedWrites[other.Handle] = true
		case other.Kind == history.KindClose:
			if isRefusal(other) && hasUnsavedWrites[other.Handle] {
				lastRefusalNs = max(lastRefusalNs, other.ReturnNs)
			}
			delete(hasUnsavedWrites, other.Handle)
		case other.Kind == history.KindSync && !isRefusal(other) && other.ReturnNs < c.getOpenTime(operation):
			lastAnswerNs = max(lastAnswerNs, other.CallNs)
		}
	}
	return lastRefusalNs > lastAnswerNs
}

// checkRejectedWrites checks that each rejected write overlaps a mutation by another mount, and returns
// the other operations. For the first one of io_uring through an append-only descriptor, any mutation since its open suffices.
func (c *checker) checkRejectedWrites(operations []*history.Operation) []*history.Operation {
	hasRejection := map[history.ID]bool{}
	for _, write := range operations {
		if !write.IsRejectedWrite() {
			continue
		}
		startNs := write.CallNs
		if write.IsAppendOnly && write.Method == history.MethodIOUring && !hasRejection[write.Handle] {
			startNs, hasRejection[write.Handle] = c.getOpenTime(write), true
		}
		isOverlapping := func(other *history.Operation) bool {
			return other.Mount != write.Mount && other.Kind.IsMutation() && !write.Precedes(other) && buildEntry(other).Return >= startNs
		}
		if write.Class == history.ClassSlots || !slices.ContainsFunc(operations, isOverlapping) {
			c.addViolation(RuleAvailable, write.Path, "a write fails with EAGAIN although no other mount changes the file's size", write)
		}
	}
	return slices.DeleteFunc(operations, (*history.Operation).IsRejectedWrite)
}

// getOpenTime returns when the operation's descriptor was opened, or else when it was called.
func (c *checker) getOpenTime(operation *history.Operation) int64 {
	return cmp.Or(c.operationsByID[operation.Handle], operation).CallNs
}

// isRefusal reports whether operation has the error of a refusal, which for a page fault is SIGBUS.
func isRefusal(operation *history.Operation) bool {
	return operation.Errno == syscall.EHOSTUNREACH || operation.Errno == history.ErrnoBusError && operation.Method.IsMapping()
}

// isErrorOfDeadMount reports whether operation has an error that the kernel returns for a dead mount.
func isErrorOfDeadMount(operation *history.Operation) bool {
	switch operation.Errno {
	case syscall.ENOTCONN, syscall.ECONNABORTED:
		return true
	case history.ErrnoBusError:
		return operation.Method.IsMapping()
	case syscall.EIO:
		// The kernel reports a failed write-back as EIO, to every descriptor of the file.
		return operation.Class == history.ClassSlots
	}
	return false
}

// isCopyFailureOfKill reports whether operation failed with EIO and was in progress when fault killed its mount. The
// kernel gives that error if the signal interrupts its copy of a request or a reply (fuse_dev_do_read, fuse_dev_do_write).
func isCopyFailureOfKill(fault *history.Fault, operation *history.Operation) bool {
	const killDuration = 500 * time.Millisecond
	return operation.Errno == syscall.EIO && fault.StartNs < operation.ReturnNs && operation.ReturnNs < fault.StartNs+int64(killDuration)
}

func (c *checker) checkError(operation *history.Operation) {
	canBeRefused := false
	for _, fault := range c.Faults {
		switch {
		case !canSeparateFromOwner(fault, operation):
		case fault.Kind == history.FaultMountKill:
			if isDuringFault(fault, c.getOpenTime(operation), operation.ReturnNs) && isErrorOfDeadMount(operation) || isCopyFailureOfKill(fault, operation) {
				return
			}
		case fault.Kind != history.FaultMountPause && isDuringFault(fault, operation.CallNs, operation.ReturnNs):
			canBeRefused = true
		}
	}
	switch {
	case operation.Errno == syscall.ENOENT:
		c.addViolation(RuleFalseENOENT, operation.Path, "a path that exists is reported missing", operation)
	case !canBeRefused:
		c.addViolation(RuleAvailable, operation.Path, "a call fails although no fault separates it from the owner", operation)
	case !isRefusal(operation):
		c.addViolation(RuleRefusal, operation.Path, "a refusal has an error other than EHOSTUNREACH", operation)
	default:
		refusalTime := max(c.getWaitTime(operation), c.getTotalOutage(operation))
		c.verdict.LongestRefusal = max(c.verdict.LongestRefusal, refusalTime.Seconds())
		if refusalTime > RefusalLimit {
			c.addViolation(RuleRefusal, operation.Path, fmt.Sprintf("a refusal takes %s, more than %s", refusalTime, RefusalLimit), operation)
		}
	}
}

// getWaitTime returns the duration of the operation's longest call. If the client lost the owner
// during that call, it counts from the latest such fault, unless the call had already stalled.
func (c *checker) getWaitTime(operation *history.Operation) time.Duration {
	var longest time.Duration
	startNs := operation.ReturnNs - int64(operation.LongestCall)
	for _, fault := range c.Faults {
		if startNs < fault.StartNs && fault.StartNs < operation.ReturnNs && canSeparateFromOwner(fault, operation) {
			longest, startNs = max(longest, time.Duration(fault.StartNs-startNs)), fault.StartNs
		}
	}
	if longest <= StallLimit {
		longest = 0
	}
	return max(longest, time.Duration(operation.ReturnNs-startNs))
}

// getTotalOutage returns for how long of the operation's longest call any fault could separate its client from the owner.
func (c *checker) getTotalOutage(operation *history.Operation) (total time.Duration) {
	countedNs := operation.ReturnNs - int64(operation.LongestCall)
	for _, fault := range c.Faults {
		isOutage := fault.Kind != history.FaultMountPause && canSeparateFromOwner(fault, operation)
		if startNs, endNs := max(fault.StartNs, countedNs), min(fault.EndNs, operation.ReturnNs); startNs < endNs && isOutage {
			total, countedNs = total+time.Duration(endNs-startNs), endNs
		}
	}
	return total
}

// getTimeCutOff returns for how long of the operation's longest call the fault certainly separated
// its client from the owner. The result is at most 0 if it did not.
func getTimeCutOff(fault *history.Fault, operation *history.Operation) time.Duration {
	if fault.Kind != history.FaultPartition || operation.HeldAt == "" ||
		slices.Contains(fault.Targets, operation.Site) == slices.Contains(fault.Targets, operation.HeldAt) {
		return 0
	}
	return time.Duration(min(operation.ReturnNs, fault.EndNs) - max(operation.ReturnNs-int64(operation.LongestCall), fault.StartNs))
}

func (c *checker) checkDuration(operation *history.Operation) {
	faultName := "none"
	for _, fault := range c.Faults {
		// Clock jumps accompany all other faults, and would take their place in LongestCalls.
		if fault.Kind == history.FaultClockJump || !isDuringFault(fault, operation.CallNs, operation.ReturnNs) {
			continue
		}
		if canSeparateFromOwner(fault, operation) &&
			(fault.Kind == history.FaultMountPause && !operation.IsPending() || fault.Kind == history.FaultMountKill && operation.IsPending()) {
			return
		}
		if waitTime := getTimeCutOff(fault, operation); waitTime > RefusalLimit && operation.HasResult() {
			c.addViolation(RuleRefusal, operation.Path, fmt.Sprintf("a call is cut off from the owner for %s and is not refused", waitTime), operation)
		}
		faultName = fault.Name
	}
	c.verdict.LongestCalls[faultName] = max(c.verdict.LongestCalls[faultName], operation.LongestCall.Seconds())
	if operation.IsPending() {
		c.addViolation(RuleHang, operation.Path, "a call never returns", operation)
	} else if c.getWaitTime(operation) > StallLimit {
		c.addViolation(RuleProgress, operation.Path, fmt.Sprintf("a call takes %s, more than %s", operation.LongestCall, StallLimit), operation)
	}
}

// checkOwnerProgress checks that each site saves something that it owns in the second half of a
// partition, when the leases from before it have expired.
func (c *checker) checkOwnerProgress(fault *history.Fault) {
	hasProgress := map[string]bool{}
	for _, operation := range c.Operations {
		if operation.HeldAt != operation.Site || operation.CallNs > fault.EndNs {
			continue
		}
		isSave := operation.Kind == history.KindSync || operation.Kind == history.KindReplace
		hasProgress[operation.Site] = hasProgress[operation.Site] ||
			isSave && operation.IsSuccessful() && operation.ReturnNs > (fault.StartNs+fault.EndNs)/2 && operation.ReturnNs < fault.EndNs
	}
	for site, isProgressing := range hasProgress {
		if !isProgressing {
			c.addViolation(RuleProgress, "", fmt.Sprintf("site %s saves nothing that it owns in the second half of %s", site, fault))
		}
	}
}
