package fusedev

import (
	"fmt"
	"os"
)

// formerConnection is the directory in sysfs that a dead mount has until nothing refers to that mount.
type formerConnection struct {
	path string
	// info distinguishes it from that of a later mount with the same device number.
	info os.FileInfo
}

func getBackingDevicePath(major, minor int) string {
	return fmt.Sprintf("/sys/class/bdi/%d:%d", major, minor)
}

// findConnection returns that of the topmost mount at mountPoint, or nil if sysfs does not show it.
func findConnection(mountPoint string) *formerConnection {
	mount, err := findMount(mountPoint)
	if err != nil {
		return nil
	}
	path := getBackingDevicePath(mount.Major, mount.Minor)
	info, err := os.Stat(path)
	if err != nil {
		return nil
	}
	return &formerConnection{path, info}
}

// IsFormerMountInUse reports whether the dead mount that this one has replaced may still have open files.
func (device *Device) IsFormerMountInUse() bool {
	if device.former == nil {
		return false
	}
	info, err := os.Stat(device.former.path)
	return err == nil && os.SameFile(info, device.former.info)
}
