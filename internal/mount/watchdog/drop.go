package watchdog

import (
	"context"
	"math"
	"os"
	"time"
)

const (
	// A range whose notification takes blockedTimeout is split into splitCount parts.
	blockedTimeout = 5 * time.Millisecond
	splitCount     = 16
	// Each notification in progress takes a thread. Whole files and parts each get maxThreadCount.
	maxThreadCount = 2048
	// maxWritingThreadCount replaces it for parts while dirty pages are written back. Nested ranges wait for the same pages, and
	// each write-back wakes all their threads: 2,048 took five times as long (journal/bugs/311-dirty-pages-of-a-paused-mount.md).
	maxWritingThreadCount = 128
)

// notifier is the part of *fusedev.Device that the watchdog uses for a file.
type notifier interface {
	InvalidateAttributes(nodeID uint64) error
	InvalidatePages(nodeID uint64, offset, length int64) error
	RaiseSize(nodeID, size uint64) error
}

// dropper drops pages without knowing the requests in progress. A notification blocks at the first page that is being
// read or is dirty, until the mount process resumes, so the pages after that need notifications of their own.
type dropper struct {
	kernel notifier
	// These semaphores count the notifications in progress.
	fileThreads, partThreads chan struct{}
	isWritingBack            func() bool
}

func newDropper(kernel notifier, isWritingBack func() bool) *dropper {
	return &dropper{kernel: kernel, isWritingBack: isWritingBack, fileThreads: make(chan struct{}, maxThreadCount), partThreads: make(chan struct{}, maxThreadCount)}
}

// dropPages returns when the pages of nodeID from offset on are dropped. Those that no request blocks go first.
func (dropper *dropper) dropPages(nodeID, offset uint64) {
	pageSize := int64(os.Getpagesize())
	dropper.dropRange(context.Background(), dropper.fileThreads, nodeID, int64(offset)/pageSize, math.MaxInt64/pageSize)
}

// dropRange takes page numbers. ctx ends when a range that contains this one is dropped.
func (dropper *dropper) dropRange(ctx context.Context, threads chan struct{}, nodeID uint64, start, end int64) {
	for threads == dropper.partThreads && len(threads) >= maxWritingThreadCount && dropper.isWritingBack() && ctx.Err() == nil {
		time.Sleep(blockedTimeout)
	}
	select {
	case threads <- struct{}{}:
		defer func() { <-threads }()
	case <-ctx.Done():
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if partLength := (end - start + splitCount - 1) / splitCount; end-start > 1 {
		defer time.AfterFunc(blockedTimeout, func() {
			for partStart := start; partStart < end && ctx.Err() == nil; partStart += partLength {
				go dropper.dropRange(ctx, dropper.partThreads, nodeID, partStart, min(partStart+partLength, end))
			}
		}).Stop()
	}
	pageSize := int64(os.Getpagesize())
	_ = dropper.kernel.InvalidatePages(nodeID, start*pageSize, (end-start)*pageSize) // It fails only if the kernel no longer has the inode.
}
