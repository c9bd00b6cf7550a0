package fusedev

import (
	"fmt"
	"os"
)

// maxDirtyBytes bounds what a revocation must write back before its lease ends, and what this process then queues. It is about the kernel's
// default on a machine with 128 GiB. At this limit the kernel writes pages back and delays stores, but drops no page.
const maxDirtyBytes = 256 << 20

// limitDirtyBytes lowers the kernel's default, 1% of its limit for all file systems, to maxDirtyBytes.
// Without root, or before Linux 6.2, the default stays.
func (device *Device) limitDirtyBytes() {
	path := getBackingDevicePath(device.major, device.minor) + "/max_bytes"
	content, _ := os.ReadFile(path) // An empty content fails the scan.
	var defaultBytes uint64
	_, err := fmt.Sscan(string(content), &defaultBytes)
	if err == nil && defaultBytes > maxDirtyBytes {
		_ = os.WriteFile(path, fmt.Append(nil, maxDirtyBytes), 0) // The default is still a bound.
	}
}
