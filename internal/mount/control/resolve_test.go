package control

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const shotID, fileID, privateID = 10, 11, 12

// testNamespace is a fixed tree that belongs to root.
type testNamespace []struct {
	directory, id uint64
	name, target  string
	mode          uint32
}

var testTree = testNamespace{
	{0, fragment.RootID, "", "", syscall.S_IFDIR | 0o755},
	{fragment.RootID, shotID, "shot", "", syscall.S_IFDIR | 0o755},
	{fragment.RootID, privateID, "private", "", syscall.S_IFDIR | 0o700},
	{shotID, fileID, "file", "", syscall.S_IFREG | 0o644},
	{shotID, 13, "relative", "../shot/./file", syscall.S_IFLNK},
	{shotID, 14, "absolute", "/other/mount", syscall.S_IFLNK},
	{shotID, 15, "loop", "loop", syscall.S_IFLNK},
}

func (tree testNamespace) GetAttributes(context.Context, uint64) (volume.Attributes, error) {
	return volume.Attributes{ID: tree[0].id, Mode: tree[0].mode}, nil
}

func (tree testNamespace) Lookup(_ context.Context, directory uint64, name string) (entry volume.Entry, _ error) {
	for _, inode := range tree {
		if inode.directory == directory && inode.name == name {
			entry.Attributes = volume.Attributes{ID: inode.id, Mode: inode.mode}
		}
	}
	return entry, nil
}

func (tree testNamespace) GetLinks(_ context.Context, id uint64) (map[volume.Name]bool, error) {
	links := map[volume.Name]bool{}
	for _, inode := range tree[1:] {
		if inode.id == id {
			links[volume.Name{Directory: inode.directory, Name: inode.name}] = true
		}
	}
	return links, nil
}

func (tree testNamespace) ReadSymlink(_ context.Context, id uint64) (target []byte, _ error) {
	for _, inode := range tree {
		if inode.id == id {
			target = []byte(inode.target)
		}
	}
	return target, nil
}

func resolveTestPath(root, path string) (volume.Attributes, error) {
	call := &Call{Caller: &pb.Credentials{Uid: 1000, Gid: 1000}, namespace: testTree, mount: mountView{root: root}, path: path}
	return call.ResolvePath(context.Background())
}

func TestResolvePath(t *testing.T) {
	for _, test := range []struct {
		root, path  string
		expectedID  uint64
		expectedErr error
	}{
		{"/", "", fragment.RootID, nil},
		{"/", "shot//file", fileID, nil},
		{"/", "shot/relative", fileID, nil},
		{"/", "private", privateID, nil},
		{"/shot", "file", fileID, nil},
		{"/shot", "../private", 0, redirectError("../private")},
		{"/", "shot/absolute/file", 0, redirectError("/other/mount/file")},
		{"/", "private/missing", 0, syscall.EACCES},
		{"/", "shot/missing", 0, syscall.ENOENT},
		{"/", "shot/file/..", 0, syscall.ENOTDIR},
		{"/", "shot/loop", 0, syscall.ELOOP},
		{"/", strings.Repeat("shot/../", 2000), 0, syscall.ENAMETOOLONG},
	} {
		inode, err := resolveTestPath(test.root, test.path)
		if !errors.Is(err, test.expectedErr) || err == nil && inode.ID != test.expectedID {
			t.Errorf("%q below %q is %d (error %v), expected %d (error %v)", test.path, test.root, inode.ID, err, test.expectedID, test.expectedErr)
		}
	}
}

func TestPathStartsAtItsInode(t *testing.T) {
	for _, test := range []struct {
		description string
		mount       mountView
		start       pathStart
		path        string
		expectedErr error
	}{
		{"current name", mountView{root: "/"}, pathStart{shotID, "shot"}, "file", nil},
		{"name of another directory", mountView{root: "/"}, pathStart{shotID, "private"}, "../shot/file", nil},
		{"missing name", mountView{root: "/"}, pathStart{shotID, "old (deleted)"}, "file", nil},
		{"covered start", mountView{root: "/", nestedPaths: []string{"/shot"}}, pathStart{shotID, "shot"}, "file", nil},
		{"removed start", mountView{root: "/"}, pathStart{99, "shot"}, "file", syscall.ENOENT},
		{"start that has left a bind mount", mountView{root: "/private"}, pathStart{shotID, "shot"}, "file", syscall.ESTALE},
		{"mount point below an old name", mountView{root: "/", busyPaths: []string{"/old/file"}}, pathStart{shotID, "old"}, "file", syscall.ESTALE},
	} {
		call := &Call{Caller: &pb.Credentials{}, namespace: testTree, mount: test.mount, start: test.start, path: test.path}
		if inode, err := call.ResolvePath(t.Context()); !errors.Is(err, test.expectedErr) || err == nil && inode.ID != fileID {
			t.Errorf("%s: %q is %d (error %v), expected %d (error %v)", test.description, test.path, inode.ID, err, fileID, test.expectedErr)
		}
	}
}

func FuzzResolvePath(f *testing.F) {
	f.Add("/shot", "relative/../../loop")
	f.Fuzz(func(t *testing.T, root, path string) {
		if inode, err := resolveTestPath(root, path); err == nil && inode.Mode&syscall.S_IFMT == syscall.S_IFLNK {
			t.Errorf("%q below %q resolved to a symbolic link", path, root)
		}
	})
}
