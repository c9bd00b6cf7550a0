package procfs

import (
	"slices"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// getAnonymousMemoryDevice returns the device of the kernel's own tmpfs, which has shared anonymous memory, memfds and System V segments, or 0.
var getAnonymousMemoryDevice = sync.OnceValue(func() uint64 {
	descriptor, err := unix.MemfdCreate("roamfs-device", unix.MFD_CLOEXEC)
	if err != nil {
		return 0
	}
	defer func() { _ = unix.Close(descriptor) }() // It has no content.
	var status unix.Stat_t
	_ = unix.Fstat(descriptor, &status) // A failure leaves 0.
	return status.Dev
})

// RemoveSharedMemory returns mappings of thread without those that are known to be on a tmpfs. It modifies mappings.
func (thread Thread) RemoveSharedMemory(mappings []SharedMapping) []SharedMapping {
	listMemoryMounts := sync.OnceValue(func() []*mountinfo.Info {
		content, _ := thread.ReadFile("mountinfo")                                                              // Without it, none is known.
		mounts, _ := mountinfo.GetMountsFromReader(strings.NewReader(content), mountinfo.FSTypeFilter("tmpfs")) // The kernel's format is valid.
		return mounts
	})
	return slices.DeleteFunc(mappings, func(mapping SharedMapping) bool {
		isOnDevice := func(mount *mountinfo.Info) bool { return mount.Major == mapping.Major && mount.Minor == mapping.Minor }
		isAnonymous := unix.Mkdev(uint32(mapping.Major), uint32(mapping.Minor)) == getAnonymousMemoryDevice()
		return isAnonymous || mapping.Major == 0 && slices.ContainsFunc(listMemoryMounts(), isOnDevice)
	})
}
