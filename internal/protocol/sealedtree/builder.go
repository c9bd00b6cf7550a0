package sealedtree

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	batchLength          = 512
	maxConcurrentBatches = 64
)

var errTooManyNodes = fmt.Errorf("a sealed tree has at most %d files and directories: %w", fragment.MaxSealedNodeCount, syscall.EFBIG)

// builder collects the manifest of a tree, which it freezes or has captured.
type builder struct {
	cluster Cluster
	options SealOptions
	draft   uint64
	packer  *packer
	// extentOrigins has the site from which the root's site fetches an extent that the manifest places there.
	extentOrigins map[fragment.ExtentID]uint32
	// captured is the source of a snapshot.
	captured map[uint64]*capturedFragment
	// mark and guard are those of the pb.Seal.
	mark  *pb.ScheduledSnapshot
	guard *pb.AccessGuard

	// mutex is not held during a call of cluster.
	mutex sync.Mutex
	// nodes is in the order of the walk, which their IDs have as the index.
	nodes    []*builtNode
	bySource map[uint64]*builtNode
	// frozen has one fragment of each shard and site that has frozen any.
	frozen map[shardAddress]uint64
}

type shardAddress struct{ site, shard uint32 }

type builtNode struct {
	*pb.SealedNode
	id, source uint64
	// sourceParents has the source of the directory of each of links.
	links         []*pb.ParentLink
	sourceParents []uint64
	// children has the ID of the node of each entry.
	children []uint64
	selected selection
	// hasRemovedExtents states that the source names a removed site for some of its extents.
	hasRemovedExtents bool
	// omission, without a path, is set if the tree leaves the node out.
	omission *pb.Omission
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
	top := build.addNodeLocked(build.options.Source)
	top.sourceParents = []uint64{build.options.Directory}
	if build.options.isStaged() {
		top.selected = newSelection(build.options.StagedPaths)
	}
	for visitedCount := 0; visitedCount < len(build.nodes); {
		level := slices.Clone(build.nodes[visitedCount:])
		visitedCount = len(build.nodes)
		if err := build.visitNodes(level, build.addGrant); err != nil {
			return err
		}
	}
	build.removeOmittedNodes()
	// The first freeze of a file knew only one of its directories.
	linked := slices.DeleteFunc(slices.Clone(build.nodes), func(node *builtNode) bool {
		return !build.options.IsInPlace || fragment.IsSealed(node.source) || len(node.links) < 2
	})
	if err := build.visitNodes(linked, ignoreGrant); err != nil {
		return err
	}
	return build.packer.storePack(build.packer.openPack)
}

func ignoreGrant(*builtNode, *pb.Grant) error { return nil }

// batchByKey divides elements into batches whose members have one key.
func batchByKey[Element any](elements []Element, getKey func(Element) uint64) (batches [][]Element) {
	groups := map[uint64][]Element{}
	for _, element := range elements {
		groups[getKey(element)] = append(groups[getKey(element)], element)
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		batches = slices.AppendSeq(batches, slices.Chunk(groups[key], batchLength))
	}
	return batches
}

// visitNodes freezes the sources of nodes and passes them to visit. It reads those in sealed trees from their manifests,
// and those of a snapshot from its capture.
func (build *builder) visitNodes(nodes []*builtNode, visit func(*builtNode, *pb.Grant) error) error {
	batches := batchByKey(nodes, func(node *builtNode) uint64 {
		if fragment.IsSealed(node.source) {
			return fragment.GetSealedRoot(node.source)
		}
		return uint64(fragment.GetShard(node.source))
	})
	return build.cluster.RunAll(len(batches), maxConcurrentBatches, func(index int) error {
		switch {
		case fragment.IsSealed(batches[index][0].source):
			return build.addSealedNodes(batches[index])
		case build.options.IsInPlace:
			return build.freezeBatch(batches[index], visit)
		}
		return build.addCapturedNodes(batches[index])
	})
}

func (build *builder) addCapturedNodes(nodes []*builtNode) error {
	for _, node := range nodes {
		captured := build.captured[node.source]
		if captured.node == nil {
			if err := build.omitNode(node, captured.errno); err != nil {
				return build.explainRefusal(node, captured.errno)
			}
		} else if err := build.fillNode(node, captured.node); err != nil {
			return err
		}
	}
	return nil
}

// freezeBatch takes nodes whose sources are in one shard.
func (build *builder) freezeBatch(nodes []*builtNode, visit func(*builtNode, *pb.Grant) error) error {
	for len(nodes) > 0 {
		freeze, remaining := &pb.FreezeTree{Draft: build.draft}, map[uint64]*builtNode{}
		build.mutex.Lock()
		for _, node := range nodes {
			remaining[node.source] = node
			freeze.Targets = append(freeze.Targets, &pb.FreezeTarget{Fragment: node.source, ReplacedDirectories: slices.Clone(node.sourceParents)})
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
	if grant.Inode.Quota != nil && build.options.Caller.GetUid() != 0 {
		return fmt.Errorf("%q has a quota, which the seal would end, and only root may; take a snapshot instead: %w", build.formatPath(node), syscall.EPERM)
	}
	return build.addContentAndNode(node, convertGrant(grant))
}

// convertGrant returns a node with the IDs of the source tree. It takes ownership of grant.
func convertGrant(grant *pb.Grant) *pb.SealedNode {
	for _, slice := range grant.Inode.Slices {
		slice.Extent.ClaimFile = fragment.GetClaimFile(slice.Extent, grant.Inode.Id)
	}
	return &pb.SealedNode{Inode: grant.Inode, Entries: grant.Entries, Content: grant.InlineContent}
}

// addSealedNodes takes nodes whose sources are in one sealed tree.
func (build *builder) addSealedNodes(nodes []*builtNode) error {
	tree, err := build.cluster.LoadTree(fragment.GetSealedRoot(nodes[0].source))
	if err != nil {
		for _, node := range nodes {
			if build.omitNode(node, err) != nil {
				return sourceLoss{fmt.Errorf("%q: %w", build.formatPath(node), err)}
			}
		}
		return nil
	}
	permit := permission.NewSubtreeCheck(build.options.Caller, permission.Read)
	for _, node := range nodes {
		stored, err := tree.decodeNode(node.source)
		if err == nil && permit != nil {
			err = permit(permission.GetAttributes(stored.Inode))
		}
		if err == nil && build.options.isStaged() && build.options.Source == node.source { // A restore returns the tree as it was.
			stored, err = tree.decodeUnguarded(node.source)
		}
		if err != nil {
			if build.omitNode(node, err) == nil {
				continue
			}
			return fmt.Errorf("%q: %w", build.formatPath(node), err)
		}
		if build.options.IsInPlace && node.source == tree.Root.Id { // It must get no copy before it is absorbed.
			if err := build.freezeBatch([]*builtNode{node}, ignoreGrant); err != nil {
				return err
			}
		}
		if err := build.addContentAndNode(node, stored); err != nil {
			return err
		}
	}
	return nil
}

func (build *builder) addContentAndNode(node *builtNode, source *pb.SealedNode) error {
	build.cluster.ReportProgress(1, source.Inode.Size)
	if err := build.packer.placeContent(node.source, source); err != nil {
		return err
	}
	return build.fillNode(node, source)
}

// fillNode takes ownership of source, which has the IDs of the source tree, and whose content is placed.
func (build *builder) fillNode(node *builtNode, source *pb.SealedNode) error {
	node.SealedNode = source
	node.Source, node.SourceDataVersion = 0, 0
	if !build.options.IsInPlace {
		node.Source, node.SourceDataVersion = node.source, source.Inode.DataVersion
	}
	node.Inode = copyAttributes(source.Inode)
	// A copy of another user's program would keep its privileges after the original has been replaced.
	if uid := build.options.Caller.GetUid(); uid != 0 && uid != node.Inode.Uid {
		removePrivileges(node.Inode, true, true)
	}
	if !build.options.IsInPlace && !build.options.isStaged() {
		removeEntries(node.SealedNode, build.isStagingDirectory)
	}
	// The target of the restore has this directory already, so its clone is discarded. With root squash, only the caller can own that.
	if caller := build.options.Caller; node.selected != nil && caller.GetIsSquashed() && node.Inode.Uid != caller.Uid {
		node.Inode.Mode, node.Inode.Uid, node.Inode.Gid, node.Inode.Xattrs = syscall.S_IFDIR|ownerAccess, caller.Uid, caller.Gid, nil
	}
	node.selected.filterEntries(node.SealedNode)
	return build.addChildren(node)
}

func (build *builder) addChildren(node *builtNode) error {
	build.mutex.Lock()
	defer build.mutex.Unlock()
	if len(build.nodes)+len(node.Entries) > build.options.getMaxNodeCount() {
		return errTooManyNodes
	}
	for _, entry := range node.Entries {
		child := build.bySource[entry.Child]
		if child == nil {
			child = build.addNodeLocked(entry.Child)
			child.selected = node.selected[string(entry.Name)]
		}
		child.links, child.sourceParents = append(child.links, &pb.ParentLink{Directory: node.id, Name: entry.Name}), append(child.sourceParents, node.source)
		node.children = append(node.children, child.id)
	}
	return nil
}
