package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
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

func TestNewOwnerHasItsRights(t *testing.T) {
	first, second := startTwoMounts(t)
	for _, name := range []string{"open", "named"} {
		harness.RequireNoError(t, os.WriteFile(first.getPath(name), nil, 0o644))
	}
	file := openTestFile(t, second.getPath("open"), os.O_RDONLY)
	_, err := os.Stat(second.getPath("named"))
	harness.RequireNoError(t, errors.Join(err, os.Chown(first.getPath("open"), firstUID, -1), os.Chown(first.getPath("named"), firstUID, -1)))
	harness.RequireNoError(t, runAsUser(firstUID, func() error { return os.Chmod(second.getPath("named"), 0o600) }))
	// The kernel sends no request for this call until the mount has refreshed the owner.
	harness.WaitUntil(t, "the new owner's fchmod succeeds", func() error { return runAsUser(firstUID, func() error { return file.Chmod(0o600) }) })
}

func TestOpenFollowsTheModeDuringAppends(t *testing.T) {
	first, second := startTwoMounts(t)
	harness.RequireNoError(t, os.WriteFile(first.getPath("log"), nil, 0o644))
	capabilities := append([]byte{1, 0, 0, 2, 0x80}, make([]byte, 15)...)
	harness.RequireNoError(t, errors.Join(os.WriteFile(first.getPath("program"), nil, 0o755), unix.Setxattr(first.getPath("program"), "security.capability", capabilities, 0)))
	openTestFile(t, second.getPath("program"), os.O_RDONLY)
	var appenders sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	for range 2 {
		file := openTestFile(t, second.getPath("log"), os.O_WRONLY|os.O_APPEND)
		appenders.Go(func() {
			for err := error(nil); ctx.Err() == nil && err == nil; {
				_, err = file.WriteString("line\n")
			}
		})
	}
	for index := range 20 {
		mode := []os.FileMode{0o600, 0o644}[index%2]
		for name, setIDBits := range map[string]os.FileMode{"log": 0, "program": os.ModeSetuid} {
			harness.RequireNoError(t, os.Chmod(first.getPath(name), mode|setIDBits))
			if err := runAsUser(firstUID, func() error { return unix.Access(second.getPath(name), unix.R_OK) }); (err == nil) != (mode == 0o644) {
				t.Errorf("access of %q after chmod %o returned %v", name, mode, err)
			}
		}
	}
	stop()
	appenders.Wait()
	// The mount's own chown has removed no privilege.
	_, err := unix.Getxattr(first.getPath("program"), "security.capability", nil)
	harness.RequireNoError(t, err)
	expectOutput(t, first.newShellCommand(0, nil, "stat -c mode=%a program"), true, "mode=4644")
}

// The second mount withholds the reply to each access until its kernel's timeout ends, and answers the stats at once.
func TestAccessFollowsTheModeBesideStats(t *testing.T) {
	first, second := startTwoMounts(t)
	harness.RequireNoError(t, os.WriteFile(first.getPath("file"), nil, 0o700))
	checkAccess := func() error {
		return runAsUser(firstUID, func() error { return unix.Access(second.getPath("file"), unix.R_OK) })
	}
	for index := range 4 {
		mode := []os.FileMode{0o705, 0o700}[index%2]
		time.Sleep(600 * time.Millisecond) // The kernel gets no timeout for a file that has just changed.
		_, _ = checkAccess(), checkAccess()
		harness.RequireNoError(t, os.Chmod(first.getPath("file"), mode))
		var reader errgroup.Group
		reader.Go(func() error {
			time.Sleep(50 * time.Millisecond)
			_, err := os.Stat(second.getPath("file"))
			return err
		})
		if err := checkAccess(); (err == nil) != (mode == 0o705) {
			t.Errorf("access after chmod %o returned %v", mode, err)
		}
		harness.RequireNoError(t, reader.Wait())
	}
}

func TestLinkFindsFileWhoseOtherLinkWasRemoved(t *testing.T) {
	first, second := startTwoMounts(t)
	harness.RequireNoError(t, os.WriteFile(first.getPath("file"), []byte("content"), 0o644))
	openTestFile(t, first.getPath("file"), os.O_RDONLY)
	for range 3 {
		harness.RequireNoError(t, errors.Join(os.Link(second.getPath("file"), second.getPath("other")), os.Remove(first.getPath("other"))))
	}
	harness.RequireNoError(t, os.Link(first.getPath("file"), first.getPath("third")))
}

func TestDirectoryInUseFollowsARemoteMove(t *testing.T) {
	first, second := startTwoMounts(t)
	expectOutput(t, first.newShellCommand(0, nil, "mkdir -p old/shot new outer/inner locked; echo new >new/file"), true, "")
	script := `cd old/shot; mv "$1/old/shot" "$1/new/shot"; cat ../file; touch ../output; /bin/pwd; test -e "$1/new/output"
		mv "$1/new" "$1/outer/renamed"; for i in $(seq 100); do readlink /proc/$$/cwd | grep -q renamed && exit; sleep 0.1; done; false`
	command := second.newShellCommand(0, nil, script)
	command.Args = append(command.Args, first.mountPoint)
	expectOutput(t, command, true, "new\n"+second.getPath("new/shot"))

	inner := openTestFile(t, second.getPath("outer/inner"), os.O_RDONLY)
	harness.RequireNoError(t, os.Rename(first.getPath("outer/inner"), first.getPath("inner")))
	harness.RequireNoError(t, unix.Renameat(unix.AT_FDCWD, second.getPath("outer"), int(inner.Fd()), "outer"))

	lockDirectory := func(name string) error {
		return unix.Flock(int(openTestFile(t, second.getPath(name), os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	harness.RequireNoError(t, errors.Join(lockDirectory("locked"), os.Rename(first.getPath("locked"), first.getPath("old/locked"))))
	expectErrno(t, "a second flock of the moved directory", lockDirectory("old/locked"), syscall.EWOULDBLOCK)
}

func TestCloseOfReadOnlyDescriptorEndsRecordLocks(t *testing.T) {
	first, second := startTwoMounts(t)
	harness.RequireNoError(t, os.WriteFile(first.getPath("file"), nil, 0o644))
	reader := openTestFile(t, first.getPath("file"), os.O_RDONLY)
	duplicate, err := unix.Dup(int(reader.Fd())) // Like a child's copy, the original delays RELEASE.
	harness.RequireNoError(t, errors.Join(err, unix.FcntlFlock(uintptr(duplicate), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}), unix.Close(duplicate)))
	harness.RequireNoError(t, unix.FcntlFlock(openTestFile(t, second.getPath("file"), os.O_RDWR).Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
}

func TestCommandsRevealAndRemoveNothingOfOtherUsers(t *testing.T) {
	first, _ := startTwoMounts(t)
	expectOutput(t, first.newShellCommand(0, nil, `mkdir -m 777 show; mkdir -m 1777 show/drop; touch show/drop/file; chmod 666 show/drop/file
		mkdir -m 700 private; mkdir public; touch private/title; chmod 600 private/title; ln private/title public/file`), true, "")
	expectOutput(t, first.newShellCommand(firstUID, nil, "$0 seal show/drop"), false, "permission denied")
	expectOutput(t, first.newShellCommand(firstUID, nil, "$0 prefetch public --wait"), false, `"/public/file": permission denied`)
}

func TestUnusedMovedDirectoriesDelayNoRenameAndFollowTheNextMove(t *testing.T) {
	const directoryCount = 30 // Each took a second.
	first, second := startTwoMounts(t)
	expectOutput(t, first.newShellCommand(0, nil, fmt.Sprintf("mkdir work review final; cd work; mkdir $(seq %d)", directoryCount)), true, "")
	expectOutput(t, second.newShellCommand(0, nil, "ls -l work"), true, "")
	expectOutput(t, first.newShellCommand(0, nil, "mv work/* review/"), true, "")
	start := time.Now()
	for index := 1; index <= directoryCount; index++ {
		harness.RequireNoError(t, unix.Rename(second.getPath(fmt.Sprint("review/", index)), second.getPath(fmt.Sprint("final/", index))))
	}
	if duration := time.Since(start); duration > directoryCount*time.Second/2 {
		t.Errorf("%d renames took %v, expected no wait for a relocation", directoryCount, duration)
	}
	command := second.newShellCommand(0, nil, `cd final/1; mv "$1/final/1" "$1/review/1"; touch ../output; test -e "$1/review/output"`)
	command.Args = append(command.Args, first.mountPoint)
	expectOutput(t, command, true, "")
}
