package fusedev

import (
	"errors"
	"os"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A notification about an inode fails with ENOENT if the kernel does not have that inode.

// InvalidateAttributes expires the attributes of an inode, and makes the kernel ignore the
// attributes in replies to the requests that it has already sent. It does not block.
func (device *Device) InvalidateAttributes(nodeID uint64) error {
	return device.InvalidatePages(nodeID, -1, 0)
}

// InvalidatePages is InvalidateAttributes, and then writes back and drops the pages of length bytes
// at offset, or of the rest of the file if length is 0. It blocks behind a READ of those pages.
func (device *Device) InvalidatePages(nodeID uint64, offset, length int64) error {
	if offset >= 0 {
		defer device.pageNotifications.addNotification(nodeID)()
		defer device.relay.takeRequests()
	}
	return device.sendNotification(fuse.NOTIFY_INVAL_INODE, getBytes(&fuse.NotifyInvalInodeOut{Ino: nodeID, Off: offset, Length: length}))
}

// StoreBytes copies data into the page cache and extends the kernel's file size to include it. It
// blocks behind a READ of those pages.
func (device *Device) StoreBytes(nodeID, offset uint64, data []byte) error {
	defer device.pageNotifications.addNotification(nodeID)()
	return device.sendNotification(fuse.NOTIFY_STORE_CACHE, getBytes(&fuse.NotifyStoreOut{Nodeid: nodeID, Offset: offset, Size: uint32(len(data))}), data)
}

var mapUnreadablePage = sync.OnceValues(func() ([]byte, error) {
	return unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
})

// RaiseSize makes the kernel's file size at least size, which must not be 0, and changes no byte.
// It blocks behind a READ of the last page, and may leave an empty page there.
//
// Only a store of at least one byte sets the size. The kernel does that before it copies the byte, so
// the byte is taken from a page that cannot be read.
func (device *Device) RaiseSize(nodeID, size uint64) error {
	page, err := mapUnreadablePage()
	if err != nil {
		return err
	}
	if err := device.StoreBytes(nodeID, size-1, page[:1]); !errors.Is(err, unix.EFAULT) {
		return err
	}
	return nil
}

// InvalidateName removes a name from the dentry cache. With expireOnly, a kernel that is able to
// keeps the dentry and revalidates it at its next use. It blocks behind each request that holds
// the lock of the directory.
func (device *Device) InvalidateName(directoryNodeID uint64, name string, expireOnly bool) error {
	message := fuse.NotifyInvalEntryOut{Parent: directoryNodeID, NameLen: uint32(len(name))}
	if expireOnly && device.CanExpireNames() {
		message.Flags = fuse.EXPIRE_ONLY
	}
	return device.sendNotification(fuse.NOTIFY_INVAL_ENTRY, getBytes(&message), append([]byte(name), 0))
}

// CanExpireNames reports whether InvalidateName can keep a dentry, as it can from Linux 6.2.
func (device *Device) CanExpireNames() bool { return device.HasCapability(fuse.CAP_HAS_EXPIRE_ONLY) }

// sendNotification takes a code of go-fuse, which negates the kernel's.
func (device *Device) sendNotification(code int32, parts ...[]byte) error {
	return device.writeMessage(-code, 0, parts...)
}
