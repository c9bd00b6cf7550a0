package fusefs

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// copyExecutable returns the path of a copy of program that has the base name name.
func copyExecutable(t *testing.T, program, name string) string {
	t.Helper()
	source, err := exec.LookPath(program)
	checkError(t, err)
	path := filepath.Join(t.TempDir(), name)
	checkError(t, exec.Command("cp", source, path).Run())
	return path
}

// faultSource reads a mapping of the file argv[1] while other threads queue for mmap_lock as writers.
const faultSource = `
import ctypes, mmap, os, resource, sys, threading
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.malloc.restype = ctypes.c_void_p
def allocate_buffers():
    while True:
        libc.free(ctypes.c_void_p(libc.malloc(64 << 20)))
address = libc.mmap(None, ctypes.c_size_t(4096), mmap.PROT_READ, mmap.MAP_PRIVATE, os.open(sys.argv[1], os.O_RDONLY), ctypes.c_long(0))
print(flush=True)
sys.stdin.readline()
for _ in range(4):
    threading.Thread(target=allocate_buffers, daemon=True).start()
libc.memcpy(ctypes.create_string_buffer(16), ctypes.c_void_p(address), 16)
`

func TestRefusedPageFaultEndsMultithreadedProcess(t *testing.T) {
	const processCount, exitTimeout = 6, 15 * time.Second
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("HEAD", "content")
	programs, results := []string{"/usr/bin/python3", copyExecutable(t, "/usr/bin/python3", "git-fsck")}, make(chan *os.ProcessState, processCount)
	var startFaults []func() error
	for index := range processCount {
		command := exec.Command(programs[index%len(programs)], "-c", faultSource, mount.getPath("HEAD"))
		input, err := command.StdinPipe()
		checkError(t, err)
		output, err := command.StdoutPipe()
		checkError(t, err)
		checkError(t, command.Start())
		_, err = bufio.NewReader(output).ReadString('\n')
		checkError(t, err)
		startFaults = append(startFaults, input.Close)
		go func() {
			_ = command.Wait() // ProcessState has the signal.
			results <- command.ProcessState
		}()
	}
	mount.callDaemon("SetCutOff", true)
	for _, startFault := range startFaults {
		checkError(t, startFault())
		select {
		case state := <-results:
			if state.Sys().(syscall.WaitStatus).Signal() != syscall.SIGBUS {
				t.Errorf("the process has ended with %v, expected SIGBUS", state)
			}
		case <-time.After(exitTimeout):
			mount.isKilled = true
			t.Fatalf("the process is blocked %v after its page fault; killing the mount returned %v", exitTimeout, mount.process.Kill())
		}
	}
}
