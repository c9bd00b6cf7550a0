package sealedtree

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	maxConcurrentCreates = 128
	// ownerAccess lets a caller with root squash fill a directory, whatever its final mode is.
	ownerAccess = 0o700
	// firstFence is the write lease that a fragment is created with.
	firstFence = 1
)

// Remove removes name in directory, which is the sealed tree root. The caller has checked that the user may change the name.
func Remove(cluster Cluster, caller *pb.Credentials, directory uint64, name string, root uint64) error {
	inode, _, err := inspectRoot(cluster, root)
	if err != nil {
		return err
	}
	if !state.MayUnseal(caller, inode) {
		return errNotOwner
	}
	return publishDraft(cluster, caller, &pb.Publish{Directory: directory, Name: []byte(name), Replaced: root})
}

// restorer builds an ordinary tree with the content of a sealed one.
type restorer struct {
	cluster Cluster
	caller  *pb.Credentials
	tree    *Tree
	// created has the new fragment of each node, by index.
	created []uint64
	// holdSites has the hold of each node that gets one, by ID.
	holdSites map[uint64]uint32
}

// restoredName is one entry of the sealed tree.
type restoredName struct {
	directory uint64
	entry     *pb.Entry
	// parent is nil in the top directory.
	parent *restoredName
}

// formatPath is for errors only: the paths of all names of a deep tree take quadratic memory.
func (name *restoredName) formatPath() string {
	var components []string
	for ; name != nil; name = name.parent {
		components = append(components, string(name.entry.Name))
	}
	slices.Reverse(components)
	return path.Join(components...)
}

// Unseal is Remove that puts an ordinary tree with the same content, at the mount's site, in the place of root.
// holdSites has the holds of subtrees, by the ID of their top node. created has the new fragment of each node, by index.
func Unseal(cluster Cluster, caller *pb.Credentials, directory uint64, name string, root uint64, holdSites map[uint64]uint32) (created []uint64, err error) {
	tree, err := loadPermittedTree(cluster, caller, root)
	if err != nil {
		return nil, err
	}
	top, err := tree.decodeNode(root)
	if err != nil {
		return nil, err
	}
	template := &pb.Inode{Mode: ownerAccess, Uid: top.Inode.Uid, Gid: top.Inode.Gid}
	draft, _, err := createDraft(cluster, root, &pb.TreeRequest{Credentials: caller, Kind: &pb.TreeRequest_CreateDraft{CreateDraft: template}})
	if err != nil {
		return nil, err
	}
	defer cluster.HoldDraft(draft)()
	// The new inodes get the owners that the tree had, whoever unseals it.
	restore := &restorer{cluster: cluster, caller: permission.SkipChecks(caller), tree: tree, created: make([]uint64, len(tree.encoded))}
	restore.created[0], restore.holdSites = draft, map[uint64]uint32{}
	maps.Copy(restore.holdSites, holdSites)
	if err := restore.fillDraft(top); err != nil {
		return nil, err
	}
	return restore.created, publishDraft(cluster, caller, &pb.Publish{Directory: directory, Name: []byte(name), Replaced: root, Draft: draft})
}

// CheckRemovable fails with EACCES unless caller could remove each name of the tree that Unseal makes of root.
func CheckRemovable(cluster Cluster, caller *pb.Credentials, root uint64) error {
	tree, err := loadPermittedTree(cluster, caller, root)
	if err != nil {
		return err
	}
	top, err := tree.decodeNode(root)
	if err != nil {
		return err
	}
	levels, links, err := (&restorer{tree: tree}).listNames(top)
	if err != nil {
		return err
	}
	checkDirectory := permission.NewSubtreeCheck(caller, permission.Write)
	for _, name := range slices.Concat(append(levels, links)...) {
		directory, err := tree.GetNode(name.directory)
		if err != nil {
			return err
		}
		mode, uid := directory.Inode.Mode, directory.Inode.Uid
		isRemovable := checkDirectory == nil || checkDirectory(permission.GetAttributes(directory.Inode)) == nil
		if isRemovable && permission.NeedsOwnedChild(caller, mode, uid) {
			child, err := tree.decodeNode(name.entry.Child)
			if err != nil {
				return err
			}
			isRemovable = permission.HasOwnerRights(caller, child.Inode.Uid, child.Inode.Gid)
		}
		if !isRemovable {
			return fmt.Errorf("%q is in a directory of user %d, from which user %d may not move it: %w", name.formatPath(), uid, caller.GetUid(), syscall.EACCES)
		}
	}
	return nil
}

func (restore *restorer) fillDraft(top *pb.SealedNode) error {
	levels, links, err := restore.listNames(top)
	if err != nil {
		return err
	}
	for _, name := range slices.Concat(append(levels, links)...) {
		if site := restore.holdSites[name.directory]; site != 0 {
			restore.holdSites[name.entry.Child] = site
		}
	}
	if err := restore.setHold(top.Inode.Id, 0); err != nil {
		return err
	}
	for _, level := range levels {
		if err := restore.visitNames(level, restore.createNode); err != nil {
			return err
		}
	}
	if err := restore.visitNames(links, restore.linkNode); err != nil {
		return err
	}
	directories := slices.DeleteFunc(slices.Concat(levels...), func(name restoredName) bool { return !fragment.IsDirectory(name.entry.Child) })
	if err := restore.visitNames(directories, func(name restoredName) error { return restore.finishDirectory(name.entry.Child, nil) }); err != nil {
		return err
	}
	restore.cluster.ReportProgress(1, 0)
	return restore.finishDirectory(top.Inode.Id, top.Inode.Xattrs)
}

// listNames returns the first name of each node by depth, and the other names.
func (restore *restorer) listNames(top *pb.SealedNode) (levels [][]restoredName, links []restoredName, err error) {
	isListed := map[uint64]bool{}
	for next := listEntries(top, nil); len(next) > 0; {
		var level, children []restoredName
		for _, name := range next {
			if isListed[name.entry.Child] {
				links = append(links, name)
				continue
			}
			node, err := restore.tree.decodeNode(name.entry.Child)
			if err != nil {
				return nil, nil, err
			}
			isListed[name.entry.Child], level, children = true, append(level, name), append(children, listEntries(node, &name)...)
		}
		levels, next = append(levels, level), children
	}
	return levels, links, nil
}

func listEntries(directory *pb.SealedNode, parent *restoredName) (names []restoredName) {
	for _, entry := range directory.Entries {
		names = append(names, restoredName{directory.Inode.Id, entry, parent})
	}
	return names
}

func (restore *restorer) visitNames(names []restoredName, visit func(restoredName) error) error {
	return restore.cluster.RunAll(len(names), maxConcurrentCreates, func(index int) error {
		if err := visit(names[index]); err != nil {
			return fmt.Errorf("%q: %w", names[index].formatPath(), err)
		}
		return nil
	})
}

func (restore *restorer) getCreated(id uint64) uint64 {
	return restore.created[fragment.GetSealedIndex(id)]
}

func (restore *restorer) createNode(name restoredName) error {
	node, err := restore.tree.decodeNode(name.entry.Child)
	if err == nil && node.PackedContent != nil {
		node.Content, err = restore.cluster.ReadSlice(node.PackedContent)
	}
	if err != nil {
		return err
	}
	template := copyAttributes(node.Inode)
	template.Slices = nil
	create := &pb.Create{
		Directory: restore.getCreated(name.directory), Name: name.entry.Name, Mode: template.Mode, Rdev: template.Rdev,
		Template: template, InlineContent: node.Content, AcquireWrite: len(node.Inode.Slices) > 0,
	}
	if fragment.IsDirectory(name.entry.Child) {
		create.Mode |= ownerAccess
	}
	reply, err := restore.cluster.Mutate(&pb.Mutation{Credentials: restore.caller, Kind: &pb.Mutation_Create{Create: create}})
	restore.created[fragment.GetSealedIndex(name.entry.Child)] = reply.GetCreated()
	if err == nil && create.AcquireWrite {
		err = restore.commitSlices(reply.Created, node.Inode)
	}
	if err != nil {
		return err
	}
	restore.cluster.ReportProgress(1, template.Size)
	return restore.setHold(name.entry.Child, restore.holdSites[name.directory])
}

// commitSlices gives the new fragment file the slices of source. The owner adds their references, and copies the extents that its site lacks.
func (restore *restorer) commitSlices(file uint64, source *pb.Inode) error {
	change := &pb.ContentChange{Slices: source.Slices, Size: source.Size}
	// A commit raises ctime to its mtime, so one that may be in the future is set separately.
	change.MtimeNs = min(source.MtimeNs, restore.tree.Root.Seal.GetTimeNs())
	err := restore.updateFragment(file, &pb.Operation{Kind: &pb.Operation_CommitWrite{CommitWrite: &pb.CommitWrite{Fence: firstFence, Release: true, Change: change}}})
	if err != nil || change.MtimeNs == source.MtimeNs {
		return err
	}
	return restore.updateFragment(file, &pb.Operation{Kind: &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{MtimeNs: new(source.MtimeNs)}}})
}

// setHold sets the hold of the new fragment of id, which was created with that of inheritedSite.
func (restore *restorer) setHold(id uint64, inheritedSite uint32) error {
	if restore.holdSites[id] == inheritedSite {
		return nil
	}
	return restore.updateFragment(restore.getCreated(id), &pb.Operation{Kind: &pb.Operation_SetHold{SetHold: &pb.SetHold{Site: restore.holdSites[id]}}})
}

func (restore *restorer) updateFragment(id uint64, operation *pb.Operation) error {
	operation.Fragment = id
	_, err := restore.cluster.Mutate(&pb.Mutation{Credentials: restore.caller, Kind: &pb.Mutation_Update{Update: operation}})
	return err
}

func (restore *restorer) linkNode(name restoredName) error {
	if fragment.IsDirectory(name.entry.Child) {
		return fmt.Errorf("the manifest has several names for this directory: %w", syscall.EIO)
	}
	entry := &pb.Entry{Name: name.entry.Name, Child: restore.getCreated(name.entry.Child), FileType: name.entry.FileType}
	_, err := restore.cluster.Mutate(&pb.Mutation{Credentials: restore.caller, Kind: &pb.Mutation_Link{Link: &pb.Link{Directory: restore.getCreated(name.directory), Entry: entry}}})
	return err
}

// finishDirectory adds xattrs to the new fragment of id, and restores the mode and the times, which filling it has changed.
func (restore *restorer) finishDirectory(id uint64, xattrs []*pb.Xattr) error {
	node, err := restore.tree.GetNode(id)
	if err != nil {
		return err
	}
	var operations []*pb.Operation
	for _, xattr := range xattrs {
		operations = append(operations, &pb.Operation{Kind: &pb.Operation_SetXattr{SetXattr: &pb.SetXattr{Name: xattr.GetName(), Value: xattr.GetValue()}}})
	}
	change := &pb.SetAttributes{Mode: new(node.Inode.Mode), AtimeNs: new(node.Inode.AtimeNs), MtimeNs: new(node.Inode.MtimeNs)}
	for _, operation := range append(operations, &pb.Operation{Kind: &pb.Operation_SetAttributes{SetAttributes: change}}) {
		if err := restore.updateFragment(restore.getCreated(id), operation); err != nil {
			return err
		}
	}
	return nil
}
