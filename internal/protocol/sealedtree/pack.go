package sealedtree

import (
	"sync"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxManifestContentBytes of inline content stay in the manifest, which saves a small tree a fetch.
	maxManifestContentBytes = 128 << 10
	// packBytes is the size of the extents that hold the other inline content, and the manifest.
	packBytes = 4 << 20
)

// packer stores the inline content of a tree's files.
type packer struct {
	cluster Cluster
	draft   uint64
	base    *baseSnapshot

	// mutex is not held during a call of cluster.
	mutex                sync.Mutex
	manifestContentBytes int
	openPack             *pack
}

type pack struct {
	extent *pb.Extent
	data   []byte
}

func newPacker(cluster Cluster, draft uint64, base *baseSnapshot) *packer {
	return &packer{cluster: cluster, draft: draft, base: base, manifestContentBytes: base.manifestContentBytes}
}

func isRegular(inode *pb.Inode) bool { return inode.Mode&syscall.S_IFMT == syscall.S_IFREG }

// placeContent gives node the content that the base has of source, or else keeps its own in the manifest or moves it into a pack.
func (packer *packer) placeContent(source uint64, node *pb.SealedNode) error {
	if !isRegular(node.Inode) || node.PackedContent != nil || packer.base.shareContent(source, node) {
		return nil
	}
	return packer.storePack(packer.addContent(node))
}

// addContent returns a pack if it is full.
func (packer *packer) addContent(node *pb.SealedNode) (fullPack *pack) {
	packer.mutex.Lock()
	defer packer.mutex.Unlock()
	length := len(node.Content)
	if length == 0 || packer.manifestContentBytes+length <= maxManifestContentBytes {
		packer.manifestContentBytes += length
		return nil
	}
	if packer.openPack == nil {
		packer.openPack = &pack{extent: packer.cluster.NewExtent()}
	}
	open := packer.openPack
	node.PackedContent = &pb.Slice{Length: uint32(length), ExtentOffset: uint32(len(open.data)), Extent: open.extent}
	open.data, node.Content = append(open.data, node.Content...), nil
	if len(open.data) < packBytes {
		return nil
	}
	packer.openPack = nil
	return open
}

// storePack does nothing if stored is nil. The draft's write lease keeps the pack at the mount's site until the root's site has it.
func (packer *packer) storePack(stored *pack) error {
	if stored == nil {
		return nil
	}
	stored.extent.Length, stored.extent.ClaimFile = uint32(len(stored.data)), packer.draft
	claim := &pb.ExtentClaim{Extent: stored.extent.CloneVT(), File: packer.draft, Fence: firstFence}
	stored.extent.Site = fragment.GetHome(packer.draft)
	err := packer.cluster.PutExtent(claim, stored.data)
	stored.extent.Mount, stored.extent.Sequence = claim.Extent.Mount, claim.Extent.Sequence // Root squash binds the ID to the bytes.
	return err
}
