package mount

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/fusedev"
)

var sealedRoot = fragment.NewSealedRootID(1, 0, 1)

// AddSealedTree creates the directory "tree" and the file "tree/directory/file" with content.
func (daemon *Daemon) AddSealedTree(content string, _ *bool) error {
	backend := daemon.backend
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	file := &memoryFile{backend: backend, mode: 0o444, id: fragment.NewSealedID(sealedRoot, 2, false), data: []byte(content)}
	backend.names["tree"], backend.names["directory"], backend.names["file"] = sealedRoot, fragment.NewSealedID(sealedRoot, 1, true), file.id
	backend.files[file.id] = file
	return nil
}

func (daemon *Daemon) IsSealedTreeReferenced(_ bool, isReferenced *bool) error {
	*isReferenced = slices.Contains(daemon.fs.cache.ListReferenced([]uint64{sealedRoot}), sealedRoot)
	return nil
}

func TestSealedTreeIsCachedBeyondItsHorizon(t *testing.T) {
	t.Parallel()
	mount := startMount(t, directReadsVariable+"=1")
	mount.callDaemon("AddSealedTree", "content")
	root, err := os.OpenRoot(mount.getPath("tree"))
	checkError(t, err)
	defer root.Close()
	file := mount.openFile("tree/directory/file", os.O_RDONLY)
	useTree := func() {
		data, err := root.ReadFile("directory/file")
		expectBytes(t, "read", data, err, "content")
		data, err = readMapping(mount.mapFile(file, len("content")))
		expectBytes(t, "a new mapping", data, err, "content")
		if _, err := root.Stat("directory/missing"); !os.IsNotExist(err) {
			t.Errorf("stat of a missing name returned error %v, expected ENOENT", err)
		}
		directory, err := root.Open("directory")
		checkError(t, err)
		defer directory.Close()
		_, err = directory.Readdirnames(0)
		checkError(t, err)
	}
	useTree()
	useTree() // The first pass has made the kernel invalidate access times.
	mount.callDaemon("SetCutOff", true)
	time.Sleep(memoryLeaseDuration)
	mount.takeCounts()
	useTree()
	counts := mount.takeCounts()
	for _, opcode := range []int{fusedev.OpLookup, fusedev.OpGetattr, fusedev.OpRead, fusedev.OpReaddir, fusedev.OpReaddirplus} {
		if count := counts.Requests[opcode]; count != 0 {
			t.Errorf("the kernel sent %d requests with opcode %d, expected 0", count, opcode)
		}
	}
}

func TestRemovedSealedTreeIsReferencedUntilItsLastClose(t *testing.T) {
	t.Parallel()
	mount := startMount(t)
	mount.callDaemon("AddSealedTree", "content")
	directory, err := os.OpenRoot(mount.getPath("tree/directory"))
	checkError(t, err)
	defer directory.Close()
	isReferenced := func() (result bool) {
		checkError(t, mount.client.Call("Daemon.IsSealedTreeReferenced", false, &result))
		return result
	}
	mount.callDaemon("RemoveName", "tree")
	mount.expectSize("tree", -1)
	if !isReferenced() {
		t.Fatal("the tree is unreferenced while one of its directories is open")
	}
	data, err := directory.ReadFile("file")
	expectBytes(t, "read", data, err, "content")
	if _, err := directory.Stat("missing"); !os.IsNotExist(err) {
		t.Errorf("stat of a missing name returned error %v, expected ENOENT", err)
	}
	checkError(t, directory.Close())
	for deadline := time.Now().Add(10 * time.Second); isReferenced(); {
		if time.Now().After(deadline) {
			t.Fatal("the tree is still referenced 10s after its last close")
		}
	}
}
