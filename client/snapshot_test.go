package client_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestSnapshotHasTheSavedStateOfOpenFiles(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2}), t.Context()
	sealer, writer := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	requireSuccess(t, sealer.Mkdir(ctx, "/shot", 0o755))
	saved := generateBytes(1, 200_000)
	log := openFile(t, writer, "/shot/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	_, err := log.Write(saved)
	requireSuccess(t, errors.Join(err, log.Sync(), sealer.Seal(ctx, "/shot", client.SealOptions{As: "/snapshot"})))
	_, err = log.Write([]byte("later"))
	requireSuccess(t, errors.Join(err, log.Close()))
	requireContent(t, sealer, "/snapshot/log", saved)
	requireContent(t, sealer, "/shot/log", append(saved, "later"...))
}

// requireTree checks that the files below root are those of contents.
func requireTree(t *testing.T, reader *client.Client, root string, contents map[string][]byte) {
	t.Helper()
	fileCount := 0
	requireSuccess(t, fs.WalkDir(reader.FS(t.Context()), root[1:], func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			fileCount++
		}
		return err
	}))
	if fileCount != len(contents) {
		t.Fatalf("%s has %d files, expected %d", root, fileCount, len(contents))
	}
	for name, content := range contents {
		requireContent(t, reader, root+name, content)
	}
}

func TestSnapshotsShareWhatIsUnchanged(t *testing.T) {
	t.Parallel()
	// Random names put the manifest into extents, and the content fills two packs.
	const fileCount, fileLength, maxIncrementBytes = 1000, 8000, 200_000
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 3}), t.Context()
	user, contents := dialSite(t, cluster, 1), map[string][]byte{}
	var names []string
	var writes errgroup.Group
	for index := range uint64(fileCount) {
		name, content := fmt.Sprintf("/%d/%s", index%10, hex.EncodeToString(generateBytes(index, 100))), generateBytes(index, fileLength)
		names, contents[name] = append(names, name), content
		requireSuccess(t, user.MkdirAll(ctx, "/shot"+path.Dir(name), 0o755))
		writes.Go(func() error { return user.WriteFile(ctx, "/shot"+name, content, 0o644) })
	}
	requireSuccess(t, errors.Join(writes.Wait(), user.Hold(ctx, "/shot", user.GetSite(), nil)))
	saveFile := func(name string, content []byte) error {
		contents[name] = content
		return user.WriteFile(ctx, "/shot"+name, content, 0o644)
	}
	changes := []func() error{
		func() error { return nil },
		func() error { return nil },
		func() error { // The size and the modification time stay.
			info, err := user.Stat(ctx, "/shot"+names[0])
			requireSuccess(t, err)
			return errors.Join(saveFile(names[0], generateBytes(fileCount, fileLength)), user.Chtimes(ctx, "/shot"+names[0], info.ModTime(), info.ModTime()))
		},
		func() error {
			delete(contents, names[1])
			contents["/linked"] = contents[names[3]]
			return errors.Join(user.Remove(ctx, "/shot"+names[1]), saveFile(names[2], nil), saveFile("/new", []byte("new")), user.Link(ctx, "/shot"+names[3], "/shot/linked"))
		},
		func() error { // The directory would precede its new parent in the manifest.
			for name, content := range maps.Clone(contents) {
				if strings.HasPrefix(name, "/5/") {
					delete(contents, name)
					contents["/parent"+name] = content
				}
			}
			return errors.Join(user.Mkdir(ctx, "/shot/parent", 0o755), user.Rename(ctx, "/shot/5", "/shot/parent/5"))
		},
		func() error {
			user = dialSite(t, cluster, 3)
			return user.Hold(ctx, "/shot", user.GetSite(), nil)
		},
	}
	countCopiedBytes := func() int64 {
		return cluster.GetLink(1, 2).AToB.GetByteCount() + cluster.GetLink(2, 3).BToA.GetByteCount()
	}
	for index, change := range changes {
		requireSuccess(t, change())
		root, bytesBefore := fmt.Sprint("/snapshot", index), countCopiedBytes()
		requireSuccess(t, user.Seal(ctx, "/shot", client.SealOptions{As: root, CopyAt: []string{"site2"}, Wait: true}))
		copiedBytes, limit := countCopiedBytes()-bytesBefore, int64(maxIncrementBytes)
		if index == len(changes)-1 {
			limit = fileCount * fileLength / 10 // The manifest is new, since it names the site of each pack.
		}
		if index > 0 && copiedBytes > limit || index == 0 && copiedBytes < fileCount*fileLength {
			t.Errorf("the copy of %s took %d bytes, expected all content for the first and at most %d for a later one", root, copiedBytes, limit)
		}
		if index > 0 {
			requireSuccess(t, user.RemoveSealed(ctx, fmt.Sprint("/snapshot", index-1)))
		}
		requireTree(t, dialSite(t, cluster, 2), root, contents)
	}
	last := fmt.Sprint("/snapshot", len(changes)-1)
	requireSuccess(t, user.Seal(ctx, last, client.SealOptions{As: "/restored"}))
	requireSuccess(t, user.Unseal(ctx, "/restored", nil))
	requireTree(t, user, "/restored", contents)
}
