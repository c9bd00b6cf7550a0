package procfs

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ListSiblings returns the threads of the process of thread, or nil if it cannot read them.
func (thread Thread) ListSiblings() (siblings []Thread) {
	directory, err := thread.OpenFile("task")
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0) // A process that exits has no further threads.
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 32); err == nil {
			siblings = append(siblings, Thread(number))
		}
	}
	return siblings
}

// ReadRunTime returns the processor time of a thread that has or waits for a processor. isRunnable is false for
// any other, and if the kernel does not report that time.
func (thread Thread) ReadRunTime() (runTime time.Duration, isRunnable bool) {
	if !thread.ReadStatus().IsRunnable() {
		return 0, false
	}
	statistics, _ := thread.ReadFile("schedstat")
	field, _, _ := strings.Cut(statistics, " ")
	nanoseconds, _ := strconv.ParseInt(field, 10, 64)
	return time.Duration(nanoseconds), nanoseconds > 0
}

// IsInterruptible reports whether the thread is in an interruptible sleep, stopped or a zombie.
func (status Status) IsInterruptible() bool {
	return strings.IndexAny(status.getField("State"), "STtZ") == 0
}

// HasExited reports whether no thread has the ID thread. Unlike a failed read, it is false for a thread that /proc hides.
func (thread Thread) HasExited() bool {
	_, err := unix.Getpriority(unix.PRIO_PROCESS, int(thread))
	return errors.Is(err, unix.ESRCH)
}

// IsTruncatingPages reports whether thread sleeps within truncate_pagecache. That is known only if its kernel stack can be read,
// and ends in a sleep: the stack of a thread that has a processor is arbitrary.
func (thread Thread) IsTruncatingPages() (isTruncating, isKnown bool) {
	if !CanReadStacks() {
		return false, false
	}
	stack, err := thread.ReadWhenAsleep("stack", 0)
	return strings.Contains(stack, " truncate_"), err == nil && stack != "" && !thread.ReadStatus().IsRunnable()
}
