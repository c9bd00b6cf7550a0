package sealedtree

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// relativeRoot stands for the root in the IDs of a manifest, so that an unchanged node has the same encoding in each snapshot.
	relativeRoot = 1
	// maxChangeExtentCount bounds the extents that a manifest has beyond those of a new one.
	maxChangeExtentCount = 96
)

// storeManifest returns the seal of the walked tree, and all its extents.
func (build *builder) storeManifest() (*pb.Seal, []*pb.Extent, error) {
	seal := &pb.Seal{NodeCount: uint64(len(build.nodes))}
	var extents extentSet
	for _, node := range build.nodes {
		extents.addNode(node.SealedNode)
		seal.Size = min(seal.Size+node.Inode.Size, math.MaxInt64) // Sparse files can exceed that.
	}
	manifest, isChange := build.encodeChanges()
	if isChange {
		seal.ManifestExtents = build.packer.base.tree.Root.Seal.CloneVT().ManifestExtents
	} else {
		manifest = &pb.Manifest{Nodes: build.encodeNodes(new(baseSnapshot))}
	}
	if byteCount := manifest.SizeVT(); byteCount > maxManifestBytes {
		return nil, nil, fmt.Errorf("the manifest has %d bytes, the limit is %d: %w", byteCount, maxManifestBytes, syscall.EFBIG)
	}
	var compressed []byte
	if manifest.SizeVT() > 0 {
		compressed = compressManifest(manifest)
	}
	if !isChange && len(compressed) <= fragment.MaxInlineManifestLength {
		seal.InlineManifest, compressed = compressed, nil
	} else {
		seal.InlineManifest = compressManifest(&pb.Manifest{Nodes: [][]byte{state.Encode(&pb.SealedNode{Inode: build.nodes[0].Inode})}})
	}
	var packs []*pack
	for data := range slices.Chunk(compressed, packBytes) {
		packs = append(packs, &pack{build.cluster.NewExtent(), data})
		seal.ManifestExtents = append(seal.ManifestExtents, packs[len(packs)-1].extent)
	}
	if err := build.cluster.RunAll(len(packs), maxConcurrentBatches, func(index int) error { return build.packer.storePack(packs[index]) }); err != nil {
		return nil, nil, err
	}
	extents.addExtents(seal.ManifestExtents...)
	seal.Shares = countShares(extents.extents)
	return seal, extents.extents, nil
}

func compressManifest(manifest *pb.Manifest) []byte {
	return getEncoder().EncodeAll(state.Encode(manifest), nil)
}

// encodeChanges returns what turns the manifest of the base into that of the walked tree. It declines if a reader would
// then load over twice as much as from a new manifest, which the changes since the last new one have paid for.
func (build *builder) encodeChanges() (manifest *pb.Manifest, isChange bool) {
	base := build.packer.base
	if base.tree == nil || fragment.GetHome(base.tree.Root.Id) != base.home || len(base.tree.encoded)+len(build.nodes) > fragment.MaxSealedNodeCount {
		return nil, false
	}
	extents := base.tree.Root.Seal.ManifestExtents
	shortExtents := slices.DeleteFunc(slices.Clone(extents), func(extent *pb.Extent) bool { return extent.Length == packBytes })
	if len(extents) == 0 || len(shortExtents) > maxChangeExtentCount {
		return nil, false
	}
	manifest = new(pb.Manifest)
	usedBytes := 0
	for index, encoded := range build.encodeNodes(base) {
		usedBytes += len(encoded)
		if index >= len(base.tree.encoded) || !bytes.Equal(encoded, base.tree.encoded[index]) {
			manifest.Changes = append(manifest.Changes, &pb.ManifestChange{Index: uint32(index), Node: encoded})
		}
	}
	return manifest, base.tree.manifestBytes+manifest.SizeVT() <= min(2*usedBytes, maxManifestBytes)
}

// encodeNodes returns Manifest.nodes. A node keeps its index in base, unless a directory would then precede its parent.
func (build *builder) encodeNodes(base *baseSnapshot) [][]byte {
	indices, indexCount := make([]int, len(build.nodes)), 1
	if base.tree != nil {
		indexCount = len(base.tree.encoded)
	}
	convertID := func(id uint64) uint64 {
		return fragment.NewSealedID(relativeRoot, indices[fragment.GetSealedIndex(id)], fragment.IsDirectory(id))
	}
	for position := 1; position < len(build.nodes); position++ {
		node := build.nodes[position]
		index, parentIndex := base.nodes[node.source].index, indices[fragment.GetSealedIndex(node.links[0].Directory)]
		if index == 0 || fragment.IsDirectory(node.id) && index <= parentIndex {
			index, indexCount = indexCount, indexCount+1
		}
		indices[position] = index
	}
	encoded := make([][]byte, indexCount)
	for position, node := range build.nodes {
		node.Inode.Id, node.Inode.Links = convertID(node.id), make([]*pb.ParentLink, len(node.links))
		for linkIndex, link := range node.links {
			node.Inode.Links[linkIndex] = &pb.ParentLink{Directory: convertID(link.Directory), Name: link.Name}
		}
		for entryIndex, entry := range node.Entries {
			entry.Child = convertID(node.children[entryIndex])
		}
		encoded[indices[position]] = state.Encode(node.SealedNode)
	}
	return encoded
}

func countShares(extents []*pb.Extent) []*pb.SealShare {
	bySite := map[uint32]*pb.SealShare{}
	for _, extent := range extents {
		share := cmp.Or(bySite[extent.Site], &pb.SealShare{Site: extent.Site})
		bySite[extent.Site], share.ExtentCount, share.ByteCount = share, share.ExtentCount+1, share.ByteCount+uint64(extent.Length)
	}
	return slices.SortedFunc(maps.Values(bySite), func(a, b *pb.SealShare) int { return cmp.Compare(a.Site, b.Site) })
}
