package fragment

import (
	"cmp"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// In a sealed tree, the sequence number of an ID consists of the node's index in the manifest, the number
// of the tree in its home shard, and sealedBit. Only the root, whose index is 0, is a fragment.
const (
	indexBits = 24
	treeShift = sequenceShift + indexBits
	treeBits  = 22
	sealedBit = 1 << (treeShift + treeBits)
	indexMask = (MaxSealedNodeCount - 1) << sequenceShift

	// MaxSealedNodeCount limits the files and directories of one sealed tree.
	MaxSealedNodeCount = 1 << indexBits
	// MaxSealedTreeNumber limits the sealed trees that one shard of one site can ever create.
	MaxSealedTreeNumber = 1<<treeBits - 1
	// MaxInlineManifestLength is the longest compressed manifest that a sealed root holds itself.
	MaxInlineManifestLength = 48 << 10
)

// MaxSnapshotPause is the longest time for which a snapshot holds back the changes of its source at once.
const MaxSnapshotPause = 2400 * time.Millisecond

// NewSealedRootID returns the ID of the root of the sealed tree with treeNumber.
func NewSealedRootID(homeSite, shard uint32, treeNumber uint64) uint64 {
	return NewID(homeSite, shard, treeNumber<<indexBits, true) | sealedBit
}

// NewSealedID returns the ID of the node with index in the tree of root.
func NewSealedID(root uint64, index int, isDirectory bool) uint64 {
	id := root | uint64(index)<<sequenceShift
	if !isDirectory {
		id &^= 1
	}
	return id
}

// IsSealed reports whether id is in a sealed tree, or is its root.
func IsSealed(id uint64) bool { return id&sealedBit != 0 }

// IsSealedRoot reports whether id is the root of a sealed tree.
func IsSealedRoot(id uint64) bool { return IsSealed(id) && id == GetSealedRoot(id) }

// GetSealedRoot returns the root of the sealed tree that has id.
func GetSealedRoot(id uint64) uint64 { return id&^indexMask | 1 }

// GetFragmentID returns the fragment that stores id: id itself, or the root of its sealed tree.
func GetFragmentID(id uint64) uint64 {
	if IsSealed(id) {
		return GetSealedRoot(id)
	}
	return id
}

// GetSealedIndex returns the index of id in the manifest of its tree.
func GetSealedIndex(id uint64) int { return int(id & indexMask >> sequenceShift) }

// GetClaimFile returns the fragment that all replicas of extent, which file uses, are stored under.
func GetClaimFile(extent *pb.Extent, file uint64) uint64 { return cmp.Or(extent.GetClaimFile(), file) }

// ListSites returns the sites in the bit set siteMask.
func ListSites(siteMask uint32) (sites []uint32) {
	for site := uint32(1); site <= MaxSite; site++ {
		if siteMask&(1<<site) != 0 {
			sites = append(sites, site)
		}
	}
	return sites
}
