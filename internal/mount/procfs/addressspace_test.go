package procfs

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"
)

// targetSource maps a shared and a private page at fixed addresses. For each line of its input it prints the first byte of the
// shared one, or with "exec" executes itself again.
const targetSource = `
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
for address, flags in ((0x70000000, mmap.MAP_SHARED), (0x70001000, mmap.MAP_PRIVATE)):
    libc.mmap(ctypes.c_void_p(address), ctypes.c_size_t(4096), 3, flags | mmap.MAP_ANONYMOUS | 0x100000, -1, ctypes.c_long(0))
while True:
    print(ctypes.string_at(0x70000000, 1)[0], flush=True)
    line = sys.stdin.readline()
    if not line:
        break
    if line == "exec\n":
        os.execv(sys.executable, sys.orig_argv)
`

const sharedAddress, targetPageSize = 0x70000000, 4096

type targetProcess struct {
	t       *testing.T
	command *exec.Cmd
	thread  Thread
	input   io.WriteCloser
	output  *bufio.Reader
}

func startTarget(t *testing.T) *targetProcess {
	command := exec.Command("python3", "-c", targetSource)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	target := &targetProcess{t, command, Thread(command.Process.Pid), input, bufio.NewReader(output)}
	t.Cleanup(target.stopProcess)
	target.readByte()
	return target
}

func (target *targetProcess) stopProcess() {
	_ = target.input.Close() // Both fail if they are repeated.
	_ = target.command.Wait()
}

func (target *targetProcess) readByte() (value byte) {
	if _, err := fmt.Fscanln(target.output, &value); err != nil {
		target.t.Fatal(err)
	}
	return value
}

func (target *targetProcess) sendCommand(line string) (firstByte byte) {
	if _, err := fmt.Fprintln(target.input, line); err != nil {
		target.t.Fatal(err)
	}
	return target.readByte()
}

func TestAddressSpaceWritesOnlySharedMemoryOfTheValidatedProgram(t *testing.T) {
	target := startTarget(t)
	space, err := target.thread.OpenAddressSpace(func() bool { return true })
	if err != nil {
		t.Fatal(err)
	}
	defer space.Close()
	parts, expectedParts := space.ListSharedParts(Segment{sharedAddress + 1, 2 * targetPageSize}), []Segment{{sharedAddress + 1, targetPageSize - 1}}
	if !slices.Equal(parts, expectedParts) {
		t.Errorf("the shared parts are %x, expected %x", parts, expectedParts)
	}
	err = space.WriteMemory(sharedAddress, []byte{1})
	if value := target.sendCommand("read"); err != nil || value != 1 {
		t.Errorf("the write returned %v and left %d, expected 1", err, value)
	}
	target.sendCommand("exec")
	err = space.WriteMemory(sharedAddress, []byte{2})
	if value := target.sendCommand("read"); err == nil || value != 0 {
		t.Errorf("the write after execve returned %v and left %d, expected an error and 0", err, value)
	}
}

func TestAddressSpaceNeedsOneValidThreadThroughout(t *testing.T) {
	for _, failingCheck := range []int{1, 2} {
		var checkCount int
		_, err := Thread(os.Getpid()).OpenAddressSpace(func() bool { checkCount++; return checkCount != failingCheck })
		if !errors.Is(err, errNotValidated) {
			t.Errorf("with a failure of check %d the open returned %v, expected %v", failingCheck, err, errNotValidated)
		}
	}
	// Another thread can have the ID during the second check, and pass it.
	target, checkCount := startTarget(t), 0
	_, err := target.thread.OpenAddressSpace(func() bool {
		if checkCount++; checkCount == 2 {
			target.stopProcess()
		}
		return true
	})
	if err == nil {
		t.Error("the open has succeeded although the thread had ended")
	}
}

func TestInspectionOfARunningProgramIsAwaited(t *testing.T) {
	result := InspectUnlessExecuting(Thread(os.Getpid()), func() int {
		time.Sleep(3 * executionCheckInterval)
		return 1
	}, func(int) { t.Error("the result was discarded") })
	if result != 1 {
		t.Errorf("the result is %d, expected 1", result)
	}
}
