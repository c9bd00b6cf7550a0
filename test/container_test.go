package test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestCommandsWorkInContainersWithTheCallersRights(t *testing.T) {
	fixture := newRootMountFixture(t)
	fixture.startProcess()
	harness.RequireNoError(t, os.Chmod(filepath.Dir(string(harness.Program)), 0o755))
	expectOutput(t, fixture.newShellCommand(firstUID, nil, "mkdir -m 700 private; echo >private/scene"), true, "")
	for _, launcher := range []string{"unshare --map-current-user", "unshare --map-root-user --net --pid --fork --mount-proc"} {
		expectOutput(t, fixture.newShellCommand(firstUID, nil, launcher+` $0 move private --to "$SITE" --wait`), true, "is owned by")
		expectOutput(t, fixture.newShellCommand(secondUID, nil, launcher+" $0 where private/scene"), false, "ermission denied")
		expectOutput(t, fixture.newShellCommand(secondUID, nil, launcher+" $0 fsck ."), false, "root")
	}
	newWhereCommand := func() *exec.Cmd {
		return exec.Command("unshare", "--net", string(harness.Program), "where", fixture.mountPoint)
	}
	expectOutput(t, newWhereCommand(), true, "owner")
	fixture.stopProcess(syscall.SIGTERM)
	expectOutput(t, newWhereCommand(), false, "has exited")
}

func TestMountTakesOnlyASocketThatItsCallerHasCreated(t *testing.T) {
	fixture := newRootMountFixture(t)
	fixture.startProcess()
	network, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	harness.RequireNoError(t, err)
	defer network.Close()
	networkFile, err := network.File()
	harness.RequireNoError(t, err)
	defer networkFile.Close()
	for suffix, expected := range map[string]syscall.Errno{
		"text": syscall.EINVAL, "1000000": syscall.ENOENT, fmt.Sprint(networkFile.Fd()): syscall.EACCES,
		fmt.Sprint(openTestFile(t, fixture.getPath("scene"), os.O_CREATE|os.O_WRONLY).Fd()): syscall.ENOTSOCK,
	} {
		_, err := unix.Getxattr(fixture.mountPoint, "system.roamfs.control."+suffix, nil)
		expectErrno(t, "the handover of "+suffix, err, expected)
	}

	// Another user has inherited one end of root's pair.
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	harness.RequireNoError(t, err)
	command := fixture.newShellCommand(firstUID, nil, `python3 -c "import os; os.getxattr('.', 'system.roamfs.control.3')"`)
	command.ExtraFiles = []*os.File{os.NewFile(uintptr(sockets[0]), "socket")}
	expectOutput(t, command, false, "Permission denied")
	harness.RequireNoError(t, errors.Join(command.ExtraFiles[0].Close(), unix.Close(sockets[1])))
}
