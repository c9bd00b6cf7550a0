package client_test

import (
	"bytes"
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestInvalidLimitsAndLockModesAreRefused(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	content := bytes.Repeat([]byte("frame"), 1<<20)
	requireSuccess(t, dialSite(t, cluster, 1).WriteFile(ctx, "file", content, 0o644))
	unlimited := dialWithOptions(t, cluster, 1, client.Options{MetadataCacheBytes: math.MaxInt, BlockCacheBytes: math.MaxInt, DirtyBytes: math.MaxInt})
	requireSuccess(t, unlimited.WriteFile(ctx, "copy", content, 0o644))
	if actual, err := unlimited.ReadFile(ctx, "file"); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("a client with the largest limits read %d bytes (%v), expected the content", len(actual), err)
	}

	connection, err := client.Connect(getConfig(cluster, 1))
	requireSuccess(t, err)
	defer connection.Close()
	for _, options := range []client.Options{{MetadataCacheBytes: -1 << 20}, {BlockCacheBytes: -1}, {DirtyBytes: -1}} {
		if _, err := client.Dial(getConfig(cluster, 1), options); !errors.Is(err, syscall.EINVAL) {
			t.Fatalf("Dial with %+v gave %v, expected EINVAL", options, err)
		}
		invalid := connection.NewClient(options)
		if _, err := invalid.ReadFile(ctx, "file"); !errors.Is(err, syscall.EINVAL) {
			t.Errorf("ReadFile with %+v gave %v, expected EINVAL", options, err)
		}
		requireSuccess(t, invalid.Close(ctx))
	}

	file, err := unlimited.Open(ctx, "file")
	requireSuccess(t, err)
	for _, mode := range []client.LockMode{0, 3, -1} {
		if blocking, immediate := file.Lock(ctx, mode), file.TryLock(mode); !errors.Is(blocking, syscall.EINVAL) || !errors.Is(immediate, syscall.EINVAL) {
			t.Errorf("the lock mode %d gave %v and %v, expected EINVAL", mode, blocking, immediate)
		}
	}
	requireSuccess(t, file.Close())
}
