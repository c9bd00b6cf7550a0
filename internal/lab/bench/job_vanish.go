package bench

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// vanishKind is how a machine vanishes. Its mount is paused first in each case, so that it tells the site nothing.
type vanishKind string

const (
	// vanishKilled closes the mount's connections.
	vanishKilled vanishKind = "killed"
	// vanishPaused leaves a kernel that acknowledges packets.
	vanishPaused vanishKind = "paused"
	// vanishDisconnected leaves a kernel that acknowledges nothing.
	vanishDisconnected vanishKind = "disconnected"
)

var vanishKinds = []vanishKind{vanishKilled, vanishPaused, vanishDisconnected}

func getVanishKind(machine int) vanishKind {
	return vanishKinds[machine/vanishPeriod%len(vanishKinds)]
}

// dropIncomingPackets makes the kernel discard what arrives for the TCP sockets of a paused process. Unlike a
// firewall rule or a network namespace, that changes nothing for the process before the call.
func dropIncomingPackets(pid int) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	descriptors, err := process.FileDescriptors()
	if err != nil {
		return err
	}
	pidDescriptor, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return fmt.Errorf("open process %d: %w", pid, err)
	}
	defer func() { _ = unix.Close(pidDescriptor) }()
	for _, descriptor := range descriptors {
		copied, err := unix.PidfdGetfd(pidDescriptor, int(descriptor), 0)
		if errors.Is(err, syscall.EBADF) { // It was closed before the last thread had stopped.
			continue
		} else if err == nil {
			err = errors.Join(attachDropFilter(copied), unix.Close(copied))
		}
		if err != nil {
			return fmt.Errorf("filter descriptor %d of process %d: %w", descriptor, pid, err)
		}
	}
	return nil
}

// attachDropFilter does nothing unless descriptor is a TCP socket.
func attachDropFilter(descriptor int) error {
	protocol, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	if errors.Is(err, syscall.ENOTSOCK) || errors.Is(err, syscall.EBADF) { // An O_PATH descriptor gives EBADF.
		return nil
	} else if err != nil || protocol != unix.IPPROTO_TCP {
		return err
	}
	dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 0}
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll})
}
