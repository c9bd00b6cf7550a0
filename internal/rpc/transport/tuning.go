package transport

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// SetCongestionControl selects the kernel's congestion control algorithm for what this end sends.
func (conn *Conn) SetCongestionControl(algorithm string) error {
	return conn.controlSocket("setsockopt", func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
	})
}

// SetUnsentLimit makes the kernel accept no more data while it holds byteCount bytes that it has not
// transmitted yet. Payloads are then released at the rate at which the connection transmits.
func (conn *Conn) SetUnsentLimit(byteCount int) error {
	return conn.controlSocket("setsockopt", func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}

// SendState describes the sending half of a TCP connection.
type SendState struct {
	// UsableBytes is what the congestion and receive windows admit beyond UnsentBytes. It can be negative.
	UsableBytes int
	// UnsentBytes have been accepted by the kernel and not transmitted yet.
	UnsentBytes int
	// RetransmittedBytes is the total since the connection was opened.
	RetransmittedBytes int64
}

// GetSendState queries the kernel.
func (conn *Conn) GetSendState() (SendState, error) {
	info, err := conn.readTCPInfo()
	if err != nil {
		return SendState{}, err
	}
	inFlightCount := int(info.Unacked) - int(info.Sacked) - int(info.Lost) + int(info.Retrans)
	usableBytes := (int(info.Snd_cwnd) - inFlightCount) * int(info.Snd_mss)
	if info.Snd_wnd != 0 { // Linux reports it from version 5.4.
		usableBytes = min(usableBytes, int(info.Snd_wnd)-int(int64(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked)))
	}
	unsentBytes := int(info.Notsent_bytes)
	return SendState{usableBytes - unsentBytes, unsentBytes, int64(info.Bytes_retrans)}, nil
}

// IsAcknowledged is false once the connection has ended, and while the peer's kernel lets retransmission timeouts expire.
// That of a stopped process still acknowledges.
func (conn *Conn) IsAcknowledged() bool {
	info, err := conn.readTCPInfo()
	return err == nil && info.Retransmits == 0
}

func (conn *Conn) controlSocket(syscallName string, control func(descriptor int) error) error {
	var controlErr error
	err := conn.socket.raw.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	return errors.Join(err, os.NewSyscallError(syscallName, controlErr))
}
