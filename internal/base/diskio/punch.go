package diskio

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// PunchHole deallocates length bytes at offset of file, which then read as zeros. It syncs nothing.
func PunchHole(file *os.File, offset, length int64) error {
	if err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length); err != nil {
		return &fs.PathError{Op: "punch hole", Path: file.Name(), Err: err}
	}
	return nil
}
