package remount

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// The successor sends only these bytes.
const (
	readySignal  = 'r'
	commitSignal = 'c'
)

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// socket is one end of the exchange. It reads no byte ahead, because that would discard a descriptor.
type socket struct{ *net.UnixConn }

func (socket socket) sendMessage(sent message) error {
	encoded, err := sent.MarshalVT()
	if err != nil {
		return err
	}
	_, err = (&net.Buffers{binary.BigEndian.AppendUint64(nil, uint64(len(encoded))), encoded}).WriteTo(socket.UnixConn)
	return err
}

func (socket socket) receiveMessage(received message) error {
	var length uint64
	if err := binary.Read(socket, binary.BigEndian, &length); err != nil {
		return err
	}
	encoded := make([]byte, length) // The peer has the rights of this process.
	if _, err := io.ReadFull(socket, encoded); err != nil {
		return err
	}
	return received.UnmarshalVT(encoded)
}

func (socket socket) sendDescriptor(descriptor int) error {
	_, _, err := socket.WriteMsgUnix([]byte{0}, unix.UnixRights(descriptor), nil)
	return err
}

func (socket socket) sendFile(file *os.File) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = socket.sendDescriptor(int(descriptor)) })
	return errors.Join(controlErr, err)
}

func (socket socket) receiveDescriptor() (int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, length, _, _, err := socket.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return 0, err
	}
	if length == 0 {
		return 0, errors.New("no descriptor has arrived, as when this process has too many open files")
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control[:length])
	if err != nil {
		return 0, err
	}
	descriptors, err := unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: data})
	if err != nil {
		return 0, err
	}
	return descriptors[0], nil
}

func (socket socket) sendSignal(signal byte) error {
	_, err := socket.Write([]byte{signal})
	return err
}

func (socket socket) receiveSignal(expected byte) error {
	received := make([]byte, 1)
	if _, err := io.ReadFull(socket, received); errors.Is(err, io.EOF) || errors.Is(err, unix.ECONNRESET) {
		return errors.New("the new process has given up or died")
	} else if err != nil {
		return err
	}
	if received[0] != expected {
		return fmt.Errorf("the new process has sent %q, expected %q", received[0], expected)
	}
	return nil
}

// checkPeer returns the process at the other end. That gets the mount's files and identity, or provides those, so it must have
// the rights of this one. It must also see the same callers, mount points and clock.
func (socket socket) checkPeer() (process int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *unix.Ucred
	controlErr := raw.Control(func(descriptor uintptr) {
		peer, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err = errors.Join(controlErr, err); err != nil {
		return 0, err
	}
	if int(peer.Uid) != os.Geteuid() {
		return 0, fmt.Errorf("the mount's process and the new one must have the same user, but have %d and %d: %w", os.Geteuid(), peer.Uid, unix.EPERM)
	}
	for _, namespace := range []string{"user", "pid", "mnt", "time"} {
		own, _ := os.Readlink("/proc/self/ns/" + namespace) // A kernel can lack a kind.
		if other, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/%s", peer.Pid, namespace)); other != own {
			return 0, fmt.Errorf("the mount's process and the new one must be in the same %s namespace: %w", namespace, unix.EPERM)
		}
	}
	return int(peer.Pid), nil
}

// readCapabilities returns the effective set of process. 0 stands for this one.
func readCapabilities(process int) (uint64, error) {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3, Pid: int32(process)}, &sets[0])
	return uint64(sets[1].Effective)<<32 | uint64(sets[0].Effective), os.NewSyscallError("capget", err)
}
