package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestEndedContextLosesNoSave(t *testing.T) {
	t.Parallel()
	const roundTrip = 20 * time.Millisecond
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2, Shape: wan.Shape{RTT: roundTrip}})
	near, far := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	requireSuccess(t, near.Hold(t.Context(), "/", near.GetSite(), nil))
	for timeout := time.Duration(0); timeout < 2*roundTrip; timeout += roundTrip / 8 {
		path := fmt.Sprint("/file-", timeout)
		requireSuccess(t, far.WriteFile(t.Context(), path, []byte("first"), 0o644))

		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		expected := "second"
		if err := far.WriteFile(ctx, path, []byte(expected), 0o644); err != nil {
			requireError(t, err, context.DeadlineExceeded)
			expected = "first"
		}
		cancel()
		requireContent(t, far, path, []byte(expected))

		ctx, cancel = context.WithTimeout(t.Context(), timeout)
		if err := far.Remove(ctx, path); err != nil {
			requireError(t, err, context.DeadlineExceeded)
		}
		cancel()
		_, ownErr := far.Stat(t.Context(), path)
		time.Sleep(2 * roundTrip)
		if _, laterErr := near.Stat(t.Context(), path); errors.Is(ownErr, fs.ErrNotExist) != errors.Is(laterErr, fs.ErrNotExist) {
			t.Fatalf("after a Remove with a timeout of %v, Stat returned %v and later %v, expected the same", timeout, ownErr, laterErr)
		}
		requireSuccess(t, far.WriteFile(t.Context(), path, []byte("third"), 0o644))
		requireContent(t, near, path, []byte("third"))
	}
}

func TestDeadlineEndsTheWaitForAnotherCallsSave(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2, Shape: wan.Shape{RTT: 10 * time.Millisecond, Mbit: 8}})
	near, far := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	requireSuccess(t, errors.Join(near.Hold(t.Context(), "/", near.GetSite(), nil), near.WriteFile(t.Context(), "/frame", nil, 0o644)))
	file, content := openFile(t, far, "/frame", os.O_WRONLY), make([]byte, 6<<20)
	_, _ = rand.Read(content) // It never fails.
	_, err := file.Write(content)
	requireSuccess(t, err)
	saved := make(chan error, 1)
	go func() { saved <- file.Sync() }()
	for name, call := range map[string]func(context.Context) error{
		"Truncate": func(ctx context.Context) error { return far.Truncate(ctx, "/frame", 0) },
		"Chtimes":  func(ctx context.Context) error { return far.Chtimes(ctx, "/frame", time.Now(), time.Now()) },
		"OpenFile": func(ctx context.Context) error {
			_, err := far.OpenFile(ctx, "/frame", os.O_WRONLY|os.O_TRUNC, 0)
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		err := call(ctx)
		if cancel(); len(saved) > 0 || !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("%s returned %v, expected DeadlineExceeded before the end of the save", name, err)
		}
	}
	requireSuccess(t, <-saved)
	requireContent(t, near, "/frame", content)
}
