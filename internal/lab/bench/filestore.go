package bench

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
)

// fileStore is a Go client or a mount. Paths are relative to the root of the file system.
type fileStore interface {
	fileReader
	WriteFile(ctx context.Context, path string, content []byte, mode fs.FileMode) error
	MkdirAll(ctx context.Context, path string, mode fs.FileMode) error
	Rename(ctx context.Context, oldPath, newPath string) error
	Chmod(ctx context.Context, path string, mode fs.FileMode) error
	ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error)
	openFile(ctx context.Context, path string, flags int) (storedFile, error)
	// moveTree returns when site owns the tree at path.
	moveTree(ctx context.Context, path, site string) error
}

// storedFile is an open file of a fileStore.
type storedFile interface {
	io.WriteCloser
	io.WriterAt
	Sync() error
	Lock(ctx context.Context, mode client.LockMode) error
	Unlock() error
}

type clientStore struct{ *client.Client }

func (c clientStore) openFile(ctx context.Context, path string, flags int) (storedFile, error) {
	return c.OpenFile(ctx, path, flags, 0o644)
}

func (c clientStore) moveTree(ctx context.Context, path, site string) error {
	return c.Move(ctx, path, site, nil)
}

// mountStore makes system calls, and runs the commands of program.
type mountStore struct {
	mountReader
	program operator.Program
}

func (m mountStore) getPath(path string) string { return filepath.Join(string(m.mountReader), path) }

func (m mountStore) WriteFile(_ context.Context, path string, content []byte, mode fs.FileMode) error {
	return os.WriteFile(m.getPath(path), content, mode)
}

func (m mountStore) MkdirAll(_ context.Context, path string, mode fs.FileMode) error {
	return os.MkdirAll(m.getPath(path), mode)
}

func (m mountStore) Rename(_ context.Context, oldPath, newPath string) error {
	return syscall.Rename(m.getPath(oldPath), m.getPath(newPath)) // os.Rename would add an lstat.
}

func (m mountStore) Chmod(_ context.Context, path string, mode fs.FileMode) error {
	return os.Chmod(m.getPath(path), mode)
}

func (m mountStore) ReadDir(_ context.Context, path string) ([]fs.DirEntry, error) {
	return os.ReadDir(m.getPath(path))
}

func (m mountStore) openFile(_ context.Context, path string, flags int) (storedFile, error) {
	file, err := os.OpenFile(m.getPath(path), flags, 0o644)
	return mountedFile{file}, err
}

func (m mountStore) moveTree(ctx context.Context, path, site string) error {
	_, err := m.program.RunCommand(ctx, "move", m.getPath(path), "--to", site, "--wait")
	return err
}

type mountedFile struct{ *os.File }

func (f mountedFile) Lock(_ context.Context, mode client.LockMode) error {
	if mode == client.LockShared {
		return setFileLock(f.File, syscall.LOCK_SH)
	}
	return setFileLock(f.File, syscall.LOCK_EX)
}

func (f mountedFile) Unlock() error { return setFileLock(f.File, syscall.LOCK_UN) }

// setFileLock repeats flock(2) when a signal of the Go runtime interrupts it.
func setFileLock(file *os.File, operation int) error {
	for {
		if err := syscall.Flock(int(file.Fd()), operation); !errors.Is(err, syscall.EINTR) {
			return os.NewSyscallError("flock", err)
		}
	}
}
