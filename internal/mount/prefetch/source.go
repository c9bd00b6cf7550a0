package prefetch

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Cached is what a mount has of a fragment under a lease. Inode is nil if it has nothing.
type Cached struct {
	Inode *pb.Inode
	Site  uint32
	// HasData reports that the inline content of a file, or all Entries of a directory, are cached too.
	HasData bool
	Entries []*pb.Entry
	Content []byte
}

// Range is the bytes [Start, End) of a file.
type Range struct{ Start, End uint64 }

// RangeLoad copies Ranges of File to the site and, with IsForMount, into the mount's memory. File needs only its ID and slices.
type RangeLoad struct {
	File       *pb.Inode
	Ranges     []Range
	IsForMount bool
	// IsExact states that the rest of the ranges' blocks will probably not be read.
	IsExact bool
	// IsBulk states that the ranges are likely to be read, but yield the link to those of other mounts.
	IsBulk bool
	// QueuePosition is a result of View.ReserveQueuePosition, or 0.
	QueuePosition int64
}

// View is the planner's view of the mount. Its methods do not block.
type View interface {
	GetCached(id uint64) Cached
	// GetParent returns the last known parent of directory, or 0.
	GetParent(directory uint64) uint64
	// GetCachedChild returns the fragment that has name in directory, or 0 if there is none or it is unknown.
	GetCachedChild(directory uint64, name string) uint64
	// DropGuess evicts id from the mount unless an application has used it.
	DropGuess(id uint64)
	// GetLink returns the latest estimate for another site, or nil.
	GetLink(site uint32) *pb.LinkEstimate
	// GetLastWANFetch returns the end of the mount's latest request that has made its site fetch from another one, or 0.
	GetLastWANFetch() clock.Instant
	// ReserveQueuePosition returns a position for byteCount in the mount's queue of reads, which passes those of all later calls.
	ReserveQueuePosition(byteCount int64) int64
	// GetProcess returns the process of thread and its parent, or zeros.
	GetProcess(thread uint32) (process, parent uint32)
}

// Source is the mount's access to its site. Failures are left to the read that needs the data.
type Source interface {
	View
	// LoadFragments returns the number of bytes that crossed the WAN because of this call. So does LoadRanges.
	LoadFragments(ctx context.Context, load *pb.Load, class pb.Class) (wanBytes int64)
	LoadRanges(ctx context.Context, load RangeLoad, class pb.Class) (wanBytes int64)
	// ReadText returns the extents of file, which an application has just read, or nil unless IsText accepts them.
	ReadText(ctx context.Context, file *pb.Inode) []byte
	// CallWorkingSet sends request to the owner of directory. The answer is nil if there is no set.
	CallWorkingSet(ctx context.Context, directory uint64, request *pb.StoredWorkingSet) (*pb.StoredWorkingSet, error)
}

type threadKey struct{}

// WithThread returns a context for the calls that a thread of the mount's machine makes. Calls without
// one count as those of a single process.
func WithThread(ctx context.Context, thread uint32) context.Context {
	return context.WithValue(ctx, threadKey{}, thread)
}

// GetThread returns the thread of WithThread, or 0.
func GetThread(ctx context.Context) uint32 {
	thread, _ := ctx.Value(threadKey{}).(uint32)
	return thread
}
