package node

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/atomicfile"
)

// originFileName is a file that holds its own inode number and birth time, which no copy preserves.
// It exists only in a directory whose site has been admitted.
const originFileName = "origin"

func describeInode(file *os.File) ([]byte, error) {
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return nil, fmt.Errorf("statx %q: %w", file.Name(), err)
	}
	return fmt.Appendf(nil, "inode %d, birth time %d.%09d\n", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}

// checkOrigin reports whether markOriginal was called on directory or the source of a copy, and whether on directory itself.
func checkOrigin(directory *os.File) (hasOrigin, isOriginal bool, err error) {
	file, err := os.Open(filepath.Join(directory.Name(), originFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, false, nil
	}
	if err != nil {
		return false, false, err
	}
	defer file.Close()
	var content bytes.Buffer
	_, readErr := content.ReadFrom(file)
	expected, err := describeInode(file)
	return true, bytes.Equal(content.Bytes(), expected), errors.Join(readErr, err)
}

// markOriginal creates a new inode at each call, so a backup that overwrites the file in place is detected too.
func markOriginal(directory *os.File) error {
	if err := atomicfile.Replace(filepath.Join(directory.Name(), originFileName), describeInode); err != nil {
		return err
	}
	return directory.Sync()
}

func unmarkOriginal(directory *os.File) error {
	if err := os.Remove(filepath.Join(directory.Name(), originFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return directory.Sync()
}
