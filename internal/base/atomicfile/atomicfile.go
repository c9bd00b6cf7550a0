// Package atomicfile replaces small files, so that a reader or a crash sees the old or the new content.
package atomicfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ReplaceContent gives path the content and mode 0600. The content is synced, the directory is not.
// A crash can leave a temporary file there, whose name starts with a dot.
func ReplaceContent(path string, content []byte) error {
	return Replace(path, func(*os.File) ([]byte, error) { return content, nil })
}

// Replace is ReplaceContent for content that depends on the new file.
func Replace(path string, buildContent func(*os.File) ([]byte, error)) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".tmp-*")
	if err != nil {
		return fmt.Errorf("write %q: %w", path, err)
	}
	content, err := buildContent(file)
	if err == nil {
		_, err = file.Write(content)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %q: %w", path, errors.Join(err, os.Remove(file.Name())))
	}
	return nil
}

// ReplaceKeepingAccess atomically replaces the file that path resolves to, and keeps its mode and owner.
func ReplaceKeepingAccess(path string, content []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return fmt.Errorf("stat %q: %w", path, err)
	}
	return Replace(path, func(file *os.File) ([]byte, error) {
		// A user who may not give the file away becomes its owner.
		_ = file.Chown(-1, int(status.Gid))
		_ = file.Chown(int(status.Uid), -1)
		return content, file.Chmod(os.FileMode(status.Mode).Perm())
	})
}
