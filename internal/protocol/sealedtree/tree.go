package sealedtree

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/schema"
)

const (
	// maxManifestBytes bounds a manifest before its compression.
	maxManifestBytes = 2 << 30
	// decodedNodeBytes estimates the memory of a Node besides its encoding.
	decodedNodeBytes = 600
)

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxManifestBytes))
		return decoder
	})
)

// Tree is the manifest of a sealed tree. It is immutable and safe for concurrent use.
type Tree struct {
	// Root is the root's fragment when the tree was loaded. Its link and its copies may have changed since.
	Root    *pb.Inode
	encoded [][]byte
	// decoded has the nodes that were used, except for decodedTop, which depends on the guard.
	decoded    []atomic.Pointer[Node]
	decodedTop atomic.Pointer[Node]
	// manifestBytes includes the nodes that later changes have replaced.
	manifestBytes int
}

// Node is one file or directory in the form that readers need. It is immutable.
type Node struct {
	// Inode has the packed content as a slice.
	Inode   *pb.Inode
	Entries []*pb.Entry
	Content []byte
}

// Load reads the manifest of root. readAll returns the concatenated bytes of extents.
func Load(root *pb.Inode, readAll func(extents []*pb.Extent) ([]byte, error)) (*Tree, error) {
	extents := root.Seal.GetManifestExtents()
	if len(extents) == 0 {
		return LoadInline(root)
	}
	compressed, err := readAll(extents)
	if err != nil {
		return nil, err
	}
	return decodeTree(root, compressed)
}

// LoadInline returns the part of the tree that the fragment root holds. With manifest extents, that is only the root's attributes.
func LoadInline(root *pb.Inode) (*Tree, error) {
	return decodeTree(root, root.Seal.GetInlineManifest())
}

func decodeTree(root *pb.Inode, compressed []byte) (*Tree, error) {
	manifest := new(pb.Manifest)
	encoded, err := getDecoder().DecodeAll(compressed, nil)
	if err == nil {
		err = schema.Decode(manifest, encoded)
	}
	if err == nil {
		err = applyChanges(manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the manifest of %s: %w: %w", fragment.Format(root.Id), err, syscall.EIO)
	}
	return &Tree{Root: root, encoded: manifest.Nodes, decoded: make([]atomic.Pointer[Node], len(manifest.Nodes)), manifestBytes: len(encoded)}, nil
}

func applyChanges(manifest *pb.Manifest) error {
	for _, change := range manifest.Changes {
		switch index := int(change.GetIndex()); {
		case index < len(manifest.Nodes):
			manifest.Nodes[index] = change.GetNode()
		case index == len(manifest.Nodes):
			manifest.Nodes = append(manifest.Nodes, change.GetNode())
		default:
			return fmt.Errorf("a change has index %d, expected at most %d", index, len(manifest.Nodes))
		}
	}
	return nil
}

// GetByteCount estimates the memory of the tree when all its nodes have been used.
func (tree *Tree) GetByteCount() int { return tree.manifestBytes + len(tree.encoded)*decodedNodeBytes }

// MayChangeGuard reports whether the permissions of the top directory can change, which the lease on the root covers.
func (tree *Tree) MayChangeGuard() bool { return tree.Root.Seal.GetScheduled() != nil }

// UpdateGuard returns tree with the guard of root, which is a later state of tree.Root.
func (tree *Tree) UpdateGuard(root *pb.Inode) *Tree {
	if root.Version < tree.Root.Version && root.Epoch == tree.Root.Epoch || proto.Equal(root.Seal.GetGuard(), tree.Root.Seal.GetGuard()) {
		return tree
	}
	return &Tree{Root: root, encoded: tree.encoded, decoded: tree.decoded, manifestBytes: tree.manifestBytes}
}

// GetNode returns the node id.
func (tree *Tree) GetNode(id uint64) (*Node, error) {
	index := fragment.GetSealedIndex(id)
	cached := &tree.decodedTop
	if index > 0 && index < len(tree.decoded) {
		cached = &tree.decoded[index]
	}
	if node := cached.Load(); node != nil && node.Inode.Id == id {
		return node, nil
	}
	stored, err := tree.decodeNode(id)
	if err != nil {
		return nil, err
	}
	inode := stored.Inode
	inode.InlineLength, inode.Epoch, inode.Version, inode.DataVersion = uint32(len(stored.Content)), 1, 1, 1
	if packed := stored.PackedContent; packed != nil {
		inode.Slices = fragment.OverlaySlices([]*pb.Slice{packed}, inode.Slices)
	}
	if index == 0 {
		inode.Links = tree.Root.Links
	}
	node := &Node{Inode: inode, Entries: stored.Entries, Content: stored.Content}
	cached.Store(node)
	return node, nil
}

// ListSources returns the ID of the source of directory and of each of its entries, by their IDs. That is 0 unless the tree is a
// snapshot of format version 4 or later.
func (tree *Tree) ListSources(directory uint64) (map[uint64]uint64, error) {
	parent, err := tree.GetNode(directory)
	if err != nil {
		return nil, err
	}
	sources := make(map[uint64]uint64, len(parent.Entries)+1)
	for _, entry := range append(slices.Clip(parent.Entries), &pb.Entry{Child: directory}) {
		child, err := tree.decodeNode(entry.Child)
		if err != nil {
			return nil, err
		}
		sources[entry.Child] = child.Source
	}
	return sources, nil
}

// FindEntry returns the entry of name, or nil.
func (node *Node) FindEntry(name string) *pb.Entry {
	if index, isFound := slices.BinarySearchFunc(node.Entries, []byte(name), func(entry *pb.Entry, name []byte) int {
		return bytes.Compare(entry.Name, name)
	}); isFound {
		return node.Entries[index]
	}
	return nil
}

// decodeNode returns a new message, which is valid although any mount may have written the manifest.
func (tree *Tree) decodeNode(id uint64) (*pb.SealedNode, error) {
	stored, err := tree.decodeUnguarded(id)
	if err == nil && id == tree.Root.Id {
		state.ApplyGuard(stored.Inode, tree.Root.Seal.GetGuard())
	}
	return stored, err
}

// decodeUnguarded is decodeNode with the permissions that the source of the top directory had.
func (tree *Tree) decodeUnguarded(id uint64) (*pb.SealedNode, error) {
	index, stored := fragment.GetSealedIndex(id), new(pb.SealedNode)
	isDecoded := index < len(tree.encoded) && schema.Decode(stored, bytes.Clone(tree.encoded[index])) == nil
	if isDecoded {
		resolveIDs(stored, tree.Root.Id)
	}
	if !isDecoded || !isValidNode(stored, id) {
		return nil, fmt.Errorf("the manifest has no valid node %s: %w", fragment.Format(id), syscall.EIO)
	}
	inode := stored.Inode
	if stored.Inode = copyAttributes(inode); tree.Root.Seal.GetIsSquashed() {
		removePrivileges(stored.Inode, inode.Uid == 0, inode.Gid == 0)
		stored.Inode.Rdev = 0
		if inode.Uid == 0 && tree.Root.Seal.ReplacesRootUser {
			stored.Inode.Uid = tree.Root.Seal.Uid
		}
	}
	stored.Inode.Id, stored.Inode.Links = id, inode.Links
	return stored, nil
}

// resolveIDs puts root in the place of relativeRoot. Manifests before format version 4 have the whole IDs.
func resolveIDs(node *pb.SealedNode, root uint64) {
	resolve := func(id *uint64) {
		if fragment.GetSealedRoot(*id) == relativeRoot {
			*id = fragment.NewSealedID(root, fragment.GetSealedIndex(*id), fragment.IsDirectory(*id))
		}
	}
	if node.Inode == nil {
		return
	}
	resolve(&node.Inode.Id)
	for _, link := range node.Inode.Links {
		resolve(&link.Directory)
	}
	for _, entry := range node.Entries {
		resolve(&entry.Child)
	}
}

func isValidNode(node *pb.SealedNode, id uint64) bool {
	inode := node.Inode
	if inode.GetId() != id || fragment.IsDirectory(id) != (inode.Mode&syscall.S_IFMT == syscall.S_IFDIR) || inode.Size > fragment.MaxFileSize ||
		uint64(len(node.Content)) > inode.Size || !areValidSlices(inode.Slices, inode.Size) ||
		node.PackedContent != nil && !areValidSlices([]*pb.Slice{node.PackedContent}, min(inode.Size, fragment.MaxInlineLength)) {
		return false
	}
	var previousName []byte
	for _, entry := range node.Entries {
		child := entry.GetChild()
		if fragment.GetSealedRoot(child) != fragment.GetSealedRoot(id) || fragment.IsDirectory(child) && child <= id ||
			fragment.CheckName(id, string(entry.Name)) != 0 || bytes.Compare(previousName, entry.Name) >= 0 {
			return false
		}
		previousName = entry.Name
	}
	return true
}

func areValidSlices(fileSlices []*pb.Slice, size uint64) bool {
	var offset uint64
	for _, slice := range fileSlices {
		if extent := slice.GetExtent(); extent.GetClaimFile() == 0 || extent.Site > fragment.MaxSite || extent.Length > fragment.MaxExtentLength ||
			slice.FileOffset < offset || slice.FileOffset > size || uint64(slice.ExtentOffset)+uint64(slice.Length) > uint64(extent.Length) {
			return false
		}
		offset = fragment.GetSliceEnd(slice)
	}
	return offset <= size
}

// copyAttributes returns what a sealed tree keeps of source, besides its names. It shares the slices.
func copyAttributes(source *pb.Inode) *pb.Inode {
	return &pb.Inode{
		Mode: source.Mode, Uid: source.Uid, Gid: source.Gid, Rdev: source.Rdev, Size: source.Size,
		AtimeNs: source.AtimeNs, MtimeNs: source.MtimeNs, CtimeNs: source.CtimeNs,
		EntryCount: source.EntryCount, SubdirectoryCount: source.SubdirectoryCount, Xattrs: source.Xattrs, Slices: source.Slices,
	}
}

// removePrivileges removes a file's capabilities, and the selected set-ID bits.
func removePrivileges(inode *pb.Inode, clearsSetUID, clearsSetGID bool) {
	if inode.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		return
	}
	if clearsSetUID {
		inode.Mode &^= syscall.S_ISUID
	}
	if clearsSetGID {
		inode.Mode &^= syscall.S_ISGID
	}
	inode.Xattrs = slices.DeleteFunc(slices.Clone(inode.Xattrs), func(xattr *pb.Xattr) bool { return string(xattr.GetName()) == state.CapabilityXattr })
}

// ListExtents returns the distinct extents of the files and of the manifest.
func (tree *Tree) ListExtents() ([]*pb.Extent, error) {
	var extents extentSet
	extents.addExtents(tree.Root.Seal.GetManifestExtents()...)
	if err := tree.visitNodes(func(_ int, node *pb.SealedNode) { extents.addNode(node) }); err != nil {
		return nil, err
	}
	return extents.extents, nil
}

// visitNodes passes a new message for each node to visit.
func (tree *Tree) visitNodes(visit func(index int, node *pb.SealedNode)) error {
	for index, encoded := range tree.encoded {
		if len(encoded) == 0 {
			continue
		}
		node, err := tree.decodeNode(fragment.NewSealedID(tree.Root.Id, index, false))
		if err != nil {
			node, err = tree.decodeNode(fragment.NewSealedID(tree.Root.Id, index, true))
		}
		if err != nil {
			return err
		}
		visit(index, node)
	}
	return nil
}

// extentSet lists extents in the order of their first addition.
type extentSet struct {
	extents  []*pb.Extent
	isListed map[fragment.ExtentID]bool
}

func (set *extentSet) addExtents(extents ...*pb.Extent) {
	if set.isListed == nil {
		set.isListed = map[fragment.ExtentID]bool{}
	}
	for _, extent := range extents {
		if id := fragment.GetExtentID(extent); !set.isListed[id] {
			set.isListed[id], set.extents = true, append(set.extents, extent)
		}
	}
}

func (set *extentSet) addNode(node *pb.SealedNode) { set.addExtents(listNodeExtents(node)...) }

// listNodeExtents returns the extent of each slice of node, not a copy of it.
func listNodeExtents(node *pb.SealedNode) (extents []*pb.Extent) {
	if node.PackedContent != nil {
		extents = append(extents, node.PackedContent.Extent)
	}
	for _, slice := range node.Inode.Slices {
		extents = append(extents, slice.Extent)
	}
	return extents
}
