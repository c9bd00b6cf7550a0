package kernelcache

import (
	"fmt"
	"math"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Export returns what the kernel has after a drain (drain.go), except for the handles. No request may follow.
func (cache *Cache) Export() *pb.KernelState {
	cache.isDisabled.Store(true)
	state := &pb.KernelState{AliasCount: cache.aliasCount.Load()}
	cache.visitNodes(func(nodeID uint64, node *node) { state.Nodes = append(state.Nodes, cache.exportNode(nodeID, node)) })
	table := &cache.dentries
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	for _, exported := range state.Nodes {
		for _, name := range table.names[exported.NodeId] {
			_, isOutdated := table.outdatedNames[name]
			exported.Dentries = append(exported.Dentries, &pb.KernelDentry{DirectoryNodeId: name.DirectoryNodeID, Name: []byte(name.Name), IsOutdated: isOutdated})
		}
	}
	return state
}

func (cache *Cache) exportNode(nodeID uint64, node *node) *pb.KernelNode {
	sent := &node.sent
	exported := &pb.KernelNode{
		NodeId: nodeID, Fragment: cache.GetFragmentID(nodeID), LookupCount: node.lookupCount, ParentNodeId: node.parentNodeID, SupersededIn: node.supersededIn,
		Mode: sent.permissions.mode, Uid: sent.permissions.uid, Gid: sent.permissions.gid, Size: sent.content.size, CtimeNs: sent.content.ctimeNs, LinkCount: sent.linkCount,
		MayLackPermissions: sent.skipped != permissions{} || sent.isUnproven, HasCapabilityProbe: node.pages.size.isProbed,
	}
	exported.Acl, exported.MayHaveAcls = []byte(sent.permissions.acl), node.acl.mayBeCached()
	for _, acl := range node.acl.access {
		exported.CachedAcls = append(exported.CachedAcls, []byte(acl))
	}
	if !fragment.IsDirectory(exported.Fragment) {
		exported.File = node.pages.kernel.Export()
	}
	for name := range node.missingNames {
		exported.MissingNames = append(exported.MissingNames, []byte(name))
	}
	return exported
}

// Import gives a new Cache the result of Export. ImportHandle and then ResumePages and ResumeTimeouts must follow.
func (cache *Cache) Import(state *pb.KernelState) {
	cache.drainPhase.Store(drainFrozen)
	cache.aliasCount.Store(state.GetAliasCount())
	for _, exported := range state.GetNodes() {
		if exported.NodeId == cache.rootNodeID {
			cache.replaceRoot(exported.Fragment, exported.NodeId, importNode(exported))
		} else {
			cache.insertNode(cache.getStripe(exported.Fragment), exported.Fragment, exported.NodeId, importNode(exported))
		}
		for _, dentry := range exported.Dentries {
			name := Name{dentry.DirectoryNodeId, string(dentry.Name)}
			if cache.dentries.setLocked(name, exported.NodeId); dentry.IsOutdated {
				cache.dentries.outdatedNames[name] = struct{}{}
			}
		}
	}
	for index := range cache.stripes { // The newest alias of a directory is the last.
		for _, aliases := range cache.stripes[index].aliases {
			slices.Sort(aliases)
		}
	}
}

func importNode(exported *pb.KernelNode) *node {
	imported := &node{lookupCount: exported.LookupCount, parentNodeID: exported.ParentNodeId, supersededIn: exported.SupersededIn}
	sent := &imported.sent
	sent.permissions.mode, sent.permissions.uid, sent.permissions.gid = exported.Mode, exported.Uid, exported.Gid
	if sent.permissions.acl = permission.ACL(exported.Acl); exported.MayHaveAcls {
		imported.acl.replyCount = 1
	}
	for _, acl := range exported.CachedAcls {
		imported.acl.access = append(imported.acl.access, permission.ACL(acl))
	}
	sent.content, sent.linkCount, sent.repliedLinkCount = contentSerial{exported.Size, exported.CtimeNs}, exported.LinkCount, exported.LinkCount
	if exported.MayLackPermissions {
		sent.skipped, sent.isUnconfirmed, sent.isUnproven = sent.permissions, true, true
	}
	imported.pages.kernel, imported.pages.size.isProbed = coherence.ImportFile(coherence.Instant(getNow()), exported.File), exported.HasCapabilityProbe
	if imported.pages.kernel.MayHavePages() {
		imported.pages.filled.closedBytes = math.MaxUint64
	}
	if len(exported.MissingNames) > 0 {
		imported.missingNames = map[string]struct{}{}
	}
	for _, name := range exported.MissingNames {
		imported.missingNames[string(name)] = struct{}{}
	}
	return imported
}

// ImportHandle is Grant.Open for an inherited handle. Release must get the same kind.
func (cache *Cache) ImportHandle(file uint64, kind HandleKind) error {
	pages := cache.updatePages(file, func(node *node) {
		if node.openCount++; !kind.NeedsNoLease {
			node.pages.countUser(kind, 1)
			node.pages.openers.addOpener(kind.Opener)
		}
		if kind.IsAppending {
			node.pages.restoration.appenderCount++
		}
	})
	if pages == nil {
		return fmt.Errorf("the inherited state has a handle of file %s, but not its inode", fragment.Format(file))
	}
	return nil
}
