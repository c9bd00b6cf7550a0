package sealedtree

import (
	"errors"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var (
	testRoot = fragment.NewSealedRootID(fragment.MaxSite, fragment.MaxShardCount-1, fragment.MaxSealedTreeNumber)
	testFile = fragment.NewSealedID(testRoot, 1, false)
)

// encodeTestManifest returns a root with one set-ID file of root, after edit.
func encodeTestManifest(edit func(root, file *pb.SealedNode)) []byte {
	extent := &pb.Extent{Mount: 1, Length: 100, Site: 1, ClaimFile: testRoot}
	root := &pb.SealedNode{Inode: &pb.Inode{Id: testRoot, Mode: syscall.S_IFDIR}, Entries: []*pb.Entry{{Name: []byte("file"), Child: testFile}}}
	file := &pb.SealedNode{
		Inode: &pb.Inode{
			Id: testFile, Mode: syscall.S_IFREG | 0o6755, Size: 50, Xattrs: []*pb.Xattr{{Name: []byte(state.CapabilityXattr)}},
			Slices: []*pb.Slice{{FileOffset: 10, Length: 10, Extent: extent}},
		},
		PackedContent: &pb.Slice{Length: 30, ExtentOffset: 20, Extent: extent},
	}
	edit(root, file)
	return state.Encode(&pb.Manifest{Nodes: [][]byte{state.Encode(root), state.Encode(file)}})
}

func loadTestTree(manifest []byte, isSquashed bool) (*Tree, error) {
	return Load(&pb.Inode{Id: testRoot, Seal: &pb.Seal{InlineManifest: getEncoder().EncodeAll(manifest, nil), IsSquashed: isSquashed}}, nil)
}

// readAllNodes returns the files below id.
func readAllNodes(tree *Tree, id uint64) (files []*Node, err error) {
	node, err := tree.GetNode(id)
	if err != nil || !fragment.IsDirectory(id) {
		return []*Node{node}, err
	}
	for _, entry := range node.Entries {
		children, err := readAllNodes(tree, entry.Child)
		if files = append(files, children...); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func TestSlicesOverlayPackedContentAndSquashedManifestsGrantNothing(t *testing.T) {
	for isSquashed, expectedMode := range map[bool]uint32{false: 0o6755, true: 0o755} {
		tree, err := loadTestTree(encodeTestManifest(func(_, _ *pb.SealedNode) {}), isSquashed)
		if err != nil {
			t.Fatal(err)
		}
		files, err := readAllNodes(tree, testRoot)
		if err != nil {
			t.Fatal(err)
		}
		inode := files[0].Inode
		if inode.Mode != syscall.S_IFREG|expectedMode || isSquashed != (len(inode.Xattrs) == 0) {
			t.Errorf("with isSquashed %t the file is {%v}, expected mode %#o", isSquashed, inode, expectedMode)
		}
		if len(inode.Slices) != 3 || inode.Slices[1].ExtentOffset != 0 || inode.Slices[2].ExtentOffset != 40 {
			t.Errorf("the slices are %v, expected the file's own between two parts of the pack", inode.Slices)
		}
	}
}

func TestInvalidManifestsGiveEIO(t *testing.T) {
	for name, edit := range map[string]func(root, file *pb.SealedNode){
		"cycle":                  func(root, _ *pb.SealedNode) { root.Entries[0].Child = testRoot },
		"child in another tree":  func(root, _ *pb.SealedNode) { root.Entries[0].Child = fragment.RootID },
		"missing child":          func(root, _ *pb.SealedNode) { root.Entries[0].Child = fragment.NewSealedID(testRoot, 2, false) },
		"name with a slash":      func(root, _ *pb.SealedNode) { root.Entries[0].Name = []byte("../file") },
		"repeated name":          func(root, _ *pb.SealedNode) { root.Entries = append(root.Entries, root.Entries[0]) },
		"no inode":               func(_, file *pb.SealedNode) { file.Inode = nil },
		"slice beyond the size":  func(_, file *pb.SealedNode) { file.Inode.Slices[0].FileOffset = 45 },
		"pack beyond its extent": func(_, file *pb.SealedNode) { file.PackedContent.ExtentOffset = 90 },
	} {
		tree, err := loadTestTree(encodeTestManifest(edit), false)
		if err == nil {
			_, err = readAllNodes(tree, testRoot)
		}
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("%s: got error %v, expected EIO", name, err)
		}
	}
}

func FuzzManifest(f *testing.F) {
	f.Add(encodeTestManifest(func(_, _ *pb.SealedNode) {}))
	f.Fuzz(func(t *testing.T, manifest []byte) {
		tree, err := loadTestTree(manifest, true)
		if err == nil {
			_, err = readAllNodes(tree, testRoot)
		}
		if err == nil {
			_, err = tree.ListExtents()
		}
		if err != nil && !errors.Is(err, syscall.EIO) {
			t.Errorf("got error %v, expected EIO", err)
		}
	})
}
