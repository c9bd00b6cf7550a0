package fusedev

import (
	"errors"
	"os"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// GetFile returns the first descriptor of the connection, for a process that uses InheritDevice. The connection lasts
// while that process has it. Serve reads from other descriptors, whose unanswered requests end with its process and Relay.CloseClones.
func (device *Device) GetFile() *os.File { return device.file }

// InheritDevice returns a Device for notifications, ResendRequests and FailRequests. descriptor is from GetFile.
func InheritDevice(descriptor int) *Device {
	return &Device{file: os.NewFile(uintptr(descriptor), devicePath), descriptor: descriptor}
}

// ResendRequests puts the requests that were read and not answered back into the queue. Before Linux 6.9 it does nothing.
func (device *Device) ResendRequests() { _ = device.sendNotification(fuse.NOTIFY_RESEND) }

// FailRequests answers each request with ENOTCONN, as the kernel does without a connection, until that has ended.
func (device *Device) FailRequests() {
	for message := make([]byte, inputBufferSize); ; {
		if _, err := device.file.Read(message); errors.Is(err, unix.ENOENT) {
			continue // The request was interrupted.
		} else if err != nil {
			return
		}
		if header := (*fuse.InHeader)(unsafe.Pointer(&message[0])); header.Opcode != OpForget && header.Opcode != OpBatchForget && header.Opcode != opInterrupt {
			_ = device.writeMessage(-int32(unix.ENOTCONN), header.Unique) // It fails if the request has ended.
		}
	}
}
