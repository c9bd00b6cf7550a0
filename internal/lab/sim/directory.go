package sim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// Directory is the absolute path, without symbolic links, that holds a simulation's state:
//
//	topology.toml   the topology of the last start
//	data/NODE/      a node's data directory
//	disks/NODE/N/   its disks for file data, if the topology has any
//	mnt/MOUNT/      a mount point
//	logs/           one log per process, appended to across restarts
//	private/        the certificate authority, certificates, cluster files, clock offsets, lock and control socket
type Directory string

const (
	socketName   = "control.sock"
	pollInterval = 20 * time.Millisecond
)

// resolveDirectory resolves the symbolic links in the part of path that exists, because the kernel
// lists mount points by their real path.
func resolveDirectory(path string) (Directory, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		parent, err := resolveDirectory(filepath.Dir(path))
		return Directory(parent.joinPath(filepath.Base(path))), err
	}
	return Directory(resolved), err
}

func (d Directory) joinPath(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

// GetLogDirectory returns the directory with one log file per process.
func (d Directory) GetLogDirectory() string { return d.joinPath("logs") }

// GetMountPath returns the mount point of the mount with the given ID.
func (d Directory) GetMountPath(id string) string { return d.joinPath("mnt", id) }

// GetDataDirectory returns the data directory of the node with the given ID.
func (d Directory) GetDataDirectory(id string) string { return d.joinPath("data", id) }

func (d Directory) getTopologyPath() string           { return d.joinPath("topology.toml") }
func (d Directory) getPrivatePath(name string) string { return d.joinPath("private", name) }
func (d Directory) getLockPath() string               { return d.getPrivatePath("lock") }

func (d Directory) getLogPath(name string) string {
	return filepath.Join(d.GetLogDirectory(), name+".log")
}

func (d Directory) createSubdirectories() error {
	if err := os.MkdirAll(d.GetLogDirectory(), 0o755); err != nil {
		return err
	}
	return os.MkdirAll(d.getPrivatePath(""), 0o700)
}

// acquireLock waits for the simulation's lock, calling onBusy each time it finds the lock held.
// Closing the file releases the lock.
func (d Directory) acquireLock(ctx context.Context, onBusy func()) (*os.File, error) {
	file, err := os.OpenFile(d.getLockPath(), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = pollUntil(ctx, func() (bool, error) {
		err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if errors.Is(err, syscall.EWOULDBLOCK) {
			onBusy()
			return false, nil
		}
		return true, err
	})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// listenForControl replaces the control socket. The caller holds the lock.
func (d Directory) listenForControl() (*net.UnixListener, error) {
	if err := os.RemoveAll(d.getPrivatePath(socketName)); err != nil {
		return nil, err
	}
	listener, err := useSocketAddress(d, func(address *net.UnixAddr) (*net.UnixListener, error) {
		return net.ListenUnix("unix", address)
	})
	if err == nil {
		listener.SetUnlinkOnClose(false) // The address is no longer valid.
	}
	return listener, err
}

func (d Directory) dialSupervisor() (*net.UnixConn, error) {
	return useSocketAddress(d, func(address *net.UnixAddr) (*net.UnixConn, error) {
		return net.DialUnix("unix", nil, address)
	})
}

// useSocketAddress calls use with an address of the control socket that is valid during the call.
// The socket's own path may exceed the 107 bytes that an address can hold.
func useSocketAddress[T any](d Directory, use func(*net.UnixAddr) (T, error)) (result T, err error) {
	parent, err := os.Open(d.getPrivatePath(""))
	if err != nil {
		return result, err
	}
	defer parent.Close()
	return use(&net.UnixAddr{Name: fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), socketName)})
}

// pollUntil calls check until it returns true or an error, or ctx ends.
func pollUntil(ctx context.Context, check func() (isDone bool, err error)) error {
	for {
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		if clock.SleepFor(ctx, pollInterval) != nil {
			return context.Cause(ctx)
		}
	}
}
