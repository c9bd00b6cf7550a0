package fusefs

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// callerPrelude opens the files argv[1] and argv[2], and gives the second a writable mapping, so that the mount inspects each reader.
const callerPrelude = `
import ctypes, mmap, os, struct, sys, threading, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
LENGTH = 1 << 16
source, output = os.open(sys.argv[1], os.O_RDWR), os.open(sys.argv[2], os.O_RDWR)
mapping = mmap.mmap(output, LENGTH)
mapping[:] = bytes(LENGTH)
`

// runCaller runs callerPrelude and script, and fails the test unless they succeed within hangTimeout. It passes the process to each of observers.
func (mount *testMount) runCaller(script string, observers ...func(procfs.Thread)) {
	t := mount.t
	t.Helper()
	const length = 1 << 16
	content := make([]byte, length)
	for index := range content {
		content[index] = byte(index%251 + 1)
	}
	source, output := mount.addFile("source", string(content)), mount.addFile("output", string(make([]byte, length)))
	command, result := exec.Command("python3", "-c", callerPrelude+script, source, output), make(chan error, 1)
	command.Stderr = t.Output()
	checkError(t, command.Start())
	go func() { result <- command.Wait() }()
	for _, observe := range observers {
		observe(procfs.Thread(command.Process.Pid))
	}
	select {
	case err := <-result:
		checkError(t, err)
	case <-time.After(hangTimeout):
		mount.isKilled = true
		t.Errorf("the caller is blocked after %v; killing the mount returned %v", hangTimeout, mount.process.Kill())
		t.Logf("the caller has then ended with %v", <-result)
	}
}

// execve(2) waits for the asynchronous requests of the old program. Linux 6.12 holds exec_update_lock meanwhile, and 7.3
// does not, so an inspection that ends only with the reply stands in for one that waits for that lock.
func TestInspectionEndsWhenTheCallerOfAnAsynchronousReadExecutes(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	// The first READ fills the mapping.
	mount.callDaemon("DelayReply", ReplyDelay{Opcode: fusedev.OpRead, SkipCount: 1, IsHeld: true, IsBeforeHandler: true})
	mount.runCaller(`
context, buffer = ctypes.c_ulong(), ctypes.create_string_buffer(4096)
descriptor = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT)
block = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 0, 0, descriptor, ctypes.addressof(buffer), len(buffer), 0, 0, 0, 0))
assert libc.syscall(206, 8, ctypes.byref(context)) == 0, "io_setup failed"
assert libc.syscall(209, context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) == 1, "io_submit failed"
os.execv("/bin/true", ["true"])
`, func(thread procfs.Thread) {
		mount.callDaemon("WaitUntilDelayed", false)
		defer mount.callDaemon("ReleaseReply", false)
		ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
		defer cancel()
		isAwaited := procfs.InspectUnlessExecuting(thread, func() bool { <-ctx.Done(); return true }, func(bool) {})
		if isAwaited {
			t.Errorf("the inspection was awaited for %v, expected it to be left behind", hangTimeout)
		}
	})
}

// The mount reads the vector, the page map and the mappings of the caller, and writes its buffer. Meanwhile other threads hold
// mmap_lock during page faults and write-backs of the same files, and queue for it as writers. Each mmap(2) also drops the
// pages with the vector and the buffer.
func TestReadsIntoAMappingEndBesideHoldersOfTheAddressSpaceLock(t *testing.T) {
	startMount(t, directReadsVariable+"=1").runCaller(`
expected, deadline = os.pread(source, LENGTH - 4096, 0), time.monotonic() + 1
def map_repeatedly(descriptor):
    while time.monotonic() < deadline:
        address = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(LENGTH), 3, mmap.MAP_SHARED | mmap.MAP_POPULATE, descriptor, ctypes.c_long(0)))
        libc.munmap(address, ctypes.c_size_t(LENGTH))
        time.sleep(0.001)
threads = [threading.Thread(target=map_repeatedly, args=(descriptor,)) for descriptor in (source, output, source, output)]
for thread in threads:
    thread.start()
address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
mapping[:16] = struct.pack("QQ", address + 4096, len(expected))
while time.monotonic() < deadline:
    mapping[4096:] = bytes(len(expected))
    assert libc.preadv(source, ctypes.c_void_p(address), 1, ctypes.c_long(0)) == len(expected)
    assert mapping[4096:] == expected
for thread in threads:
    thread.join()
`)
}

// With O_DIRECT, each kernel sends these calls as direct READ requests. Some do so for all direct handles.
func TestSpliceSucceedsBesideAWrittenBackMapping(t *testing.T) {
	startMount(t, directReadsVariable+"=1").runCaller(`
expected, (pipe_output, pipe_input) = os.pread(source, 4096, 0), os.pipe()
def write_back():
    mapping[0] ^= 1
    mapping.flush()
for flags in (os.O_RDONLY, os.O_RDONLY | os.O_DIRECT):
    descriptor = os.open(sys.argv[1], flags)
    offset = lambda: ctypes.byref(ctypes.c_long(0))
    for call in (lambda: libc.sendfile(pipe_input, descriptor, offset(), 4096), lambda: libc.splice(descriptor, offset(), pipe_input, None, 4096, 0),
                 lambda: libc.copy_file_range(descriptor, offset(), output, ctypes.byref(ctypes.c_long(LENGTH)), 4096, 0)):
        writer = threading.Thread(target=write_back)
        writer.start()
        writer.join()
        assert call() == 4096, flags
    assert os.read(pipe_output, 8192) == expected * 2
`)
}
