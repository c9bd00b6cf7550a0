package fusedev

import "golang.org/x/sys/unix"

// A mount gets no request when another one serves a read into one of its mappings, so that one must protect the read. Each mount
// that can have writable mappings therefore has a shared lock on the device node, which ends with its processes.

// AnnounceMappings sets what HasForeignMappings reports to the other mounts that use the same device node.
func (device *Device) AnnounceMappings(mayExist bool) {
	lock := unix.Flock_t{Type: unix.F_UNLCK}
	if mayExist {
		lock.Type = unix.F_RDLCK
	}
	// Only an exclusive lock refuses it, which no mount takes, and which has the same effect.
	_ = device.useDescriptor(func(descriptor int) error { return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &lock) })
}

// HasForeignMappings reports whether another mount has announced mappings.
func (request *Request) HasForeignMappings() bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(uintptr(request.worker.device.descriptor), unix.F_OFD_GETLK, &lock) != nil || lock.Type != unix.F_UNLCK
}
