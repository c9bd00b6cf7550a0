package workload

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/internal/mount/control"
)

// Mount is a FileSystem that makes system calls on a mount point.
type Mount struct {
	path    string
	program operator.Program
	// root is a descriptor of the mount's root. Calls are relative to it, so that they never reach
	// the empty directory that is under the mount point while the mount restarts.
	root int
}

// mountFile is a file descriptor.
type mountFile int

// OpenMount opens the mount point at path. program runs the commands that move subtrees.
func OpenMount(path string, program operator.Program) (*Mount, error) {
	unix.Umask(0o022) // The users of ProfileAccess must be able to search the directories.
	root, err := openRoot(path)
	return &Mount{path: path, program: program, root: root}, err
}

func openRoot(path string) (int, error) {
	root, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return root, nil
}

// Close releases the mount point.
func (m *Mount) Close() error { return unix.Close(m.root) }

// getRoot returns the descriptor of the root. It first switches to the successor of a mount whose process has died.
// Neither step sends a request.
func (m *Mount) getRoot() int {
	const flags = unix.AT_STATX_DONT_SYNC | unix.AT_EMPTY_PATH
	var used, current unix.Statx_t
	if unix.Statx(m.root, "", flags, 0, &used) != nil || unix.Statx(unix.AT_FDCWD, m.path, flags, 0, &current) != nil || current.Mnt_id == used.Mnt_id {
		return m.root
	}
	if root, err := openRoot(m.path); err == nil {
		if unix.Statx(root, "", flags, 0, &current) == nil && current.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
			_ = unix.Dup3(root, m.root, unix.O_CLOEXEC) // After a failure, the next call tries again.
		}
		_ = unix.Close(root) // An O_PATH descriptor has nothing to report.
	}
	return m.root
}

// wrapError names the call.
func wrapError(call, path string, err error) error {
	if err == nil {
		return nil
	}
	return &os.PathError{Op: call, Path: path, Err: err}
}

// OpenFile implements FileSystem.
func (m *Mount) OpenFile(path string, flags int, method history.Method) (File, error) {
	descriptor, err := unix.Openat(m.getRoot(), path, flags|unix.O_CLOEXEC, 0o644)
	switch file := mountFile(descriptor); {
	case err != nil:
		return nil, wrapError("open", path, err)
	case method == history.MethodPlain:
		return file, nil
	case method.IsMapping():
		return mapFile(file, flags, method)
	default:
		return methodFile{file, method}, nil
	}
}

// GetSize implements FileSystem.
func (m *Mount) GetSize(path string) (int64, error) {
	attributes, err := m.statPath(path)
	return attributes.Size, err
}

func (m *Mount) statPath(path string) (attributes unix.Stat_t, err error) {
	err = unix.Fstatat(m.getRoot(), path, &attributes, 0)
	return attributes, wrapError("stat", path, err)
}

// GetMode implements FileSystem.
func (m *Mount) GetMode(path string) (fs.FileMode, error) {
	attributes, err := m.statPath(path)
	return fs.FileMode(attributes.Mode).Perm(), err
}

// SetMode implements FileSystem.
func (m *Mount) SetMode(path string, mode fs.FileMode) error {
	return wrapError("chmod", path, unix.Fchmodat(m.getRoot(), path, uint32(mode), 0))
}

// joinRoot returns path below the root's descriptor, for the calls that take no directory descriptor.
func (m *Mount) joinRoot(path string) string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", m.getRoot(), path)
}

// GetXattr implements FileSystem, for values of up to 256 bytes.
func (m *Mount) GetXattr(path, name string) ([]byte, error) {
	value := make([]byte, 256)
	length, err := unix.Getxattr(m.joinRoot(path), name, value)
	return value[:max(0, length)], wrapError("getxattr", path, err)
}

// SetXattr implements FileSystem.
func (m *Mount) SetXattr(path, name string, value []byte) error {
	return wrapError("setxattr", path, unix.Setxattr(m.joinRoot(path), name, value, 0))
}

// ListNames implements FileSystem.
func (m *Mount) ListNames(path string) (names []string, err error) {
	descriptor, err := unix.Openat(m.getRoot(), path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, wrapError("opendir", path, err)
	}
	defer unix.Close(descriptor) //nolint:errcheck // A directory has no writes to report.
	// The buffer holds a few entries, so that renames fall between the calls of one listing.
	buffer := make([]byte, 128)
	for {
		length, err := unix.Getdents(descriptor, buffer)
		if length <= 0 {
			return names, wrapError("getdents", path, err)
		}
		_, _, names = unix.ParseDirent(buffer[:length], -1, names)
	}
}

// MakeDirectory implements FileSystem.
func (m *Mount) MakeDirectory(path string) error {
	return wrapError("mkdir", path, unix.Mkdirat(m.getRoot(), path, 0o755))
}

// Unlink implements FileSystem.
func (m *Mount) Unlink(path string) error {
	return wrapError("unlink", path, unix.Unlinkat(m.getRoot(), path, 0))
}

// Rename implements FileSystem.
func (m *Mount) Rename(source, target string, flags uint) error {
	return wrapError("rename", source, unix.Renameat2(m.getRoot(), source, m.getRoot(), target, flags))
}

// MoveTree implements FileSystem.
func (m *Mount) MoveTree(ctx context.Context, path, site string) error {
	_, err := m.program.RunCommand(ctx, "move", filepath.Join(m.path, path), "--to", site)
	return err
}

// HoldTree implements FileSystem.
func (m *Mount) HoldTree(ctx context.Context, path, site string) error {
	path = filepath.Join(m.path, path)
	_, err := m.program.RunCommand(ctx, "hold", path, "--at", site)
	if err == nil {
		_, err = m.program.RunCommand(ctx, "move", path, "--to", site, "--wait")
	}
	return err
}

// SealTree implements FileSystem. It sends the request of the command, whose exit status would lack the error number.
func (m *Mount) SealTree(ctx context.Context, path, snapshotPath, copySite string) (err error) {
	parameters := control.SealParameters{CopySites: strings.Fields(copySite), Wait: copySite != ""}
	if snapshotPath != "" {
		if parameters.Snapshot, err = control.FindNewPath(ctx, filepath.Join(m.path, snapshotPath)); err != nil {
			return err
		}
	}
	_, err = control.Seal.Invoke(ctx, filepath.Join(m.path, path), parameters, nil)
	return err
}

// UnsealTree implements FileSystem.
func (m *Mount) UnsealTree(ctx context.Context, path string) error {
	_, err := control.Unseal.Invoke(ctx, filepath.Join(m.path, path), control.UnsealParameters{}, nil)
	return err
}

func (f mountFile) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := unix.Pread(int(f), buffer, offset)
	return length, os.NewSyscallError("pread", err)
}

func (f mountFile) WriteAt(data []byte, offset int64) error {
	length, err := unix.Pwrite(int(f), data, offset)
	return checkWritten("pwrite", length, len(data), err)
}

func (f mountFile) Append(data []byte) error {
	length, err := unix.Write(int(f), data)
	return checkWritten("write", length, len(data), err)
}

func checkWritten(call string, length, expectedLength int, err error) error {
	if err == nil && length != expectedLength {
		err = fmt.Errorf("wrote %d of %d bytes", length, expectedLength)
	}
	return os.NewSyscallError(call, err)
}

func (f mountFile) Truncate(size int64) error {
	return os.NewSyscallError("ftruncate", unix.Ftruncate(int(f), size))
}

func (f mountFile) Extend(size int64) error {
	return os.NewSyscallError("fallocate", unix.Fallocate(int(f), 0, 0, size))
}

func (f mountFile) GetSize() (int64, error) {
	var attributes unix.Stat_t
	err := unix.Fstat(int(f), &attributes)
	return attributes.Size, os.NewSyscallError("fstat", err)
}

func (f mountFile) Sync() error  { return os.NewSyscallError("fsync", unix.Fsync(int(f))) }
func (f mountFile) Close() error { return os.NewSyscallError("close", unix.Close(int(f))) }

func (f mountFile) TryLock(kind LockKind, isExclusive bool) error {
	mode, lock := unix.LOCK_SH, unix.Flock_t{Type: unix.F_RDLCK}
	if isExclusive {
		mode, lock.Type = unix.LOCK_EX, unix.F_WRLCK
	}
	if kind == LockFlock {
		return os.NewSyscallError("flock", unix.Flock(int(f), mode|unix.LOCK_NB))
	}
	command := unix.F_OFD_SETLK
	if kind == LockProcess {
		command = unix.F_SETLK
	}
	return os.NewSyscallError("fcntl", unix.FcntlFlock(uintptr(f), command, &lock))
}
