package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// The checks that the nodes make for root squash must admit all that the ordinary client does.
func TestSquashedClientSavesSealsAndUnseals(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2}), t.Context()
	trusted, config := dialSite(t, cluster, 1), getConfig(cluster, 2)
	config.CertificateFile = cluster.WriteCertificate(pki.Identity{Role: pki.RoleMount, Site: 2, Name: "squashed", RootSquash: true})
	squashed, err := client.Dial(config, client.Options{User: &client.User{UID: permission.NobodyID, GID: permission.NobodyID}})
	requireSuccess(t, err)
	defer func() { requireSuccess(t, squashed.Close(ctx)) }()

	// Equal extents, packs of small files, and a program that keeps its bit.
	contents := map[string][]byte{"/a/zeros": make([]byte, 5<<20), "/a/b/program": generateBytes(1, 100_000)}
	for index := range uint64(20) {
		contents[fmt.Sprint("/a/b/c/", index)] = generateBytes(index, 60_000)
	}
	requireSuccess(t, squashed.MkdirAll(ctx, "/shot/a/b/c", 0o755))
	for name, content := range contents {
		requireSuccess(t, squashed.WriteFile(ctx, "/shot"+name, content, 0o644))
	}
	requireSuccess(t, squashed.Chmod(ctx, "/shot/a/b/program", 0o755|fs.ModeSetuid))
	for _, change := range []func() error{
		func() error { return nil },
		func() error { return squashed.Seal(ctx, "/shot", client.SealOptions{}) },
		func() error { return squashed.Unseal(ctx, "/shot", nil) },
	} {
		requireSuccess(t, change())
		for name, expected := range contents {
			if actual, err := trusted.ReadFile(ctx, "/shot"+name); !bytes.Equal(actual, expected) {
				t.Fatalf("%s has %d bytes that differ from the %d written (error %v)", name, len(actual), len(expected), err)
			}
		}
		if info, err := trusted.Stat(ctx, "/shot/a/b/program"); err != nil || info.Mode()&fs.ModeSetuid == 0 {
			t.Fatalf("the program has the attributes %v (error %v), expected its set-user-ID bit", info, err)
		}
	}
}

func TestSquashedSnapshotHasNoFileOfRoot(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	config := getConfig(cluster, 1)
	root, err := client.Dial(config, client.Options{User: rootUser})
	requireSuccess(t, err)
	config.CertificateFile = cluster.WriteCertificate(pki.Identity{Role: pki.RoleMount, Site: 1, Name: "squashed", RootSquash: true})
	squashed, err := client.Dial(config, client.Options{User: &client.User{UID: 2001, GID: 2001}})
	requireSuccess(t, err)
	defer func() { requireSuccess(t, errors.Join(squashed.Close(ctx), root.Close(ctx))) }()
	requireSuccess(t, errors.Join(root.Mkdir(ctx, "/tools", 0o755), root.WriteFile(ctx, "/tools/script", []byte("text"), 0o755),
		squashed.Seal(ctx, "/tools", client.SealOptions{As: "/copy"})))
	for _, path := range []string{"/copy", "/copy/script"} {
		info, err := root.Stat(ctx, path)
		requireSuccess(t, err)
		if uid := info.Sys().(*client.Inode).UID; uid != 2001 {
			t.Errorf("%s belongs to user %d, expected the sealer 2001", path, uid)
		}
	}
}
