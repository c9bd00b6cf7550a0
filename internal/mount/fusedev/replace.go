package fusedev

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A mount whose process has ended stays at its mount point and fails each call with ENOTCONN, because a program that found the
// directory below it would save to the local disk. The next mount takes its place without uncovering that directory.

// moveMountBeneath is MOVE_MOUNT_BENEATH of move_mount(2).
const moveMountBeneath = 0x200

// probeXattrName is in a namespace for which the kernel checks no permission, so it needs no attributes of the root, and a mount
// refuses it without a request to its site.
const probeXattrName = "system.roamfs.probe"

// errDeadMountWithoutRoot is due to the helper program, which refuses a mount point that it cannot stat.
var errDeadMountWithoutRoot = errors.New(`a stopped mount is there, and only root can replace it without uncovering the local directory below it: ` +
	`stop the programs that use it, run "` + helperProgram + ` -u" on it, and mount again; "mount --takeover" replaces a running mount`)

// IsDead reports whether the mount at mountPoint has lost its process. It blocks while that process is paused.
func IsDead(mountPoint string) bool {
	_, err := unix.Getxattr(mountPoint, probeXattrName, nil)
	// ECONNABORTED means that the connection has ended during the call, when its watchdog exited.
	return errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED)
}

// IsServed reports whether mountPoint shows a mount of source that has its process. It blocks while that process is paused.
func IsServed(mountPoint, source string) bool {
	mountPoint, err := resolveMountPoint(mountPoint)
	if err != nil {
		return false
	}
	mount, err := findMount(mountPoint)
	return err == nil && mount.Source == source && !IsDead(mountPoint)
}

// replaceDeadMount is attachMountPoint for a mount point that has a dead mount.
func replaceDeadMount(mountPoint string, options Options, flags uintptr) (int, error) {
	if os.Geteuid() != 0 {
		return 0, errDeadMountWithoutRoot
	}
	descriptor := -1
	err := replaceAsRoot(mountPoint, func() (err error) {
		descriptor, err = attachBeneath(mountPoint, options, flags)
		return err
	}, func() (err error) {
		descriptor, err = attachMountPoint(mountPoint, options, flags)
		return err
	})
	if err != nil && descriptor > 0 {
		err = errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, err
}

// replaceAsRoot puts a mount in the place of the dead one at mountPoint, with one of the two functions.
func replaceAsRoot(mountPoint string, attachBeneath, attachOnTop func() error) error {
	if err := detachUpperMounts(mountPoint); err != nil {
		return err
	}
	if attachBeneath() != nil {
		// Linux before 6.5 cannot mount beneath another mount, and later versions refuse that under some kinds of propagation. The
		// dead mount then stays below the new one. The next replacement detaches the upper one, so there are never more than two.
		return attachOnTop()
	}
	return DetachMountPoint(mountPoint)
}

// detachUpperMounts leaves only the lowest of the roamfs mounts that cover each other at mountPoint.
func detachUpperMounts(mountPoint string) error {
	for {
		mounts, err := listMounts(mountPoint)
		// Propagation can also put mounts with the same path side by side, and one unmount then removes both.
		coversAnother := func(upper *mountinfo.Info) bool {
			return slices.ContainsFunc(mounts, func(lower *mountinfo.Info) bool { return upper.Parent == lower.ID })
		}
		if err != nil || !slices.ContainsFunc(mounts, coversAnother) {
			return err
		}
		if err := DetachMountPoint(mountPoint); err != nil {
			return err
		}
	}
}

// attachBeneath mounts between the directory mountPoint and the mount that covers it, and returns the descriptor of the device.
func attachBeneath(mountPoint string, options Options, flags uintptr) (int, error) {
	mount, descriptor, err := createMount(options, flags)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(mount) }() // It has nothing to flush.
	if err := moveMount(mount, mountPoint, moveMountBeneath); err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

func moveMount(mount int, mountPoint string, moveFlags int) error {
	return os.NewSyscallError("move_mount", unix.MoveMount(mount, "", unix.AT_FDCWD, mountPoint, unix.MOVE_MOUNT_F_EMPTY_PATH|moveFlags))
}

// createMount returns a mount that has no mount point, and the descriptor of its device.
func createMount(options Options, flags uintptr) (mount, descriptor int, err error) {
	configuration, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, 0, os.NewSyscallError("fsopen", err)
	}
	defer func() { _ = unix.Close(configuration) }() // It has nothing to flush.
	if descriptor, err = openDevice(); err != nil {
		return 0, 0, err
	}
	if mount, err = configureMount(configuration, descriptor, options, flags); err != nil {
		return 0, 0, errors.Join(err, unix.Close(descriptor))
	}
	return mount, descriptor, nil
}

// configureMount returns a mount of the device descriptor. configuration is from fsopen(2).
func configureMount(configuration, descriptor int, options Options, flags uintptr) (int, error) {
	parameters := append(strings.Split(formatRootData(options, descriptor), ","), "subtype="+subtype, "source="+options.Source)
	if flags&unix.MS_RDONLY != 0 {
		parameters = append(parameters, "ro")
	}
	for _, parameter := range parameters {
		var err error
		if key, value, hasValue := strings.Cut(parameter, "="); hasValue {
			err = unix.FsconfigSetString(configuration, key, value)
		} else {
			err = unix.FsconfigSetFlag(configuration, key)
		}
		if err != nil {
			return 0, fmt.Errorf("fsconfig of %q: %w", parameter, err)
		}
	}
	if err := unix.FsconfigCreate(configuration); err != nil {
		return 0, os.NewSyscallError("fsconfig", err)
	}
	var attributes int
	for _, option := range mountFlags {
		if flags&option.flag != 0 {
			attributes |= option.attribute
		}
	}
	mount, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, attributes)
	return mount, os.NewSyscallError("fsmount", err)
}
