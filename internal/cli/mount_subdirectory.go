package cli

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// resolveSubdirectory returns the directory that --subdir names. It is zero for the root, which needs no request.
// It follows no symbolic link, since an absolute one has no meaning outside a mount.
func resolveSubdirectory(ctx context.Context, connection *session.Connection, text string) (_ control.Subdirectory, err error) {
	shown := control.Subdirectory{Path: path.Join("/", text), ID: fragment.RootID}
	if shown.Path == "/" {
		return control.Subdirectory{}, nil
	}
	resolver := volume.New(volume.Config{Connection: connection})
	defer func() { err = errors.Join(err, resolver.Close(context.WithoutCancel(ctx))) }()
	for name := range strings.SplitSeq(shown.Path[1:], "/") {
		entry, err := resolver.LookUpForWalk(ctx, shown.ID, name)
		if shown.ID = entry.Attributes.ID; err == nil && shown.ID == 0 {
			err = syscall.ENOENT
		} else if err == nil && !fragment.IsDirectory(shown.ID) {
			err = syscall.ENOTDIR
		}
		if err != nil {
			return shown, fmt.Errorf("--subdir %q: %q: %w", text, name, err)
		}
	}
	return shown, nil
}
