package test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

const firstUID, secondUID = 2001, 2002

// startTwoMounts returns two mounts of one site.
func startTwoMounts(t *testing.T) (first, second *mountFixture) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as other users")
	}
	first = newMountFixture(t)
	second = new(*first)
	second.mountPoint = filepath.Join(filepath.Dir(first.mountPoint), "second")
	harness.RequireNoError(t, errors.Join(os.Mkdir(second.mountPoint, 0o755), os.Chmod(filepath.Dir(string(harness.Program)), 0o755)))
	t.Cleanup(func() { _ = second.detachMount() })
	first.startProcess()
	second.startProcess()
	return first, second
}

// runAsUser makes call on a thread whose user and only group are uid. The thread ends with it.
func runAsUser(uid uintptr, call func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // The runtime never ends the main thread.
			defer runtime.UnlockOSThread()
			result <- runAsUser(uid, call)
			return
		}
		for _, arguments := range [][2]uintptr{{unix.SYS_SETGROUPS, 0}, {unix.SYS_SETGID, uid}, {unix.SYS_SETUID, uid}} {
			if _, _, errno := unix.RawSyscall(arguments[0], arguments[1], 0, 0); errno != 0 {
				result <- errno
				return
			}
		}
		result <- call()
	}()
	return <-result
}

func TestFormerOwnerLosesItsRightsAtOnce(t *testing.T) {
	first, second := startTwoMounts(t)
	harness.RequireNoError(t, errors.Join(os.WriteFile(first.getPath("file"), nil, 0o755), os.Chown(first.getPath("file"), firstUID, firstUID)))
	file := openTestFile(t, second.getPath("file"), os.O_RDONLY)
	harness.RequireNoError(t, os.Chown(first.getPath("file"), 0, 0))
	expectErrno(t, "fchmod", runAsUser(firstUID, func() error { return unix.Fchmod(int(file.Fd()), 0o4777) }), syscall.EPERM)
	expectErrno(t, "fchown", runAsUser(firstUID, func() error { return file.Chown(firstUID, -1) }), syscall.EPERM)
	expectOutput(t, first.newShellCommand(0, nil, "stat -c %u:%a file"), true, "0:755")
}

func TestOwnerAcceptsTheGroupsAndCapabilitiesOfAThread(t *testing.T) {
	const team = 3000
	first, _ := startTwoMounts(t)
	expectOutput(t, first.newShellCommand(0, nil, "mkdir -m 2770 team; chown :3000 team; mkdir -m 500 mapped; chown 2001:2001 mapped"), true, "")
	expectOutput(t, first.newShellCommand(firstUID, []uint32{team}, `cd team; for i in 1 2 3 4 5; do echo >$i; done; chmod 2755 1; mv 2 3; rm 4
		mkdir d; chmod g+w d; stat -c %a 1 d | xargs`), true, "2755 2775")
	expectOutput(t, first.newShellCommand(0, nil, "chmod 6777 team/5; setpriv --reuid 2002 --regid 2002 --groups 3000 fallocate -l 9 team/5; stat -c mode=%a team/5"), true, "mode=777")
	capable := first.newShellCommand(secondUID, nil, "touch team/new; cat team/1; ls team")
	capable.SysProcAttr.AmbientCaps = []uintptr{unix.CAP_DAC_OVERRIDE}
	expectOutput(t, capable, true, "new")
	contained := first.newShellCommand(0, nil, "touch mapped/new")
	contained.SysProcAttr.Cloneflags, contained.SysProcAttr.GidMappingsEnableSetgroups = unix.CLONE_NEWUSER, true
	contained.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: 0, HostID: firstUID - 1, Size: 2}}
	contained.SysProcAttr.GidMappings = contained.SysProcAttr.UidMappings
	expectOutput(t, contained, true, "")
}

func TestCommandsKeepToTheirMount(t *testing.T) {
	first, second := startTwoMounts(t)
	runScript := func(fixture *mountFixture, uid uint32, script string, isSuccess bool, expected string) {
		t.Helper()
		expectOutput(t, fixture.newShellCommand(uid, nil, script), isSuccess, expected)
	}
	runScript(first, 0, "mkdir -p shot current kept/inner sealed; touch shot/scene; ln -s current latest; chown -R 2001 .; $0 seal sealed", true, "")
	runScript(first, 0, `cd sealed; $0 unseal "" --remove`, false, "no such file")

	harness.RequireNoError(t, unix.Mount("", second.mountPoint, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, ""))
	for _, script := range []string{"seal shot", "seal shot --as copy", "unseal sealed", "unseal sealed --remove", `hold shot --at "$SITE"`, `move shot --to "$SITE"`} {
		runScript(second, firstUID, "$0 "+script, false, "read-only")
	}
	runScript(second, firstUID, "$0 where -r shot; $0 prefetch shot --wait", true, "")

	// Each bind mount ends with the mount namespace of its script.
	runInNamespace := func(script string, isSuccess bool, expected string) {
		t.Helper()
		command := first.newShellCommand(0, nil, script)
		command.SysProcAttr.Unshareflags = unix.CLONE_NEWNS
		expectOutput(t, command, isSuccess, expected)
	}
	runInNamespace("mount --bind shot current; $0 where current/scene; $0 where latest/scene", true, "")
	runInNamespace("mount --bind shot current; $0 seal current --as copy", false, "another mount")
	runInNamespace("mount --bind shot current; $0 seal current", false, "is a mount point")
	runInNamespace("mount --bind shot kept/inner; $0 seal kept", false, "is a mount point")
	runInNamespace("mount -t tmpfs none current; $0 where latest", false, "not inside")

	harness.RequireNoError(t, os.Chmod(filepath.Dir(first.mountPoint), 0o700))
	command := exec.Command(string(harness.Program), "unseal", first.getPath("sealed"), "--remove")
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: firstUID, Gid: firstUID}}
	expectOutput(t, command, false, "permission denied")
	runScript(first, 0, "ls | xargs", true, "current kept latest sealed shot")
}
