package fusefs

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

var sealedRoot, ordinaryRoot = fragment.NewSealedRootID(1, 0, 1), fragment.NewID(1, 0, 1000, true)

// AddOrdinaryTree is AddSealedTree for a tree that is not sealed, with the root ordinaryRoot.
func (daemon *Daemon) AddOrdinaryTree(content string, _ *bool) error {
	daemon.addTree(ordinaryRoot, fragment.NewID(1, 0, 1001, true), fragment.NewID(1, 0, 1002, false), content)
	return nil
}

// ReplaceByEmptySealedTree gives the name "tree" to sealedRoot.
func (daemon *Daemon) ReplaceByEmptySealedTree(_ bool, _ *bool) error {
	daemon.backend.mutex.Lock()
	defer daemon.backend.mutex.Unlock()
	daemon.backend.names["tree"] = sealedRoot
	return nil
}

// AddSealedTree creates the directory "tree" and the file "tree/directory/file" with content.
func (daemon *Daemon) AddSealedTree(content string, _ *bool) error {
	daemon.addTree(sealedRoot, fragment.NewSealedID(sealedRoot, 1, true), fragment.NewSealedID(sealedRoot, 2, false), content)
	return nil
}

func (daemon *Daemon) addTree(root, directory, fileID uint64, content string) {
	backend := daemon.backend
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	backend.names["tree"], backend.names["directory"], backend.names["file"] = root, directory, fileID
	backend.files[fileID] = &memoryFile{backend: backend, mode: 0o444, id: fileID, data: []byte(content)}
}

func (daemon *Daemon) IsReferenced(id uint64, isReferenced *bool) error {
	*isReferenced = slices.Contains(daemon.fs.cache.ListReferenced([]uint64{id}), id)
	return nil
}

func TestSealedTreeIsCachedBeyondItsExpiry(t *testing.T) {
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
	if count := counts.Requests[fusedev.OpGetattr]; count != 1 {
		t.Errorf("the kernel sent %d GETATTR requests, expected one for the top directory", count)
	}
	for _, opcode := range []int{fusedev.OpLookup, fusedev.OpRead, fusedev.OpReaddir, fusedev.OpReaddirplus} {
		if count := counts.Requests[opcode]; count != 0 {
			t.Errorf("the kernel sent %d requests with opcode %d, expected 0", count, opcode)
		}
	}
}

func TestRemovedSealedTreeIsReferencedUntilItsLastClose(t *testing.T) {
	mount := startMount(t)
	mount.callDaemon("AddSealedTree", "content")
	checkLastReference(t, mount, sealedRoot, func() {
		mount.callDaemon("RemoveName", "tree")
		mount.expectSize("tree", -1)
	})
}

func TestReplacedTreeIsReferencedUntilItsLastClose(t *testing.T) {
	mount := startMount(t)
	mount.callDaemon("AddOrdinaryTree", "content")
	checkLastReference(t, mount, ordinaryRoot, func() {
		mount.callDaemon("ReplaceByEmptySealedTree", false)
		time.Sleep(memoryLeaseDuration)
		_, err := os.Stat(mount.getPath("tree"))
		checkError(t, err)
	})
}

// checkLastReference uses the tree of root through a descriptor, before and after its mount is first asked about it.
func checkLastReference(t *testing.T, mount *testMount, root uint64, removeName func()) {
	directory, err := os.OpenRoot(mount.getPath("tree/directory"))
	checkError(t, err)
	defer directory.Close()
	isReferenced := func() (result bool) {
		checkError(t, mount.client.Call("Daemon.IsReferenced", root, &result))
		return result
	}
	removeName()
	for _, missingName := range []string{"missing", "also missing"} {
		data, err := directory.ReadFile("file")
		expectBytes(t, "read", data, err, "content")
		if _, err := directory.Stat(missingName); !os.IsNotExist(err) {
			t.Errorf("stat of a missing name returned error %v, expected ENOENT", err)
		}
		if missingName == "missing" && !isReferenced() {
			t.Fatal("the tree is unreferenced while one of its directories is open")
		}
	}
	checkError(t, directory.Close())
	for deadline := time.Now().Add(10 * time.Second); isReferenced(); {
		if time.Now().After(deadline) {
			t.Fatal("the tree is still referenced 10s after its last close")
		}
	}
}
