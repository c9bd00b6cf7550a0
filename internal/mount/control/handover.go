package control

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// In another network namespace a command does not see the mount's socket, and in another user namespace it cannot tell whose that is.
// It then creates a socket pair, and names one end in a getxattr(2) of the mount point. Only the process that serves the mount gets that
// request, and takes the end with pidfd_getfd(2). SO_PEERCRED gives it the creator of the pair, so the rights are those of any connection.

// handoverXattrPrefix precedes the number of the descriptor. The kernel checks no permission in this namespace, so the call needs
// no attributes of the mount point, which a cut could withhold.
const handoverXattrPrefix = "system.roamfs.control."

// Handovers passes the connections that commands hand over to Server.Serve.
type Handovers chan *net.UnixConn

// handOverSocket returns a connection to the process that serves mountPoint. It blocks while that is paused, until ctx ends.
func handOverSocket(ctx context.Context, mountPoint string) (*net.UnixConn, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	result := make(chan error, 1)
	go func() {
		_, err := unix.Getxattr(mountPoint, handoverXattrPrefix+strconv.Itoa(sockets[1]), nil)
		result <- errors.Join(err, unix.Close(sockets[1]))
	}()
	select {
	case err = <-result:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err == nil {
		return adoptSocket(sockets[0])
	}
	_ = unix.Close(sockets[0]) // Nothing was sent.
	if errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ECONNABORTED) {
		return nil, fmt.Errorf("the process of mount %q has exited: %w", mountPoint, err)
	}
	return nil, fmt.Errorf("mount %q has no control socket in this namespace, and has not taken the command's, which it must be able to trace: %w", mountPoint, err)
}

// adoptSocket takes over descriptor.
func adoptSocket(descriptor int) (*net.UnixConn, error) {
	file := os.NewFile(uintptr(descriptor), "control socket")
	defer file.Close()
	connection, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	socket, isUnix := connection.(*net.UnixConn)
	if !isUnix {
		return nil, errors.Join(syscall.EAFNOSUPPORT, connection.Close())
	}
	return socket, nil
}

// ServeXattr answers the getxattr(2) of name by thread, whose user is uid. It returns EOPNOTSUPP unless that is from handOverSocket or holdExitGuard.
func (handovers Handovers) ServeXattr(ctx context.Context, name string, thread procfs.Thread, uid uint32) error {
	if token, isGuard := strings.CutPrefix(name, guardXattrPrefix); isGuard {
		return serveExitGuard(ctx, token, thread)
	}
	suffix, isHandover := strings.CutPrefix(name, handoverXattrPrefix)
	if !isHandover {
		return syscall.EOPNOTSUPP
	}
	descriptor, err := strconv.ParseUint(suffix, 10, 31)
	if err != nil {
		return syscall.EINVAL
	}
	connection, err := takeSocket(thread, uid, uint32(descriptor))
	if err != nil {
		return err
	}
	select {
	case handovers <- connection:
		return nil
	case <-ctx.Done():
		return errors.Join(syscall.ENOTCONN, connection.Close())
	}
}

// takeSocket returns a copy of a descriptor of thread, whose ID stays valid because it waits for the request.
func takeSocket(thread procfs.Thread, uid, descriptor uint32) (*net.UnixConn, error) {
	processes := thread.ReadStatus().ParseNumbers("Tgid")
	if len(processes) != 1 {
		return nil, syscall.EACCES
	}
	process, err := unix.PidfdOpen(int(processes[0]), 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	defer func() { _ = unix.Close(process) }() // It has nothing to flush.
	// Closing the copy of a file in this mount would be a request to this process.
	status, err := thread.StatDescriptor(descriptor)
	if err != nil {
		return nil, err
	}
	if status.Mode&syscall.S_IFMT != syscall.S_IFSOCK {
		return nil, syscall.ENOTSOCK
	}
	copied, err := unix.PidfdGetfd(process, int(descriptor), 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_getfd", err)
	}
	// A connection to another user's server would have that user's rights.
	peer, err := unix.GetsockoptUcred(copied, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil || peer.Uid != uid || uint32(peer.Pid) != processes[0] {
		return nil, errors.Join(syscall.EACCES, unix.Close(copied))
	}
	return adoptSocket(copied)
}
