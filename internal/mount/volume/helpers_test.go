package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// testVolume is a Volume whose helpers fail the test on an error.
type testVolume struct {
	*Volume
	t testing.TB
}

func startVolume(t testing.TB, cluster *testcluster.Cluster, site uint32, config Config) testVolume {
	t.Helper()
	var err error
	config.Connection, err = session.Connect(cluster.GetConfig(site), cluster.IssueMount(site), cluster.Logger)
	requireErrno(t, err, 0)
	volume := New(config)
	t.Cleanup(func() {
		defer config.Connection.Close()
		requireErrno(t, volume.Close(context.Background()), 0)
	})
	return testVolume{volume, t}
}

func requireErrno(t testing.TB, err error, expected syscall.Errno) {
	t.Helper()
	if GetErrno(err) != expected {
		t.Fatalf("got error %v, expected errno %d (%v)", err, uintptr(expected), expected)
	}
}

func generateBytes(seed byte, length int) []byte {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func (volume testVolume) makeDirectory(name string) uint64 {
	volume.t.Helper()
	entry, err := volume.MakeNode(volume.t.Context(), nil, fragment.RootID, name, syscall.S_IFDIR|0o755, 0)
	requireErrno(volume.t, err, 0)
	return entry.Attributes.ID
}

// createFile returns an open file with content in its buffer.
func (volume testVolume) createFile(directory uint64, name string, content []byte) *Handle {
	volume.t.Helper()
	_, handle, err := volume.Create(volume.t.Context(), &pb.Credentials{Uid: 7, Gid: 8}, directory, name, 0o644, syscall.O_RDWR)
	requireErrno(volume.t, err, 0)
	requireErrno(volume.t, handle.Write(volume.t.Context(), content, 0), 0)
	return handle
}

// createPending creates files in directory until one is buffered, and returns it. Its timer is stopped.
func (volume testVolume) createPending(cluster *testcluster.Cluster, directory uint64, content []byte) (name string, handle *Handle) {
	volume.t.Helper()
	cluster.WaitUntil("a create is buffered", func() bool {
		name = fmt.Sprint("file", rand.Uint64())
		volume.lookUpName(directory, name)
		handle = volume.createFile(directory, name, content)
		if stopTimer(handle).isPending() {
			return true
		}
		requireErrno(volume.t, handle.Release(volume.t.Context()), 0)
		requireErrno(volume.t, volume.Unlink(volume.t.Context(), nil, directory, name), 0)
		return false
	})
	return name, handle
}

// overwriteInBuffer commits saved and leaves buffered in the buffer. A write that finds no read lease
// is committed at once, so it may take several attempts.
func (volume testVolume) overwriteInBuffer(cluster *testcluster.Cluster, handle *Handle, saved, buffered []byte) {
	volume.t.Helper()
	ctx, writer := volume.t.Context(), stopTimer(handle)
	cluster.WaitUntil("a write is buffered", func() bool {
		requireErrno(volume.t, errors.Join(handle.Write(ctx, saved, 0), handle.Sync(ctx), handle.Write(ctx, buffered, 0)), 0)
		writer.operation.Lock()
		defer writer.operation.Unlock()
		return writer.buffer.IsDirty()
	})
}

// stopTimer keeps the buffer of handle from being committed in the background.
func stopTimer(handle *Handle) *fileWriter {
	writer := handle.state.fileWriter.Load()
	writer.operation.Lock()
	defer writer.operation.Unlock()
	writer.onTimer = func() {}
	return writer
}

func (volume testVolume) lookUpName(directory uint64, name string) Attributes {
	volume.t.Helper()
	entry, err := volume.Lookup(volume.t.Context(), directory, name)
	requireErrno(volume.t, err, 0)
	return entry.Attributes
}

func (volume testVolume) openFile(file uint64, flags int) *Handle {
	volume.t.Helper()
	handle, _, err := volume.Open(volume.t.Context(), nil, file, flags)
	requireErrno(volume.t, err, 0)
	return handle
}

func (volume testVolume) requireContent(file uint64, expected []byte) {
	volume.t.Helper()
	handle, buffer := volume.openFile(file, syscall.O_RDONLY), make([]byte, len(expected)+1)
	length, _, err := handle.Read(volume.t.Context(), buffer, 0)
	requireErrno(volume.t, err, 0)
	requireErrno(volume.t, handle.Release(volume.t.Context()), 0)
	if !bytes.Equal(buffer[:length], expected) {
		volume.t.Fatalf("got %d bytes %.32q, expected %d bytes %.32q", length, buffer[:length], len(expected), expected)
	}
}

func (volume testVolume) inspectInode(id uint64) *pb.Inode {
	volume.t.Helper()
	reply, err := volume.inspectFirst(volume.t.Context(), &pb.Inspect{Fragments: []uint64{id}})
	requireErrno(volume.t, err, 0)
	return reply.Grants[0].Inode
}

func (volume testVolume) holdAtFirstSite(root uint64) {
	volume.t.Helper()
	requireErrno(volume.t, volume.HoldTree(volume.t.Context(), nil, Subtree{Root: root}, 1), 0)
}

func (handle *Handle) GetFile() uint64 { return handle.state.id }
