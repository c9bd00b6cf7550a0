package transport

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// SetCongestionControl selects the kernel's congestion control algorithm for what this end sends.
func (conn *Conn) SetCongestionControl(algorithm string) error {
	return conn.setSocketOption(func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
	})
}

// SetUnsentLimit makes the kernel accept no more data while it holds byteCount bytes that it has not
// transmitted yet. Payloads are then released at the rate at which the connection transmits.
func (conn *Conn) SetUnsentLimit(byteCount int) error {
	return conn.setSocketOption(func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}

func (conn *Conn) setSocketOption(set func(descriptor int) error) error {
	var setErr error
	err := conn.socket.raw.Control(func(descriptor uintptr) { setErr = set(int(descriptor)) })
	return errors.Join(err, os.NewSyscallError("setsockopt", setErr))
}
