package client_test

import (
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/server/node"
)

func TestLargeDirectoryIsListedMovedAndSealedInPages(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2, ConfigureNode: func(_ uint32, config *node.Config) {
		config.Paging = shard.PagingLimits{StepLength: 16, BatchLength: 8, MaxWholeLength: 32, PageBytes: 256, CopyBytes: 1024}
	}}), t.Context()
	writer := dialSite(t, cluster, 1)
	requireSuccess(t, writer.Mkdir(ctx, "large", 0o755))
	var expected []string
	var creators errgroup.Group
	for index := range 200 {
		name := fmt.Sprintf("file%03d", index)
		expected = append(expected, name)
		creators.Go(func() error { return writer.Symlink(ctx, "target", "large/"+name) })
	}
	requireSuccess(t, creators.Wait())

	requireListings := func(path string) {
		t.Helper()
		for site := uint32(1); site <= 2; site++ {
			entries, err := dialSite(t, cluster, site).ReadDir(ctx, path)
			requireSuccess(t, err)
			var names []string
			for _, entry := range entries {
				names = append(names, entry.Name())
			}
			// A snapshot has exactly one name of the entry that is being renamed.
			if !slices.Equal(names, append([]string{"a"}, expected...)) && !slices.Equal(names, append(slices.Clone(expected), "z")) {
				t.Fatalf("%s at site %d has %v, expected the files and either a or z", path, site, names)
			}
		}
	}
	requireSuccess(t, writer.Symlink(ctx, "target", "large/a"))
	stopped := make(chan struct{})
	creators.Go(func() (err error) {
		for from, to := "large/a", "large/z"; err == nil; from, to = to, from {
			select {
			case <-stopped:
				return nil
			default:
				err = writer.Rename(ctx, from, to)
			}
		}
		return err
	})
	for range 5 {
		requireListings("large")
	}
	for _, site := range []uint32{2, 1} {
		destination := dialSite(t, cluster, site).GetSite()
		requireSuccess(t, writer.Hold(ctx, "large", destination, nil))
		location, err := writer.Locate(ctx, "large")
		if requireSuccess(t, err); location.Owner != destination {
			t.Fatalf("%s owns the directory, expected %s", location.Owner, destination)
		}
		requireListings("large")
	}
	close(stopped)
	requireSuccess(t, creators.Wait())
	requireSuccess(t, dialSite(t, cluster, 2).Seal(ctx, "large", client.SealOptions{As: "sealed"}))
	requireListings("sealed")
}
