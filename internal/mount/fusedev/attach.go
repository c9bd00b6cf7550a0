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

// mountFlags maps each accepted mount option to the flag that it sets or clears.
var mountFlags = map[string]struct {
	flag  uintptr
	isSet bool
}{
	"ro": {unix.MS_RDONLY, true}, "rw": {unix.MS_RDONLY, false},
	"nosuid": {unix.MS_NOSUID, true}, "suid": {unix.MS_NOSUID, false},
	"nodev": {unix.MS_NODEV, true}, "dev": {unix.MS_NODEV, false},
	"noexec": {unix.MS_NOEXEC, true}, "exec": {unix.MS_NOEXEC, false},
	"noatime": {unix.MS_NOATIME, true}, "atime": {unix.MS_NOATIME, false},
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

// prepareMountPoint returns the canonical form of path. It removes a roamfs mount whose process has
// exited, and refuses to cover one that is served.
func prepareMountPoint(path string) (string, error) {
	path, err := resolveMountPoint(path)
	if err != nil {
		return "", err
	}
	if _, err := findMount(path); err == nil {
		// ECONNABORTED means that the connection has ended during the call, when its watchdog exited.
		if err := unix.Statfs(path, &unix.Statfs_t{}); !errors.Is(err, unix.ENOTCONN) && !errors.Is(err, unix.ECONNABORTED) {
			return "", errors.New("roamfs is already mounted there")
		}
		if err := DetachMountPoint(path); err != nil {
			return "", err
		}
	}
	return filepath.EvalSymlinks(path + "/.") // The suffix requires a directory.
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

// findMount returns the topmost roamfs mount at mountPoint.
func findMount(mountPoint string) (*mountinfo.Info, error) {
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		return mount.Mountpoint != mountPoint || mount.FSType != "fuse."+subtype, false
	})
	if err != nil {
		return nil, err
	}
	if len(mounts) == 0 {
		return nil, fmt.Errorf("%q is not in /proc/self/mountinfo", mountPoint)
	}
	return mounts[len(mounts)-1], nil
}

// attachMountPoint mounts, and returns the descriptor of the device.
func attachMountPoint(mountPoint string, options Options) (int, error) {
	flags := uintptr(unix.MS_NOSUID | unix.MS_NODEV)
	for _, name := range options.Flags {
		option, isKnown := mountFlags[name]
		if !isKnown {
			return 0, fmt.Errorf("unknown mount option %q", name)
		}
		if flags &^= option.flag; option.isSet {
			flags |= option.flag
		}
	}
	data := fmt.Sprintf("default_permissions,max_read=%d", MaxTransferSize)
	if options.AllowOther {
		data += ",allow_other"
	}
	if os.Geteuid() != 0 {
		source := strings.NewReplacer(`\`, `\\`, `,`, `\,`).Replace(options.Source)
		return attachWithHelper(mountPoint, append([]string{data, "subtype=" + subtype, "fsname=" + source}, options.Flags...))
	}
	descriptor, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w: %s", devicePath, err, installAdvice)
	}
	data += fmt.Sprintf(",fd=%d,rootmode=%o,user_id=0,group_id=%d", descriptor, unix.S_IFDIR, os.Getegid())
	if err := unix.Mount(options.Source, mountPoint, "fuse."+subtype, flags, data); err != nil {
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
