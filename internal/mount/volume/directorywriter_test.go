package volume

import (
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func TestChangeOfADirectoryFollowsItsBufferedCreates(t *testing.T) {
	cluster, _ := startOneSite(t)
	ctx, own := t.Context(), startVolume(t, cluster, 1, Config{})
	for name, change := range map[string]func(directory Name, id uint64) error{
		"mkdir": func(_ Name, id uint64) error {
			_, err := own.MakeNode(ctx, nil, id, "new", syscall.S_IFDIR|0o755, 0)
			return err
		},
		"symlink": func(_ Name, id uint64) error {
			_, err := own.MakeSymlink(ctx, nil, id, "new", "target")
			return err
		},
		"unlink":       func(_ Name, id uint64) error { return own.Unlink(ctx, nil, id, "old") },
		"rename in it": func(_ Name, id uint64) error { return own.Rename(ctx, nil, Name{id, "old"}, Name{id, "new"}, 0) },
		"rename of it": func(directory Name, _ uint64) error {
			return own.Rename(ctx, nil, directory, Name{fragment.RootID, "renamed"}, 0)
		},
	} {
		id := own.makeDirectory(name)
		own.saveFile(id, "old", nil)
		_, handle := own.createPending(cluster, id, nil)
		requireErrno(t, change(Name{fragment.RootID, name}, id), 0)
		if stopTimer(handle).isPending() {
			t.Errorf("%s has overtaken a buffered create, whose time can hide its own", name)
		}
		requireErrno(t, handle.Release(ctx), 0)
	}
}
