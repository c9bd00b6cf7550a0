package client_test

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

// observedContext calls onCheck whenever a call checks it, as each does before it sends a change.
type observedContext struct {
	context.Context
	onCheck func()
}

func (ctx observedContext) Err() error {
	ctx.onCheck()
	return ctx.Context.Err()
}

func TestRemoveAllFollowsNoLinkThatReplacesADirectory(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{NodesPerSite: 1}), t.Context()
	remover, other := dialSite(t, cluster, 1), dialSite(t, cluster, 1)
	for _, path := range []string{"/shot/textures/a", "/shot/textures/b", "/shot/textures/c", "/library/c"} {
		requireSuccess(t, other.MkdirAll(ctx, path, 0o755))
		requireSuccess(t, other.WriteFile(ctx, path+"/file", []byte("saved"), 0o644))
	}
	var mutex sync.Mutex
	isReplaced := false
	requireSuccess(t, remover.RemoveAll(observedContext{ctx, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if _, err := other.Stat(ctx, "/shot/textures/a"); !isReplaced && errors.Is(err, fs.ErrNotExist) {
			isReplaced = errors.Join(other.Rename(ctx, "/shot/textures", "/old"), other.Symlink(ctx, "/library", "/shot/textures")) == nil
		}
	}}, "/shot"))
	if !isReplaced {
		t.Fatal("the directory was not replaced during RemoveAll")
	}
	requireContent(t, other, "/library/c/file", []byte("saved"))
	_, err := other.Stat(ctx, "/shot")
	requireError(t, err, fs.ErrNotExist)
}
