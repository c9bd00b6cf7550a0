package client_test

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestSingleSite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	first, second := dialSite(t, cluster, 1), dialSite(t, cluster, 1)
	ctx := t.Context()

	t.Run("io/fs view", func(t *testing.T) {
		requireSuccess(t, first.MkdirAll(ctx, "view/a/empty", 0o755))
		requireSuccess(t, first.WriteFile(ctx, "view/a/small", []byte("small"), 0o644))
		requireSuccess(t, first.WriteFile(ctx, "view/large", generateBytes(1, 70<<10), 0o600))
		requireSuccess(t, first.Symlink(ctx, "a/small", "view/link"))
		view, err := fs.Sub(second.FS(ctx), "view")
		requireSuccess(t, err)
		requireSuccess(t, fstest.TestFS(view, "a/small", "a/empty", "large", "link"))
	})

	t.Run("paths", func(t *testing.T) {
		requireSuccess(t, first.MkdirAll(ctx, "/paths/a/b/", 0o755))
		requireSuccess(t, first.WriteFile(ctx, "paths/a/file", []byte("content"), 0o644))
		requireSuccess(t, first.Symlink(ctx, "/paths/a/b", "paths/absolute"))
		requireSuccess(t, first.Symlink(ctx, "loop", "paths/loop"))
		for _, path := range []string{"//paths/./a//file", "../paths/a/b/../file", "paths/absolute/../file"} {
			requireContent(t, second, path, []byte("content"))
		}
		for path, expected := range map[string]error{
			"": syscall.ENOENT, "paths/loop": syscall.ELOOP, "paths/a/file/": syscall.ENOTDIR, "paths/a/file/x": syscall.ENOTDIR,
			"paths/missing/x": syscall.ENOENT, strings.Repeat("n", 256): syscall.ENAMETOOLONG, "nul\x00": syscall.EINVAL,
		} {
			_, err := second.Stat(ctx, path)
			requireError(t, err, expected)
		}
		requireError(t, first.MkdirAll(ctx, "paths/a/file", 0o755), syscall.ENOTDIR)
		requireError(t, first.Remove(ctx, "/"), syscall.EBUSY)
	})

	t.Run("rename errors and flags", func(t *testing.T) {
		requireSuccess(t, first.MkdirAll(ctx, "rename/a/b/c", 0o755))
		requireSuccess(t, first.WriteFile(ctx, "rename/x", []byte("x"), 0o644))
		requireSuccess(t, first.WriteFile(ctx, "rename/a/y", []byte("y"), 0o644))
		requireError(t, first.Rename(ctx, "rename/a", "rename/a/d"), syscall.EINVAL)
		requireError(t, first.Rename(ctx, "rename/a", "rename/a/b/c/d"), syscall.EINVAL)
		requireError(t, first.Rename(ctx, "rename/a/b/c", "rename/a"), syscall.ENOTEMPTY)
		requireError(t, first.Rename(ctx, "rename/x", "rename/a/b/c"), syscall.EISDIR)
		requireError(t, first.Rename(ctx, "rename/a/b", "rename/x"), syscall.ENOTDIR)
		requireError(t, first.RenameNoReplace(ctx, "rename/x", "rename/a/y"), syscall.EEXIST)
		requireError(t, first.Exchange(ctx, "rename/x", "rename/missing"), syscall.ENOENT)
		requireSuccess(t, first.Exchange(ctx, "rename/x", "rename/a/y"))
		requireContent(t, second, "rename/x", []byte("y"))
		requireSuccess(t, first.Exchange(ctx, "rename/x", "rename/a/b"))
		requireContent(t, second, "rename/a/b", []byte("y"))
		requireSuccess(t, second.Remove(ctx, "rename/x/c"))
	})

	t.Run("attributes", func(t *testing.T) {
		file := openFile(t, first, "attributes", os.O_WRONLY|os.O_CREATE)
		_, err := file.Write([]byte("buffered"))
		requireSuccess(t, err)
		modified := time.Unix(1000, 5)
		requireSuccess(t, first.Chtimes(ctx, "attributes", time.Time{}, modified))
		requireSuccess(t, first.Chown(ctx, "attributes", 7, -1))
		requireSuccess(t, first.Chmod(ctx, "attributes", fs.ModeSetgid|0o640))
		requireSuccess(t, first.SetXattr(ctx, "attributes", "user.kept", []byte("value")))
		requireSuccess(t, first.SetXattr(ctx, "attributes", "user.removed", nil))
		requireSuccess(t, file.Close())
		requireError(t, file.Close(), fs.ErrClosed)
		requireSuccess(t, second.RemoveXattr(ctx, "attributes", "user.removed"))
		info, err := second.Stat(ctx, "attributes")
		requireSuccess(t, err)
		if !info.ModTime().Equal(modified) || info.Mode() != fs.ModeSetgid|0o640 || info.Size() != 8 || info.Sys().(*client.Inode).UID != 7 {
			t.Errorf("got %v with %+v", fs.FormatFileInfo(info), info.Sys())
		}
		if names, err := first.ListXattrs(ctx, "attributes"); err != nil || !slices.Equal(names, []string{"user.kept"}) {
			t.Errorf("got xattrs %q and error %v", names, err)
		}
		if value, err := second.GetXattr(ctx, "attributes", "user.kept"); err != nil || string(value) != "value" {
			t.Errorf("got value %q and error %v", value, err)
		}
		if total, available, err := first.GetCapacity(ctx); err != nil || total == 0 || available > total {
			t.Errorf("got capacity %d, available %d and error %v", total, available, err)
		}
	})

	t.Run("permissions", func(t *testing.T) {
		user := dialWithOptions(t, cluster, 1, client.Options{User: &client.User{UID: 1000, GID: 1000, Groups: []uint32{50}}})
		requireSuccess(t, first.MkdirAll(ctx, "private/inner", 0o700))
		requireSuccess(t, first.Mkdir(ctx, "sticky", fs.ModeSticky|0o777))
		requireSuccess(t, first.WriteFile(ctx, "sticky/foreign", nil, 0o644))
		_, err := user.Stat(ctx, "private/inner")
		requireError(t, err, syscall.EACCES)
		requireError(t, user.WriteFile(ctx, "sticky/foreign", nil, 0o644), syscall.EACCES)
		requireError(t, user.Remove(ctx, "sticky/foreign"), syscall.EPERM)
		requireError(t, user.Chmod(ctx, "sticky/foreign", 0o777), syscall.EPERM)
		requireError(t, user.Move(ctx, "sticky", "site1", nil), syscall.EACCES)
		requireError(t, user.Hold(ctx, "sticky/foreign", "site1", nil), syscall.EACCES)
		_, err = user.LocateTree(ctx, "/")
		requireError(t, err, syscall.EACCES)
		requireSuccess(t, user.WriteFile(ctx, "sticky/own", nil, 0o644))
		requireError(t, user.Chown(ctx, "sticky/own", -1, 51), syscall.EPERM)
		requireSuccess(t, user.Chown(ctx, "sticky/own", -1, 50))
		requireSuccess(t, user.Remove(ctx, "sticky/own"))
	})

	t.Run("unlinked open file", func(t *testing.T) {
		content := generateBytes(2, 200<<10)
		for _, remover := range []*client.Client{first, second} {
			file := openFile(t, first, "unlinked", os.O_RDWR|os.O_CREATE|os.O_EXCL)
			_, err := file.Write(content[:100<<10])
			requireSuccess(t, err)
			requireSuccess(t, remover.Remove(ctx, "unlinked"))
			_, err = file.Write(content[100<<10:])
			requireSuccess(t, err)
			requireSuccess(t, file.Sync())
			actual := make([]byte, len(content))
			_, err = file.ReadAt(actual, 0)
			requireSuccess(t, err)
			info, err := file.Stat()
			requireSuccess(t, err)
			if !slices.Equal(actual, content) || info.Sys().(*client.Inode).LinkCount != 0 {
				t.Errorf("got other bytes, or links in %+v", info.Sys())
			}
			requireSuccess(t, file.Close())
		}
	})

	t.Run("locks", func(t *testing.T) {
		own, other := openFile(t, first, "locked", os.O_RDWR|os.O_CREATE), openFile(t, second, "locked", os.O_RDONLY)
		requireSuccess(t, own.TryLock(client.LockShared))
		requireSuccess(t, other.TryLock(client.LockShared))
		requireError(t, own.TryLock(client.LockExclusive), syscall.EAGAIN)
		expiring, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
		defer cancel()
		requireError(t, own.Lock(expiring, client.LockExclusive), context.DeadlineExceeded)
		var group errgroup.Group
		group.Go(func() error { return own.Lock(ctx, client.LockExclusive) })
		requireSuccess(t, other.Close())
		requireSuccess(t, group.Wait())
		_, err := own.Write([]byte("locked"))
		requireSuccess(t, err)
		requireSuccess(t, own.Unlock())
		requireContent(t, second, "locked", []byte("locked"))
		_, err = own.Write([]byte(", then not"))
		requireSuccess(t, err)
		requireSuccess(t, own.Close())
	})

	t.Run("repeated reads need no request", func(t *testing.T) {
		requireSuccess(t, first.Mkdir(ctx, "cached", 0o755))
		for index := range 20 {
			requireSuccess(t, first.WriteFile(ctx, fmt.Sprint("cached/", index), generateBytes(3, index*8<<10), 0o644))
		}
		cluster.WaitUntil("a pass over the files has no miss", func() bool {
			before := second.GetCacheCounts()
			for index := range 20 {
				requireContent(t, second, fmt.Sprint("cached/", index), generateBytes(3, index*8<<10))
				_, err := second.Stat(ctx, fmt.Sprint("cached/missing", index))
				requireError(t, err, fs.ErrNotExist)
			}
			after := second.GetCacheCounts()
			return after.MetadataMisses == before.MetadataMisses && after.BlockMisses == before.BlockMisses && after.BlockHits > before.BlockHits
		})
	})
}

func TestClientsOfOneConnectionAreIndependent(t *testing.T) {
	t.Parallel()
	connection, err := client.Connect(getConfig(testcluster.Start(t, testcluster.Options{}), 1))
	requireSuccess(t, err)
	defer connection.Close()
	clients := make([]*client.Client, 200)
	for index := range clients {
		clients[index] = connection.NewClient(client.Options{User: rootUser, MetadataCacheBytes: 1 << 20})
	}
	forEachClient := func(run func(*client.Client) error) {
		var group errgroup.Group
		for _, each := range clients {
			group.Go(func() error { return run(each) })
		}
		requireSuccess(t, group.Wait())
	}
	for version := range 3 {
		expected := fmt.Sprint("version ", version)
		requireSuccess(t, clients[version].WriteFile(t.Context(), "shared", []byte(expected), 0o644))
		forEachClient(func(reader *client.Client) error {
			if actual, err := reader.ReadFile(t.Context(), "shared"); err != nil || string(actual) != expected {
				return fmt.Errorf("got %q, expected %q: %w", actual, expected, err)
			}
			return nil
		})
	}
	forEachClient(func(each *client.Client) error { return each.Close(t.Context()) })
	_, err = clients[0].Stat(t.Context(), "shared")
	requireError(t, err, syscall.ENOTCONN)
}

func TestPlacementOperations(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	near, far, ctx := dialSite(t, cluster, 1), dialSite(t, cluster, 2), t.Context()
	const fileCount, fragmentCount = 60, 60 + 3
	var byteCount uint64
	requireSuccess(t, near.MkdirAll(ctx, "shot/0/1", 0o755))
	getPath := func(index int) string {
		return fmt.Sprint([]string{"shot", "shot/0", "shot/0/1"}[index%3], "/file", index)
	}
	for index := range fileCount {
		requireSuccess(t, near.WriteFile(ctx, getPath(index), generateBytes(4, index*4<<10), 0o644))
		byteCount += uint64(index * 4 << 10)
	}
	requireSuccess(t, near.Link(ctx, getPath(1), "shot/link"))
	requireOwner := func(site string) {
		t.Helper()
		distribution, err := far.LocateTree(ctx, "shot")
		if err != nil || distribution.FragmentsBySite[site] != fragmentCount || distribution.BytesBySite[site] != byteCount {
			t.Fatalf("got %+v and error %v, expected %d fragments and %d bytes at %s", distribution, err, fragmentCount, byteCount, site)
		}
	}
	var progress client.Progress
	requireFinished := func(err error) {
		t.Helper()
		if err != nil || progress != (client.Progress{fragmentCount, fragmentCount, byteCount, byteCount, 0}) {
			t.Fatalf("got final progress %+v and error %v", progress, err)
		}
	}
	report := func(latest client.Progress) { progress = latest }

	requireFinished(far.Prefetch(ctx, "shot", report))
	requireOwner("site1")
	wanBytes := cluster.GetLink(1, 2).AToB.GetByteCount()
	for index := range fileCount {
		requireContent(t, far, getPath(index), generateBytes(4, index*4<<10))
	}
	if wanBytes = cluster.GetLink(1, 2).AToB.GetByteCount() - wanBytes; wanBytes > int64(byteCount/20) {
		t.Errorf("reading %d prefetched bytes sent %d over the WAN", byteCount, wanBytes)
	}

	requireFinished(near.Move(ctx, "shot", "site2", report))
	requireOwner("site2")
	if location, err := near.Locate(ctx, getPath(30)); err != nil || location.Owner != "site2" || location.Epoch != 2 || len(location.Replicas) != 3 {
		t.Errorf("got %+v and error %v", location, err)
	}
	requireFinished(far.Hold(ctx, "shot", "site1", report))
	requireOwner("site1")
	requireSuccess(t, far.ClearHold(ctx, "shot"))
	requireError(t, far.Move(ctx, "shot", "nowhere", nil), syscall.EINVAL)
}

func TestWorkMovesTheShotButNotItsLibraryOrSharedParent(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	near, far := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	const unused, scene, cache, asset = "show/shots/other/file", "show/shots/shot/lighting/file", "show/shots/shot/caches/v1/file", "show/library/asset/file"
	for _, file := range []string{unused, scene, cache, asset} {
		requireSuccess(t, near.MkdirAll(t.Context(), path.Dir(file), 0o755))
		requireSuccess(t, near.WriteFile(t.Context(), file, []byte("content"), 0o644))
	}
	countMoved := func(root string) uint64 {
		distribution, err := near.LocateTree(t.Context(), root)
		requireSuccess(t, err)
		return distribution.FragmentsBySite["site2"]
	}
	requireSuccess(t, far.WriteFile(t.Context(), scene, []byte("content"), 0o644))
	const shotFragmentCount = 6
	cluster.WaitUntil("the site that saved owns the whole shot", func() bool {
		for _, file := range []string{asset, scene, cache} {
			requireContent(t, far, file, []byte("content"))
		}
		return countMoved("show/shots/shot") == shotFragmentCount
	})
	if count := countMoved("show"); count != shotFragmentCount {
		t.Errorf("%d fragments have moved, expected the shot's %d", count, shotFragmentCount)
	}
}

func TestRevokedNodeIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodesPerSite: 1, ShardCount: 1})
	config, revoking := getConfig(cluster, 1), cluster.GetConfig(1)
	revoking.RevokedSerials = []string{cluster.GetNodeSerial(1)}
	requireSuccess(t, os.WriteFile(config.ClusterFile, revoking.Format(), 0o644))
	dialled, err := client.Dial(config, client.Options{})
	requireSuccess(t, err)
	_, err = dialled.Stat(t.Context(), "/")
	requireError(t, err, syscall.EHOSTUNREACH)
	requireSuccess(t, dialled.Close(t.Context()))
}

// The examples need a cluster, so go test does not run them by itself.
func TestExamples(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	config, reader := getConfig(cluster, 1), dialSite(t, cluster, 1)
	t.Chdir(t.TempDir())
	requireSuccess(t, os.Symlink(config.ClusterFile, "cluster.toml"))
	requireSuccess(t, os.Symlink(config.CertificateFile, "mount.pem"))
	Example()
	ExampleClient_FS()
	ExampleConnection_NewClient()
	requireContent(t, reader, "shots/0420/scene.usda", []byte("#usda 1.0"))
	if info, err := reader.Stat(t.Context(), "frames.log"); err != nil || info.Size() != int64(10*len("frame 0\n")) {
		t.Errorf("got %v and error %v, expected 10 records", info, err)
	}
}
