package fusedev

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

const (
	devicePath = "/dev/fuse"
	// subtype makes the type of a mount "fuse.roamfs".
	subtype       = "roamfs"
	helperProgram = "fusermount3"
	installAdvice = `install the fuse3 package ("apt install fuse3" or "dnf install fuse3") and run "modprobe fuse"; a container also needs "--device /dev/fuse --cap-add SYS_ADMIN"`
)

// mountFlags maps each accepted mount option to the flag of mount(2) that it sets or clears, and to that flag's attribute of fsmount(2).
var mountFlags = map[string]struct {
	flag      uintptr
	attribute int
	isSet     bool
}{
	"ro": {unix.MS_RDONLY, unix.MOUNT_ATTR_RDONLY, true}, "rw": {flag: unix.MS_RDONLY},
	"nosuid": {unix.MS_NOSUID, unix.MOUNT_ATTR_NOSUID, true}, "suid": {flag: unix.MS_NOSUID},
	"nodev": {unix.MS_NODEV, unix.MOUNT_ATTR_NODEV, true}, "dev": {flag: unix.MS_NODEV},
	"noexec": {unix.MS_NOEXEC, unix.MOUNT_ATTR_NOEXEC, true}, "exec": {flag: unix.MS_NOEXEC},
	"noatime": {unix.MS_NOATIME, unix.MOUNT_ATTR_NOATIME, true}, "atime": {flag: unix.MS_NOATIME},
}

// CheckAvailability returns an error that says what to install if this user cannot mount with FUSE.
func CheckAvailability() error { return checkAvailabilityAt(devicePath) }

func checkAvailabilityAt(path string) error {
	if err := unix.Access(path, unix.R_OK|unix.W_OK); errors.Is(err, unix.EACCES) {
		return fmt.Errorf("user %d may not open %s: install the fuse3 package, which gives it mode 0666, or run as root", os.Geteuid(), path)
	} else if err != nil {
		return fmt.Errorf("FUSE is not available (%s: %w): %s", path, err, installAdvice)
	}
	if _, err := exec.LookPath(helperProgram); err != nil && os.Geteuid() != 0 {
		return fmt.Errorf("FUSE is not available (%w): %s", err, installAdvice)
	}
	return nil
}

// MayAllowOther reports whether this user may set Options.AllowOther.
func MayAllowOther() bool {
	if os.Geteuid() == 0 {
		return true
	}
	configuration, _ := os.ReadFile("/etc/fuse.conf") // A missing file permits nothing.
	return slices.ContainsFunc(strings.Split(string(configuration), "\n"), func(line string) bool {
		return strings.TrimSpace(line) == "user_allow_other"
	})
}

// checkMountPoint returns the canonical form of path. It refuses to cover a roamfs mount that is served.
func checkMountPoint(path string) (mountPoint string, hasDeadMount bool, err error) {
	if path, err = resolveMountPoint(path); err != nil {
		return "", false, err
	}
	mounts, err := listMounts(path)
	switch {
	case err != nil:
		return "", false, err
	case len(mounts) == 0:
		mountPoint, err = filepath.EvalSymlinks(path + "/.") // The suffix requires a directory.
		return mountPoint, false, err
	case !IsDead(path):
		return "", false, errors.New("roamfs is already mounted there")
	}
	return path, true, nil
}

// resolveMountPoint follows all symbolic links in path. Unlike filepath.EvalSymlinks, it works if the result is the root of a dead mount.
func resolveMountPoint(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer func() { _ = unix.Close(descriptor) }() // An O_PATH descriptor has nothing to flush.
	return os.Readlink(fmt.Sprintf("/proc/self/fd/%d", descriptor))
}

// listMounts returns the roamfs mounts at mountPoint, the oldest first.
func listMounts(mountPoint string) ([]*mountinfo.Info, error) {
	return mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		return mount.Mountpoint != mountPoint || mount.FSType != "fuse."+subtype, false
	})
}

// findMount returns the topmost roamfs mount at mountPoint.
func findMount(mountPoint string) (*mountinfo.Info, error) {
	mounts, err := listMounts(mountPoint)
	if err != nil {
		return nil, err
	}
	if len(mounts) == 0 {
		return nil, fmt.Errorf("%q is not in /proc/self/mountinfo", mountPoint)
	}
	return mounts[len(mounts)-1], nil
}

// checkOptions returns the flags of mount(2). It precedes any change of the mount point.
func checkOptions(options Options) (flags uintptr, err error) {
	if options.AllowOther && !MayAllowOther() {
		return 0, errors.New("the option allow_other needs root, or user_allow_other in /etc/fuse.conf")
	}
	flags = unix.MS_NOSUID | unix.MS_NODEV
	for _, name := range options.Flags {
		option, isKnown := mountFlags[name]
		if !isKnown {
			return 0, fmt.Errorf("unknown mount option %q", name)
		}
		if flags &^= option.flag; option.isSet {
			flags |= option.flag
		}
	}
	return flags, nil
}

// formatData returns the options of the FUSE driver that any user may pass.
func formatData(options Options) string {
	data := fmt.Sprintf("default_permissions,max_read=%d", MaxTransferSize)
	if options.AllowOther {
		data += ",allow_other"
	}
	return data
}

// formatRootData adds the options to formatData that the helper program sets for other users.
func formatRootData(options Options, descriptor int) string {
	return fmt.Sprintf("%s,fd=%d,rootmode=%o,user_id=0,group_id=%d", formatData(options), descriptor, unix.S_IFDIR, os.Getegid())
}

func openDevice() (int, error) {
	descriptor, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w: %s", devicePath, err, installAdvice)
	}
	return descriptor, nil
}

// attachMountPoint mounts, and returns the descriptor of the device. flags is from checkOptions.
func attachMountPoint(mountPoint string, options Options, flags uintptr) (int, error) {
	if os.Geteuid() != 0 {
		source := strings.NewReplacer(`\`, `\\`, `,`, `\,`).Replace(options.Source)
		return attachWithHelper(mountPoint, append([]string{formatData(options), "subtype=" + subtype, "fsname=" + source}, options.Flags...))
	}
	descriptor, err := openDevice()
	if err != nil {
		return 0, err
	}
	if err := unix.Mount(options.Source, mountPoint, "fuse."+subtype, flags, formatRootData(options, descriptor)); err != nil {
		return 0, errors.Join(fmt.Errorf("mount(2): %w: %s", err, installAdvice), unix.Close(descriptor))
	}
	return descriptor, nil
}

// attachWithHelper receives the descriptor from the set-user-ID program that mounts for other users.
func attachWithHelper(mountPoint string, options []string) (int, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("socketpair: %w", err)
	}
	local, remote := os.NewFile(uintptr(sockets[0]), "local"), os.NewFile(uintptr(sockets[1]), "remote")
	defer local.Close()
	defer remote.Close()
	helper := exec.Command(helperProgram, "-o", strings.Join(options, ","), "--", mountPoint)
	helper.Env, helper.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{remote}
	if err := runHelper(helper); err != nil {
		return 0, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, length, _, _, err := unix.Recvmsg(sockets[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if err != nil || length == 0 {
		return 0, errors.Join(fmt.Errorf("%s sent no descriptor", helperProgram), err)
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

// DetachMountPoint unmounts lazily, so that it neither waits for nor fails on open files.
func DetachMountPoint(mountPoint string) error {
	if os.Geteuid() != 0 {
		return runHelper(exec.Command(helperProgram, "-u", "-z", "--", mountPoint))
	}
	return os.NewSyscallError("umount2", unix.Unmount(mountPoint, unix.MNT_DETACH))
}

func runHelper(helper *exec.Cmd) error {
	if output, err := helper.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", helperProgram, err, bytes.TrimSpace(output))
	}
	return nil
}

// DescribeMount returns the canonical forms of mountPoint and of options.Flags. It sends no request to a mount.
func DescribeMount(mountPoint string, options Options) (resolved string, flagNames []string, err error) {
	flags, err := checkOptions(options)
	if err != nil {
		return "", nil, err
	}
	for name, option := range mountFlags {
		if option.isSet && flags&option.flag != 0 {
			flagNames = append(flagNames, name)
		}
	}
	slices.Sort(flagNames)
	resolved, err = resolveMountPoint(mountPoint)
	return resolved, flagNames, err
}
