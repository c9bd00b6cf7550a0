package kernelcache

import (
	"errors"
	"syscall"
)

// The kernel ignores the first failure of a page fault, and starts the fault anew if a signal has arrived meanwhile.
// A thread with a periodic signal would never get SIGBUS while each refusal takes longer than that period.
// So when a thread keeps repeating one refused READ, some repetitions fail without a request.

const (
	// One fault sends at most maxFaultReadCount equal requests.
	maxFaultReadCount = 2
	// refusalCycle is the number of repetitions after which they are sent to the owner again.
	refusalCycle = 4 * maxFaultReadCount
)

// refusedFill is the latest refused READ of a file.
type refusedFill struct {
	byteRange
	thread    uint32
	count     int
	refusedAt instant
	err       error
}

func (refused *refusedFill) isRepeatedBy(current *fill, thread uint32) bool {
	return refused != nil && refused.byteRange == current.byteRange && refused.thread == thread && getNow() < refused.refusedAt.addDuration(ReplyMargin)
}

// takeRepeatedError returns the error of current if it must fail at once, and otherwise nil.
func (refused *refusedFill) takeRepeatedError(current *fill, thread uint32) error {
	if !refused.isRepeatedBy(current, thread) || refused.count%refusalCycle < refusalCycle/2 {
		return nil
	}
	refused.count++
	return refused.err
}

func (pages *pageState) recordRefusal(current *fill, thread uint32, err error) {
	if !errors.Is(err, syscall.EHOSTUNREACH) {
		return
	}
	count := 1
	if refused := pages.refused; refused != nil && refused.byteRange == current.byteRange && refused.thread == thread {
		count += refused.count
	}
	pages.refused = &refusedFill{current.byteRange, thread, count, getNow(), err}
}

// ForgetRefusal precedes a direct read of thread, which shows that its page fault has ended. That read can succeed without a lease.
func (cache *Cache) ForgetRefusal(file uint64, thread uint32) {
	cache.updateNode(file, func(node *node) {
		if refused := node.pages.refused; refused != nil && refused.thread == thread {
			node.pages.refused = nil
		}
	})
}
