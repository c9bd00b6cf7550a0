package volume

import (
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Attributes is the state of an inode, with this mount's buffered writes applied.
type Attributes struct {
	// ID is the fragment ID. It is never reused, and the root is fragment.RootID.
	ID uint64
	// Mode includes the S_IFMT bits.
	Mode, UID, GID, Rdev, LinkCount uint32
	// ACL is the access ACL.
	ACL  permission.ACL
	Size uint64
	// AllocatedBytes is Size without the holes.
	AllocatedBytes            uint64
	AtimeNs, MtimeNs, CtimeNs int64
	// Link is the name of a directory outside sealed trees and, from GetPermissions, of a sealed root. It is nil for the root and for a removed one, and is immutable.
	Link *pb.ParentLink
	// DataVersion increases with each committed change of the bytes, the size or the entries.
	DataVersion uint64
	// IsBuffered reports that this mount holds the write lease, so the bytes may differ from
	// those of DataVersion. Expiry is then 0.
	IsBuffered bool
	// Expiry is the end of the lease on the attributes and on the bytes of DataVersion. If it
	// is 0, they must not be cached.
	Expiry clock.Instant
	// BufferExpiry is, with IsBuffered, the end of the lease until which only this mount can change the file, or 0.
	BufferExpiry clock.Instant
	// IsPathOnly reports that the times and the link count of a directory may be outdated. Expiry is then 0.
	IsPathOnly bool
	// IsPinned reports the same for a directory whose owner is cut off, so that no request brings current ones.
	IsPinned bool
	// IsSealed reports that the inode is in a sealed tree. Its attributes and bytes never change, so they
	// may be cached beyond Expiry, except those of its root.
	IsSealed bool
}

// GetPermissions returns the attributes that decide who may access the inode.
func (attributes *Attributes) GetPermissions() permission.Attributes {
	return permission.Attributes{Mode: attributes.Mode, UID: attributes.UID, GID: attributes.GID, ACL: attributes.ACL}
}

// Entry is the result of a lookup or of the creation of a name.
type Entry struct {
	// Attributes is zero if the name does not exist.
	Attributes Attributes
	// Expiry is the end of the lease on the name, whether or not it exists. If it is 0, the
	// result must not be cached.
	Expiry clock.Instant
	// IsSealed reports that the directory is sealed, so the name never changes. The name of a sealed root can.
	IsSealed bool
}

// Listing is a snapshot of a directory.
type Listing struct {
	// Entries is sorted by name, has neither "." nor "..", and is immutable.
	Entries []*pb.Entry
	// Parent is the directory's parent, or the directory itself for the root and for a removed one.
	Parent uint64
	// Expiry is the end of the lease on Entries. If it is 0, they must not be cached.
	Expiry clock.Instant
	// IsSealed reports that Entries never changes. The Parent of a sealed root can.
	IsSealed bool
}

// Statistics is the capacity of the mount's site.
type Statistics struct {
	CapacityBytes, AvailableBytes uint64
	// FragmentCount counts the files and directories that the site owns.
	FragmentCount uint64
}

// Name is one name of a directory.
type Name struct {
	Directory uint64
	Name      string
}

// Invalidator removes state from the caches below a Volume, such as the kernel's. Each method
// returns once those caches can no longer serve that state. The methods are called concurrently,
// and with no lock that a read needs.
//
// A Volume stops serving the state before it calls a method. A result with an expiry can therefore
// be outdated only if its call began before the method's call did. The Invalidator must order
// itself against such calls: it waits until their results are in its caches, or it keeps them out.
type Invalidator interface {
	// GetRecallWait is that of session.Handler.
	GetRecallWait(id uint64) (wait func())
	// InvalidateFragments removes the attributes, the bytes, the listing and all names, missing
	// ones too, of each fragment. It runs for a recall, and must not wait for a mutation.
	InvalidateFragments(fragments []uint64)
	// InvalidateShard is InvalidateFragments for every fragment of a shard.
	InvalidateShard(shard uint32)
	// PrepareMutation runs on the goroutine of the call that mutates, or on a background goroutine
	// for a commit, before the mutation is sent. It removes the attributes and listings of
	// fragments, and names. The caller of a write or truncation removes the cached bytes itself.
	PrepareMutation(fragments []uint64, names []Name)
}
