package sealedtree

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A pack of which the base uses less than 1/minPackUseDivisor is not shared. Its remaining bytes are stored again,
// which costs at most a third of the changes that have emptied it.
const minPackUseDivisor = 4

// baseSnapshot is the earlier snapshot of a source with which a new one shares what is unchanged. Its zero value shares nothing.
type baseSnapshot struct {
	tree *Tree
	// home is the site that keeps the packs of the new snapshot.
	home uint32
	// nodes is indexed by source.
	nodes                map[uint64]baseNode
	manifestContentBytes int
	// packSites has the site that keeps each pack for the base.
	packSites map[fragment.ExtentID]uint32
}

type baseNode struct {
	index int
	// Without content and packedContent, nothing of the node's bytes is shared.
	content           []byte
	packedContent     *pb.Slice
	dataVersion, size uint64
	mtimeNs           int64
	// extentsHash is the result of hashExtents.
	extentsHash uint64
}

// loadBase returns the first usable one of the sealed roots in candidates.
func loadBase(cluster Cluster, caller *pb.Credentials, draft uint64, candidates []uint64) *baseSnapshot {
	for _, root := range candidates {
		inode, _, err := inspectRoot(cluster, root)
		// A mount with root squash can state any content for a source, so only its own user relies on its manifest.
		isTrusted := !inode.GetSeal().GetIsSquashed() || inode.Seal.Uid == caller.GetUid() && caller.GetUid() != 0
		if err != nil || len(inode.Links) == 0 || !isTrusted {
			continue
		}
		if tree, err := cluster.LoadTree(root); err == nil {
			return indexBase(tree, fragment.GetHome(draft))
		}
	}
	return new(baseSnapshot)
}

func indexBase(tree *Tree, home uint32) *baseSnapshot {
	base := &baseSnapshot{tree: tree, home: home, nodes: map[uint64]baseNode{}, packSites: map[fragment.ExtentID]uint32{}}
	usedBytes := map[fragment.ExtentID]uint64{}
	err := tree.visitNodes(func(index int, node *pb.SealedNode) {
		indexed := baseNode{index: index, dataVersion: node.SourceDataVersion, size: node.Inode.Size, mtimeNs: node.Inode.MtimeNs, extentsHash: hashExtents(node.Inode)}
		if isRegular(node.Inode) {
			indexed.content, indexed.packedContent = node.Content, node.PackedContent
			base.manifestContentBytes += len(node.Content)
		}
		if packed := indexed.packedContent; packed != nil {
			usedBytes[fragment.GetExtentID(packed.Extent)] += uint64(packed.Length)
		}
		base.nodes[node.Source] = indexed
	})
	if err != nil {
		return new(baseSnapshot)
	}
	for source, node := range base.nodes {
		if node.packedContent == nil {
			continue
		}
		extent := node.packedContent.Extent
		if usedBytes[fragment.GetExtentID(extent)]*minPackUseDivisor < uint64(extent.Length) {
			node.packedContent = nil
			base.nodes[source] = node
		} else if !fragment.IsSealed(source) { // A sealed source may have that pack itself, at another site.
			base.packSites[fragment.GetExtentID(extent)] = extent.Site
		}
	}
	return base
}

func (node baseNode) hasContent() bool { return len(node.content) > 0 || node.packedContent != nil }

// makeTarget asks for the content of source unless shareContent has it.
func (base *baseSnapshot) makeTarget(source uint64) *pb.CaptureTarget {
	target := &pb.CaptureTarget{Fragment: source}
	if node := base.nodes[source]; node.hasContent() {
		target.KnownDataVersion, target.KnownMtimeNs = node.dataVersion, node.mtimeNs
	}
	return target
}

// shareContent gives node the inline content that the base has of source, if that is unchanged. After the restore of a
// backup, a data version can be used again. The modification time tells such contents apart.
func (base *baseSnapshot) shareContent(source uint64, node *pb.SealedNode) (isShared bool) {
	shared := base.nodes[source]
	if !shared.hasContent() || shared.dataVersion != node.Inode.DataVersion || shared.mtimeNs != node.Inode.MtimeNs {
		return false
	}
	node.Content, node.PackedContent = shared.content, shared.packedContent.CloneVT()
	if node.PackedContent != nil {
		node.PackedContent.Extent.Site = base.home
	}
	return true
}

// loadPreviousSnapshot returns options.previousSnapshot. The base may be a manual snapshot instead, which also has the scheduled ones inside the tree.
func (build *builder) loadPreviousSnapshot() *baseSnapshot {
	switch base, root := build.packer.base, build.options.previousSnapshot; {
	case root == 0:
		return new(baseSnapshot)
	case base.tree != nil && base.tree.Root.Id == root:
		return base
	default:
		return loadBase(build.cluster, build.options.Caller, build.draft, []uint64{root})
	}
}

// hashExtents is equal for the files of one size that have the same ranges of the same extents. It is 0 for a file without any.
func hashExtents(file *pb.Inode) uint64 {
	if len(file.GetSlices()) == 0 {
		return 0
	}
	encoded := binary.AppendUvarint(nil, file.Size)
	for _, slice := range file.Slices {
		for _, field := range []uint64{slice.Extent.GetMount(), slice.Extent.GetSequence(), slice.FileOffset, uint64(slice.ExtentOffset), uint64(slice.Length)} {
			encoded = binary.AppendUvarint(encoded, field)
		}
	}
	return xxh3.Hash(encoded)
}

// recordRetained adds to mark the nodes of the base that the walked tree, whose nodes bySource has, lacks or has changed.
// A file that a seal, an unseal or a restore has given another ID is not lacking if it has the same extents.
func (base *baseSnapshot) recordRetained(mark *pb.ScheduledSnapshot, bySource map[uint64]*builtNode) {
	newFileCounts := map[uint64]int{}
	for source, current := range bySource {
		if _, isKnown := base.nodes[source]; !isKnown && len(base.nodes) > 0 && current.omission == nil {
			newFileCounts[hashExtents(current.GetInode())]++
		}
	}
	for source, earlier := range base.nodes {
		current := bySource[source]
		if current == nil && earlier.extentsHash != 0 && newFileCounts[earlier.extentsHash] > 0 {
			newFileCounts[earlier.extentsHash]--
			continue
		}
		if current == nil {
			mark.RetainedFileCount++
		}
		if current == nil || current.omission == nil && current.SourceDataVersion != earlier.dataVersion {
			mark.RetainedBytes = min(mark.RetainedBytes+earlier.size, math.MaxInt64)
		}
	}
}
