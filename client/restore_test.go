package client_test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestClientThatOutlivesItsClusterOverwritesNothing(t *testing.T) {
	t.Parallel()
	for name, loseDisk := range map[string]func(string) error{
		"empty":    os.RemoveAll,
		"restored": func(path string) error { return errors.Join(os.RemoveAll(path), os.Rename(path+".backup", path)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, ctx := testcluster.Start(t, testcluster.Options{NodesPerSite: 1, ShardCount: 1}), t.Context()
			restartNode := func(needsAcceptance bool, changeDisk func(string) error) {
				cluster.StopNode(1)
				requireSuccess(t, changeDisk(cluster.GetDataDirectory(1)))
				cluster.StartNode(1)
				if needsAcceptance {
					requireSuccess(t, cluster.Admin.AcceptDisks(ctx, 1))
				}
				cluster.WaitUntilHealthy()
			}
			survivor, err := client.Dial(getConfig(cluster, 1), client.Options{User: rootUser})
			requireSuccess(t, err)
			defer survivor.Close(ctx) //nolint:errcheck // Its buffered writes cannot be saved.
			restartNode(false, func(path string) error { return os.CopyFS(path+".backup", os.DirFS(path)) })
			requireSuccess(t, survivor.WriteFile(ctx, "lost", []byte("old"), 0o644))
			file, err := survivor.OpenFile(ctx, "lost", os.O_WRONLY, 0)
			requireSuccess(t, err)

			restartNode(true, loseDisk)
			later := dialSite(t, cluster, 1)
			requireSuccess(t, later.WriteFile(ctx, "new", []byte("new"), 0o644))
			_, err = file.WriteAt([]byte("bad"), 0)
			requireError(t, errors.Join(err, file.Sync()), syscall.EHOSTUNREACH)
			requireContent(t, later, "new", []byte("new"))
		})
	}
}
