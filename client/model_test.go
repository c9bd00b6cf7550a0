package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

// describeResult reduces a result to what the client and the kernel must agree on.
func describeResult(value any, err error) string {
	if err == nil {
		return fmt.Sprint(value)
	}
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return "errno: " + errno.Error()
	}
	return "error: " + err.Error()
}

func describeInfo(info fs.FileInfo, err error) string {
	if err != nil || info.IsDir() {
		return describeResult("directory", err)
	}
	if inode, isClient := info.Sys().(*client.Inode); isClient {
		return fmt.Sprint(info.Mode().Type(), info.Size(), inode.LinkCount)
	}
	return fmt.Sprint(info.Mode().Type(), info.Size(), info.Sys().(*syscall.Stat_t).Nlink)
}

func describeEntries(entries []fs.DirEntry, err error) string {
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name()+entry.Type().String())
	}
	return describeResult(names, err)
}

func drawPath(random *rand.Rand) string {
	names := make([]string, 1+random.IntN(2)+random.IntN(4)/3)
	for index := range names {
		names[index] = string(rune('a' + random.IntN(4)))
	}
	return strings.Join(names, "/")
}

// applyRandomOperation runs one operation on both file systems.
func applyRandomOperation(ctx context.Context, random *rand.Rand, actor *client.Client, remoteRoot, localRoot string) (operation, actual, expected string) {
	first, second := drawPath(random), drawPath(random)
	remote, otherRemote := remoteRoot+"/"+first, remoteRoot+"/"+second
	local, otherLocal := filepath.Join(localRoot, first), filepath.Join(localRoot, second)
	compareErrors := func(name string, actual, expected error) (string, string, string) {
		return fmt.Sprint(name, " ", first, " ", second), describeResult(nil, actual), describeResult(nil, expected)
	}
	switch random.IntN(12) {
	case 0, 1:
		return compareErrors("mkdir", actor.Mkdir(ctx, remote, 0o755), os.Mkdir(local, 0o755))
	case 2, 3:
		content := generateBytes(random.Uint64(), random.IntN(20))
		return compareErrors("write", actor.WriteFile(ctx, remote, content, 0o644), os.WriteFile(local, content, 0o644))
	case 4:
		return compareErrors("remove", actor.Remove(ctx, remote), os.Remove(local))
	case 5, 6:
		// With two faults in one call, the errno depends on the order of the checks.
		actual, expected := actor.Rename(ctx, remote, otherRemote), syscall.Rename(local, otherLocal)
		return fmt.Sprint("rename ", first, " ", second), fmt.Sprint(actual == nil), fmt.Sprint(expected == nil)
	case 7:
		return compareErrors("link", actor.Link(ctx, remote, otherRemote), os.Link(local, otherLocal))
	case 8:
		return compareErrors("symlink", actor.Symlink(ctx, second, remote), os.Symlink(second, local))
	case 9:
		return "read " + first, describeResult(actor.ReadFile(ctx, remote)), describeResult(os.ReadFile(local))
	case 10:
		return "readdir " + first, describeEntries(actor.ReadDir(ctx, remote)), describeEntries(os.ReadDir(local))
	default:
		return "lstat " + first, describeInfo(actor.Lstat(ctx, remote)), describeInfo(os.Lstat(local))
	}
}

func TestNamespaceMatchesLocalFileSystem(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	actors := []*client.Client{dialSite(t, cluster, 1), dialSite(t, cluster, 1), dialSite(t, cluster, 2)}
	for seed := range uint64(4) {
		random, remoteRoot, localRoot := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("/seed", seed), t.TempDir()
		actor := actors[0]
		requireSuccess(t, actor.Mkdir(t.Context(), remoteRoot, 0o755))
		for step := range 400 {
			if random.IntN(8) == 0 {
				actor = actors[random.IntN(len(actors))]
			}
			if operation, actual, expected := applyRandomOperation(t.Context(), random, actor, remoteRoot, localRoot); actual != expected {
				t.Fatalf("seed %d, step %d: %s gave %q, expected %q", seed, step, operation, actual, expected)
			}
		}
		requireSuccess(t, actor.RemoveAll(t.Context(), remoteRoot))
		_, err := actors[2].Stat(t.Context(), remoteRoot)
		requireError(t, err, fs.ErrNotExist)
	}
}

// Three handles at two sites stay open while they write, truncate and read one file.
func TestOpenFilesMatchByteArray(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	near, far := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	for seed, maxOffset := range []int{100, 70 << 10, 5 << 20} {
		random, path := rand.New(rand.NewPCG(uint64(seed), 1)), fmt.Sprint("file", seed)
		const flags = os.O_RDWR | os.O_CREATE
		files := []*client.File{openFile(t, near, path, flags), openFile(t, near, path, flags), openFile(t, far, path, flags)}
		file, model := files[0], []byte{}
		resizeModel := func(size int) {
			model = append(model[:min(size, len(model))], make([]byte, max(size-len(model), 0))...)
		}
		for step := range 300 {
			offset, length := random.IntN(maxOffset), 1+random.IntN(maxOffset>>random.IntN(7))
			switch random.IntN(12) {
			case 0:
				file = files[random.IntN(len(files))]
			case 1:
				requireSuccess(t, file.Truncate(int64(offset)))
				resizeModel(offset)
			case 2:
				requireSuccess(t, file.Sync())
			case 3, 4, 5, 6:
				data := generateBytes(random.Uint64(), length)
				_, err := file.WriteAt(data, int64(offset))
				requireSuccess(t, err)
				resizeModel(max(len(model), offset+length))
				copy(model[offset:], data)
			default:
				buffer, expected := bytes.Repeat([]byte{0xff}, length), model[min(offset, len(model)):min(offset+length, len(model))]
				count, err := files[random.IntN(len(files))].ReadAt(buffer, int64(offset))
				if err != nil && !errors.Is(err, io.EOF) || !bytes.Equal(buffer[:count], expected) {
					t.Fatalf("seed %d, step %d: read at %d gave %d bytes and error %v, expected %d bytes of the model", seed, step, offset, count, err, len(expected))
				}
			}
		}
		for _, file := range files {
			requireSuccess(t, file.Close())
		}
		requireContent(t, far, path, model)
	}
}
