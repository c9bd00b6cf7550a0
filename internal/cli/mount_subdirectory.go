package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// resolveSubdirectory returns the directory with the clean, absolute path. The root needs no request.
// It follows no symbolic link, since an absolute one has no meaning outside a mount.
func resolveSubdirectory(ctx context.Context, connection *session.Connection, path string) (directory uint64, err error) {
	if directory = fragment.RootID; path == "/" {
		return directory, nil
	}
	resolver := volume.New(volume.Config{Connection: connection})
	defer func() { err = errors.Join(err, resolver.Close(context.WithoutCancel(ctx))) }()
	for name := range strings.SplitSeq(path[1:], "/") {
		entry, err := resolver.LookUpForWalk(ctx, directory, name)
		switch directory = entry.Attributes.ID; {
		case err != nil:
		case directory == 0:
			err = syscall.ENOENT
		case !fragment.IsDirectory(directory):
			err = syscall.ENOTDIR
		}
		if err != nil {
			return 0, fmt.Errorf("--subdir %q: %q: %w", path, name, err)
		}
	}
	return directory, nil
}
