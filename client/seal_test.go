package client_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

func TestSealChecksPermissions(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	admin := dialSite(t, cluster, 1)
	owner := dialWithOptions(t, cluster, 1, client.Options{User: &client.User{UID: 1000, GID: 1000}})
	other := dialWithOptions(t, cluster, 1, client.Options{User: &client.User{UID: 1001, GID: 1001}})
	requireSuccess(t, errors.Join(admin.Mkdir(ctx, "/open", 0o777), admin.Mkdir(ctx, "/closed", 0o755), owner.Mkdir(ctx, "/open/tree", 0o755),
		owner.WriteFile(ctx, "/open/tree/secret", nil, 0o600), owner.WriteFile(ctx, "/open/tree/tool", nil, 0o755|fs.ModeSetuid)))

	requireError(t, other.Seal(ctx, "/open/tree", client.SealOptions{As: "/open/copy"}), syscall.EACCES)
	requireSuccess(t, owner.Remove(ctx, "/open/tree/secret"))
	requireError(t, other.Seal(ctx, "/open/tree", client.SealOptions{}), syscall.EACCES)
	requireError(t, other.Seal(ctx, "/open/tree", client.SealOptions{As: "/closed/copy"}), syscall.EACCES)
	requireSuccess(t, errors.Join(other.Seal(ctx, "/open/tree", client.SealOptions{As: "/open/copy"}), owner.Seal(ctx, "/open/tree", client.SealOptions{})))
	for path, expected := range map[string]fs.FileMode{"/open/copy/tool": 0o755, "/open/tree/tool": 0o755 | fs.ModeSetuid} {
		info, err := other.Stat(ctx, path)
		if requireSuccess(t, err); info.Mode() != expected {
			t.Errorf("%s has mode %v, expected %v", path, info.Mode(), expected)
		}
	}
	requireError(t, other.Unseal(ctx, "/open/tree", nil), syscall.EPERM)
	requireError(t, other.RemoveSealed(ctx, "/open/tree"), syscall.EPERM)
	requireError(t, other.Seal(ctx, "/open/tree", client.SealOptions{CopyAt: []string{admin.GetSite()}}), syscall.EPERM)
	requireSuccess(t, other.RemoveSealed(ctx, "/open/copy"))

	// The client believes that it is root, so the shards must refuse.
	config := getConfig(cluster, 1)
	config.CertificateFile = cluster.WriteCertificate(pki.Identity{Role: pki.RoleMount, Site: 1, Name: "squashed", RootSquash: true})
	squashed, err := client.Dial(config, client.Options{User: rootUser})
	requireSuccess(t, err)
	defer func() { requireSuccess(t, squashed.Close(ctx)) }()
	requireError(t, squashed.RemoveSealed(ctx, "/open/tree"), syscall.EPERM)
	requireSuccess(t, owner.Unseal(ctx, "/open/tree", nil))
	requireError(t, squashed.Seal(ctx, "/open/tree", client.SealOptions{}), syscall.EACCES)
}

func TestSealOfTreeWithSealedTreesAndOutsideLinks(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2}), t.Context()
	user, remote := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	requireSuccess(t, user.MkdirAll(ctx, "/library/v1", 0o755))
	// Random names and content put the manifest and the packs into extents.
	contents := map[string][]byte{}
	var writes errgroup.Group
	for index := range uint64(1000) {
		name, content := "/v1/"+hex.EncodeToString(generateBytes(index, 100)), generateBytes(index, int(index%100)*1000)
		contents[name] = content
		writes.Go(func() error { return user.WriteFile(ctx, "/library"+name, content, 0o644) })
	}
	contents["/linked"] = generateBytes(1, 100_000)
	withCopy := client.SealOptions{CopyAt: []string{remote.GetSite()}, Wait: true}
	requireSuccess(t, errors.Join(writes.Wait(), user.Seal(ctx, "/library/v1", client.SealOptions{}),
		user.MkdirAll(ctx, "/library/v2", 0o755), user.Seal(ctx, "/library/v2", withCopy),
		user.WriteFile(ctx, "/outside", contents["/linked"], 0o644), user.Link(ctx, "/outside", "/library/linked")))

	requireError(t, user.Seal(ctx, "/library", client.SealOptions{}), syscall.EINVAL)
	requireError(t, user.Seal(ctx, "/library", withCopy), syscall.EINVAL)
	requireSuccess(t, user.Symlink(ctx, "v2", "/library/latest"))
	requireError(t, user.RemoveSealed(ctx, "/library/latest"), syscall.ENOTDIR)
	requireError(t, user.RemoveSealed(ctx, "/library/latest/."), syscall.EBUSY)
	requireSuccess(t, user.Remove(ctx, "/library/latest"))
	requireSuccess(t, user.RemoveSealed(ctx, "/library/v2"))
	requireSuccess(t, errors.Join(user.Seal(ctx, "/library", withCopy), user.WriteFile(ctx, "/outside", []byte("changed"), 0o644),
		remote.Seal(ctx, "/library/v1", client.SealOptions{As: "/v1"}), remote.Seal(ctx, "/library", client.SealOptions{As: "/restored"}),
		remote.Unseal(ctx, "/restored", nil), remote.Move(ctx, "/restored", user.GetSite(), nil), remote.Prefetch(ctx, "/library/v1", nil)))
	requireError(t, user.Move(ctx, "/library", remote.GetSite(), nil), syscall.EROFS)
	location, err := user.Locate(ctx, "/library/linked")
	if requireSuccess(t, err); !slices.Equal(location.Seal.Copies, withCopy.CopyAt) || location.BytesBySite[remote.GetSite()] != 100_000 {
		t.Errorf("the location is %+v with seal %+v, expected a copy at %s", location, location.Seal, remote.GetSite())
	}
	for name, content := range contents {
		requireContent(t, user, "/restored"+name, content)
		if name != "/linked" {
			requireContent(t, user, name, content)
		}
	}

	cold := dialSite(t, cluster, 1)
	if info, err := cold.Stat(ctx, "/library"); err != nil || info.Mode() != fs.ModeDir|0o755 {
		t.Errorf("stat of the root of a large manifest returned %v and error %v, expected a directory with mode 0755", info, err)
	}

	for number := range uint32(3) {
		cluster.StopNode(cluster.GetConfig(1).GetSite(1).Nodes[number].Number)
	}
	survivor := dialSite(t, cluster, 2)
	for name, content := range contents {
		requireContent(t, survivor, "/library"+name, content)
	}
	for number := range uint32(3) {
		cluster.StartNode(cluster.GetConfig(1).GetSite(1).Nodes[number].Number)
	}
}

// A writer creates numbered files in turn in two directories, so each instant has a prefix of them.
func TestSealRacingWithWriterIsOneInstantAndLosesNothing(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2}), t.Context()
	sealer, writer := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	requireSuccess(t, errors.Join(sealer.MkdirAll(ctx, "/tree/0", 0o755), writer.MkdirAll(ctx, "/tree/deep/1", 0o755), sealer.Symlink(ctx, "deep/1", "/tree/1")))
	var savedCount atomic.Int64
	var writing errgroup.Group
	writing.Go(func() error {
		for number := int64(0); ; number = savedCount.Add(1) {
			if err := writer.Symlink(ctx, "target", fmt.Sprint("/tree/", number%2, "/", number)); err != nil {
				return err
			}
		}
	})
	countPrefix := func(root string) (count int64) {
		var numbers []int
		for _, directory := range []string{"/0", "/1"} {
			entries, err := sealer.ReadDir(ctx, root+directory)
			requireSuccess(t, err)
			for _, entry := range entries {
				number, _ := strconv.Atoi(entry.Name())
				numbers = append(numbers, number)
			}
		}
		if len(numbers) > 0 && slices.Max(numbers) != len(numbers)-1 {
			t.Fatalf("%s has %d files up to number %d, which no instant had", root, len(numbers), slices.Max(numbers))
		}
		return int64(len(numbers))
	}
	for round := range 10 {
		path, minCount := fmt.Sprint("/snapshot", round), savedCount.Load()+10
		cluster.WaitUntil("the writer continues", func() bool { return savedCount.Load() >= minCount })
		if requireSuccess(t, sealer.Seal(ctx, "/tree", client.SealOptions{As: path})); countPrefix(path) < minCount {
			t.Fatalf("%s has %d files, but %d were saved before it", path, countPrefix(path), minCount)
		}
	}
	open := openFile(t, writer, "/tree/open", os.O_CREATE|os.O_WRONLY)
	requireError(t, sealer.Seal(ctx, "/tree", client.SealOptions{}), syscall.EBUSY)
	requireSuccess(t, errors.Join(open.Close(), sealer.Seal(ctx, "/tree", client.SealOptions{})))
	if requireError(t, writing.Wait(), syscall.EROFS); countPrefix("/tree") != savedCount.Load() {
		t.Errorf("the sealed tree has %d files, but %d were saved", countPrefix("/tree"), savedCount.Load())
	}
}
