package sealedtree

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	freezeBatchLength    = 512
	maxConcurrentFreezes = 64
	// maxManifestContentBytes of inline content stay in the manifest, which saves a small tree a fetch.
	maxManifestContentBytes = 128 << 10
	// packBytes is the size of the extents that hold the other inline content, and the manifest.
	packBytes = 4 << 20
)

// builder freezes a tree and collects its manifest.
type builder struct {
	cluster Cluster
	options SealOptions
	draft   uint64

	// mutex is not held during a call of cluster.
	mutex sync.Mutex
	// nodes is in the order of the manifest.
	nodes    []*builtNode
	bySource map[uint64]*builtNode
	// frozen has one fragment of each shard and site that has frozen any.
	frozen               map[shardAddress]uint64
	manifestContentBytes int
	openPack             *pack
}

type shardAddress struct{ site, shard uint32 }

type builtNode struct {
	*pb.SealedNode
	id, source uint64
	// sourceParents has the source of the directory of each of links.
	links         []*pb.ParentLink
	sourceParents []uint64
	// hasRemovedExtents states that the source names a removed site for some of its extents.
	hasRemovedExtents bool
}

type pack struct {
	extent *pb.Extent
	data   []byte
}

// formatPath returns the path of node within the tree.
func (build *builder) formatPath(node *builtNode) string {
	build.mutex.Lock()
	defer build.mutex.Unlock()
	result := "."
	for ; len(node.links) > 0; node = build.nodes[fragment.GetSealedIndex(node.links[0].Directory)] {
		result = path.Join(string(node.links[0].Name), result)
	}
	return result
}

func (build *builder) addNodeLocked(source uint64) *builtNode {
	node := &builtNode{id: fragment.NewSealedID(build.draft, len(build.nodes), fragment.IsDirectory(source)), source: source}
	build.nodes, build.bySource[source] = append(build.nodes, node), node
	return node
}

// walkTree visits one level of the tree at a time.
func (build *builder) walkTree() error {
	build.addNodeLocked(build.options.Source).sourceParents = []uint64{build.options.Directory}
	for visitedCount := 0; visitedCount < len(build.nodes); {
		level := slices.Clone(build.nodes[visitedCount:])
		visitedCount = len(build.nodes)
		if err := build.visitNodes(level, build.addGrant); err != nil {
			return err
		}
	}
	// The first freeze of a file knew only one of its directories.
	linked := slices.DeleteFunc(slices.Clone(build.nodes), func(node *builtNode) bool {
		return !build.options.IsInPlace || fragment.IsSealed(node.source) || len(node.links) < 2
	})
	if err := build.visitNodes(linked, ignoreGrant); err != nil {
		return err
	}
	return build.storePack(build.openPack)
}

func ignoreGrant(*builtNode, *pb.Grant) error { return nil }

// visitNodes freezes the sources of nodes and passes them to visit. It reads those in sealed trees from their manifests.
func (build *builder) visitNodes(nodes []*builtNode, visit func(*builtNode, *pb.Grant) error) error {
	groups := map[uint64][]*builtNode{}
	for _, node := range nodes {
		key := uint64(fragment.GetShard(node.source))
		if fragment.IsSealed(node.source) {
			key = fragment.GetSealedRoot(node.source)
		}
		groups[key] = append(groups[key], node)
	}
	var batches [][]*builtNode
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		batches = slices.AppendSeq(batches, slices.Chunk(groups[key], freezeBatchLength))
	}
	return build.cluster.RunAll(len(batches), maxConcurrentFreezes, func(index int) error {
		if fragment.IsSealed(batches[index][0].source) {
			return build.addSealedNodes(batches[index])
		}
		return build.freezeBatch(batches[index], visit)
	})
}

// freezeBatch takes nodes whose sources are in one shard.
func (build *builder) freezeBatch(nodes []*builtNode, visit func(*builtNode, *pb.Grant) error) error {
	for len(nodes) > 0 {
		freeze, remaining := &pb.FreezeTree{Draft: build.draft}, map[uint64]*builtNode{}
		build.mutex.Lock()
		for _, node := range nodes {
			target := &pb.FreezeTarget{Fragment: node.source}
			if remaining[node.source] = node; build.options.IsInPlace {
				target.ReplacedDirectories = slices.Clone(node.sourceParents)
			}
			freeze.Targets = append(freeze.Targets, target)
		}
		build.mutex.Unlock()
		reply, err := callTree(build.cluster, nodes[0].source, pb.Class_CLASS_MIGRATION, &pb.TreeRequest{
			Credentials: build.options.Caller, Kind: &pb.TreeRequest_Freeze{Freeze: freeze},
		})
		if err != nil {
			return fmt.Errorf("%q: %w", build.formatPath(nodes[0]), err)
		}
		if refused := remaining[reply.Tree.GetRefused()]; refused != nil {
			return build.explainRefusal(refused, syscall.Errno(reply.Tree.Errno))
		}
		for _, grant := range reply.Grants {
			build.mutex.Lock()
			build.frozen[shardAddress{grant.OwnerSite, fragment.GetShard(grant.Inode.Id)}] = grant.Inode.Id
			build.mutex.Unlock()
			if err := visit(remaining[grant.Inode.Id], grant); err != nil {
				return err
			}
			delete(remaining, grant.Inode.Id)
		}
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *builtNode) bool { return remaining[node.source] == nil })
	}
	return nil
}

func (build *builder) explainRefusal(node *builtNode, errno syscall.Errno) error {
	switch errno { //nolint:exhaustive // The others explain themselves.
	case syscall.EBUSY:
		return fmt.Errorf("%q is being sealed by another command: %w", build.formatPath(node), errno)
	case syscall.EROFS:
		return fmt.Errorf("%q has been replaced by a sealed tree: %w", build.formatPath(node), errno)
	case syscall.EPERM:
		return fmt.Errorf("%q: %w", build.formatPath(node), errNotOwner)
	case syscall.EINVAL:
		return fmt.Errorf("%q is a sealed tree with copies, which would end: move it out, unseal it, or take a snapshot instead: %w", build.formatPath(node), errno)
	default:
		return fmt.Errorf("%q: %w", build.formatPath(node), errno)
	}
}

func (build *builder) addGrant(node *builtNode, grant *pb.Grant) error {
	source := grant.Inode
	for _, slice := range source.Slices {
		slice.Extent.ClaimFile = fragment.GetClaimFile(slice.Extent, source.Id)
	}
	return build.fillNode(node, &pb.SealedNode{Inode: source, Entries: grant.Entries, Content: grant.InlineContent})
}

// addSealedNodes takes nodes whose sources are in one sealed tree. That cannot lose its name while its parent is frozen.
func (build *builder) addSealedNodes(nodes []*builtNode) error {
	tree, err := build.cluster.LoadTree(fragment.GetSealedRoot(nodes[0].source))
	if err != nil {
		return fmt.Errorf("%q: %w", build.formatPath(nodes[0]), err)
	}
	permit := permission.NewSubtreeCheck(build.options.Caller, permission.Read)
	for _, node := range nodes {
		stored, err := tree.decodeNode(node.source)
		if err == nil && permit != nil {
			err = permit(stored.Inode.Mode, stored.Inode.Uid, stored.Inode.Gid)
		}
		if err != nil {
			return fmt.Errorf("%q: %w", build.formatPath(node), err)
		}
		if build.options.IsInPlace && node.source == tree.Root.Id { // It must get no copy before it is absorbed.
			if err := build.freezeBatch([]*builtNode{node}, ignoreGrant); err != nil {
				return err
			}
		}
		if err := build.fillNode(node, stored); err != nil {
			return err
		}
	}
	return nil
}

// fillNode takes ownership of source, which has the IDs of the source tree.
func (build *builder) fillNode(node *builtNode, source *pb.SealedNode) error {
	node.SealedNode = source
	node.Inode = copyAttributes(source.Inode)
	// A copy of another user's program would keep its privileges after the original has been replaced.
	if uid := build.options.Caller.GetUid(); uid != 0 && uid != node.Inode.Uid {
		removePrivileges(node.Inode, true, true)
	}
	build.cluster.ReportProgress(1, node.Inode.Size)
	fullPack, err := build.addChildrenAndContent(node)
	return cmp.Or(err, build.storePack(fullPack))
}

// addChildrenAndContent returns a pack if it is full.
func (build *builder) addChildrenAndContent(node *builtNode) (fullPack *pack, err error) {
	build.mutex.Lock()
	defer build.mutex.Unlock()
	if len(build.nodes)+len(node.Entries) > fragment.MaxSealedNodeCount {
		return nil, fmt.Errorf("a sealed tree has at most %d files and directories: %w", fragment.MaxSealedNodeCount, syscall.EFBIG)
	}
	for _, entry := range node.Entries {
		child := build.bySource[entry.Child]
		if child == nil {
			child = build.addNodeLocked(entry.Child)
		}
		child.links, child.sourceParents = append(child.links, &pb.ParentLink{Directory: node.id, Name: entry.Name}), append(child.sourceParents, node.source)
		entry.Child = child.id
	}
	length := len(node.Content)
	if length == 0 || node.Inode.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return nil, nil
	}
	if build.manifestContentBytes+length <= maxManifestContentBytes {
		build.manifestContentBytes += length
		return nil, nil
	}
	if build.openPack == nil {
		build.openPack = &pack{extent: build.cluster.NewExtent()}
	}
	open := build.openPack
	node.PackedContent = &pb.Slice{Length: uint32(length), ExtentOffset: uint32(len(open.data)), Extent: open.extent}
	if open.data, node.Content = append(open.data, node.Content...), nil; len(open.data) < packBytes {
		return nil, nil
	}
	build.openPack = nil
	return open, nil
}

// storePack does nothing if stored is nil. The draft's write lease keeps the pack at the mount's site until the root's site has it.
func (build *builder) storePack(stored *pack) error {
	if stored == nil {
		return nil
	}
	stored.extent.Length, stored.extent.ClaimFile = uint32(len(stored.data)), build.draft
	claim := &pb.ExtentClaim{Extent: stored.extent.CloneVT(), File: build.draft, Fence: firstFence}
	stored.extent.Site = fragment.GetHome(build.draft)
	err := build.cluster.PutExtent(claim, stored.data)
	stored.extent.Mount, stored.extent.Sequence = claim.Extent.Mount, claim.Extent.Sequence // Root squash binds the ID to the bytes.
	return err
}

// storeManifest returns the seal of the walked tree, and all its extents.
func (build *builder) storeManifest() (*pb.Seal, []*pb.Extent, error) {
	seal, manifest := &pb.Seal{NodeCount: uint64(len(build.nodes))}, new(pb.Manifest)
	var extents extentSet
	for _, node := range build.nodes {
		node.Inode.Id, node.Inode.Links = node.id, node.links
		manifest.Nodes = append(manifest.Nodes, state.Encode(node.SealedNode))
		extents.addNode(node.SealedNode)
		seal.Size += node.Inode.Size
	}
	if byteCount := manifest.SizeVT(); byteCount > maxManifestBytes {
		return nil, nil, fmt.Errorf("the manifest has %d bytes, the limit is %d: %w", byteCount, maxManifestBytes, syscall.EFBIG)
	}
	compressed := getEncoder().EncodeAll(state.Encode(manifest), nil)
	var packs []*pack
	if len(compressed) <= fragment.MaxInlineManifestLength {
		seal.InlineManifest, compressed = compressed, nil
	} else {
		top := state.Encode(&pb.SealedNode{Inode: build.nodes[0].Inode})
		seal.InlineManifest = getEncoder().EncodeAll(state.Encode(&pb.Manifest{Nodes: [][]byte{top}}), nil)
	}
	for data := range slices.Chunk(compressed, packBytes) {
		packs = append(packs, &pack{build.cluster.NewExtent(), data})
		seal.ManifestExtents = append(seal.ManifestExtents, packs[len(packs)-1].extent)
	}
	if err := build.cluster.RunAll(len(packs), maxConcurrentFreezes, func(index int) error { return build.storePack(packs[index]) }); err != nil {
		return nil, nil, err
	}
	extents.addExtents(seal.ManifestExtents...)
	seal.Shares = countShares(extents.extents)
	return seal, extents.extents, nil
}

func countShares(extents []*pb.Extent) []*pb.SealShare {
	bySite := map[uint32]*pb.SealShare{}
	for _, extent := range extents {
		share := cmp.Or(bySite[extent.Site], &pb.SealShare{Site: extent.Site})
		bySite[extent.Site], share.ExtentCount, share.ByteCount = share, share.ExtentCount+1, share.ByteCount+uint64(extent.Length)
	}
	return slices.SortedFunc(maps.Values(bySite), func(a, b *pb.SealShare) int { return cmp.Compare(a.Site, b.Site) })
}
