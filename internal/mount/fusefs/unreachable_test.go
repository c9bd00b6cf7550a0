package fusefs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// blockedDuration is how long a call must not return to count as waiting.
const blockedDuration = 2 * healPollInterval

// waitingCaller is a process that runs one Python statement in a mount. It has a handler for SIGUSR1.
type waitingCaller struct {
	process *os.Process
	result  chan error
}

func (mount *testMount) startCaller(t *testing.T, statement string) waitingCaller {
	command := exec.Command("/usr/bin/python3", "-IS", "-c", "import os, signal; signal.signal(signal.SIGUSR1, lambda *_: None); print(flush=True); "+statement)
	command.Dir = mount.root
	output, err := command.StdoutPipe()
	checkError(t, err)
	checkError(t, command.Start())
	_, err = output.Read(make([]byte, 1))
	checkError(t, err)
	caller := waitingCaller{command.Process, make(chan error, 1)}
	go func() { caller.result <- command.Wait() }()
	return caller
}

func (caller waitingCaller) expectBlocked(t *testing.T) {
	t.Helper()
	select {
	case err := <-caller.result:
		t.Fatalf("the caller has ended with %v, expected it to wait", err)
	case <-time.After(blockedDuration):
	}
}

func (caller waitingCaller) getResult(t *testing.T) error {
	t.Helper()
	select {
	case err := <-caller.result:
		return err
	case <-time.After(10 * time.Second):
		t.Fatal("the caller is still blocked after 10 s")
		return nil
	}
}

func TestLookupWaitsForHealThroughSignals(t *testing.T) {
	for name, environment := range map[string][]string{"traceable": {waitVariable + "=1"}, "untraceable": {waitVariable + "=1", otherNamespaceSetting}} {
		t.Run(name, func(t *testing.T) {
			mount := startMount(t, environment...)
			mount.addFile("remote", "content")
			mount.callDaemon("RefuseJournal", "remote")
			caller := mount.startCaller(t, "assert os.access('remote', os.R_OK)") // Python does not repeat this call after EINTR.
			for range 2 {
				caller.expectBlocked(t)
				checkError(t, caller.process.Signal(syscall.SIGUSR1))
			}
			caller.expectBlocked(t)
			mount.callDaemon("RefuseJournal", "")
			checkError(t, caller.getResult(t))
		})
	}
}

func TestSignalThatDumpsCoreEndsWait(t *testing.T) {
	mount := startMount(t, waitVariable+"=1")
	const statement = "import resource; resource.setrlimit(resource.RLIMIT_CORE, (0, 0)); signal.signal(signal.SIGQUIT, signal.SIG_DFL); " +
		"signal.signal(signal.SIGABRT, lambda *_: None); signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGSYS]); os.stat(%q)"
	caller := mount.startCaller(t, fmt.Sprintf(statement, refusedName))
	for _, signal := range []syscall.Signal{syscall.SIGABRT, syscall.SIGSYS, syscall.SIGQUIT} {
		caller.expectBlocked(t)
		checkError(t, caller.process.Signal(signal))
	}
	exit, _ := errors.AsType[*exec.ExitError](caller.getResult(t))
	if exit == nil || exit.Sys().(syscall.WaitStatus).Signal() != syscall.SIGQUIT {
		t.Errorf("the caller has ended with %v, expected SIGQUIT", exit)
	}
}

func TestWaitingLookupBlocksNoChangeOfItsDirectory(t *testing.T) {
	mount := startMount(t, waitVariable+"=1", longLeaseVariable+"=1")
	for _, statement := range []string{"os.stat(%q)", "os.open(%q, os.O_PATH)", "os.open(%q, os.O_CREAT)", "os.unlink(%q)"} {
		mount.addFile("own", "content")
		caller := mount.startCaller(t, fmt.Sprintf(statement, refusedName))
		caller.expectBlocked(t)
		checkError(t, mount.startCaller(t, "os.rename('own', 'renamed')").getResult(t))
		checkError(t, caller.process.Kill())
		if err := caller.getResult(t); err == nil {
			t.Errorf("%s has succeeded, expected SIGKILL to end it", statement)
		}
	}
}

func TestRenameIsRefusedDespiteWaitPolicy(t *testing.T) {
	mount := startMount(t, waitVariable+"=1")
	err := unix.Rename(mount.addFile("own", "content"), mount.getPath(refusedName))
	if !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Errorf("the rename returned %v, expected EHOSTUNREACH", err)
	}
}

func TestPageFaultsWaitBeyondBackgroundLimit(t *testing.T) {
	const fileCount = maxBackgroundWaitCount + 8
	mount := startMount(t, waitVariable+"=1", directReadsVariable+"=1")
	for index := range fileCount {
		mount.addFile(fmt.Sprint(index), "content")
	}
	caller := mount.startCaller(t, fmt.Sprintf(`
import mmap
mappings = [mmap.mmap(os.open(str(index), os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) for index in range(%d)]
os.kill(os.getpid(), signal.SIGSTOP)
for mapping in mappings:
    if os.fork() == 0:
        os._exit(mapping[:] != b"content")
assert not any([os.wait()[1] for _ in mappings])`, fileCount))
	checkError(t, unix.Waitid(unix.P_PID, caller.process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil))
	mount.callDaemon("SetCutOff", true)
	checkError(t, caller.process.Signal(syscall.SIGCONT))
	time.Sleep(cutOffDelay)
	caller.expectBlocked(t)
	mount.callDaemon("SetCutOff", false)
	checkError(t, caller.getResult(t))
}

func TestOnlyAnOpenWithCreationCountsAsAMutation(t *testing.T) {
	for flags, expected := range map[uint64]bool{syscall.O_RDONLY: false, syscall.O_RDWR | syscall.O_TRUNC: false, syscall.O_CREAT | syscall.O_EXCL: true} {
		if actual := isCreatingOpen(procfs.SystemCall{Number: unix.SYS_OPENAT, Arguments: [6]uint64{2: flags}}); actual != expected {
			t.Errorf("isCreatingOpen returned %t for the flags %#o", actual, flags)
		}
	}
}
