package fusefs

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// surveyedSource reads argv[1] into private memory for 0.4 s. After a line of input it reads into a mapping of
// argv[2]. With "mprotect" it has had that mapping all along, read-only.
const surveyedSource = `
import ctypes, mmap, os, sys, time
libc, length, mode = ctypes.CDLL(None), 4096, sys.argv[3]
libc.mmap.restype = ctypes.c_void_p
source, output = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[2], os.O_RDWR)
def map_output(protection):
    address = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(length), protection, mmap.MAP_SHARED, output, ctypes.c_long(0)))
    ctypes.string_at(address, 1)
    return address
address = map_output(mmap.PROT_READ) if mode == "mprotect" else None
deadline = time.monotonic() + 0.4
while time.monotonic() < deadline:
    os.pread(source, 1, 0)
print(flush=True)
sys.stdin.readline()
address = address or map_output(mmap.PROT_READ)
libc.mprotect(address, ctypes.c_size_t(length), mmap.PROT_READ | mmap.PROT_WRITE)
print(flush=True)
sys.stdin.readline()
assert libc.pread(source, address, ctypes.c_size_t(length), ctypes.c_long(0)) == length
os.fsync(output)
`

// lastFill is the announcements of mounts without a mapping of the tested process.
type lastFill struct{ time fusedev.MachineTime }

func (fill *lastFill) MayHaveFilledSince(start fusedev.MachineTime) bool { return fill.time > start }

func (*lastFill) IsDeviceAnnounced(int) bool { return false }

func TestProcessWithOnlySharedMemoryIsExemptUntilAFillOrItsEnd(t *testing.T) {
	command := exec.Command("python3", "-c", "import mmap, multiprocessing; memory = mmap.mmap(-1, 1), multiprocessing.Lock(); print(flush=True); input()")
	_, err := command.StdinPipe()
	checkError(t, err)
	output, err := command.StdoutPipe()
	checkError(t, err)
	checkError(t, command.Start())
	_, err = output.Read(make([]byte, 1))
	checkError(t, err)
	var survey mappingSurvey
	var identities surveyIdentities
	var fill lastFill
	isExempt := func() bool { return survey.lacksMappings(procfs.Thread(command.Process.Pid), &fill, &identities) }
	waitUntilExempt := func() {
		for deadline := time.Now().Add(hangTimeout); !isExempt(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Errorf("the process is not exempt after %v", hangTimeout)
				return
			}
		}
	}
	waitUntilExempt()
	fill.time = fusedev.GetMachineTime()
	if isExempt() {
		t.Error("the process is exempt after a fill, which may be that of a new mapping")
	}
	waitUntilExempt()
	checkError(t, command.Process.Kill())
	_ = command.Wait() // It reports the signal.
	if isExempt() {
		t.Error("the ID of an ended process is exempt")
	}
}

// A fill on any mount of the machine ends an exemption, so this test cannot require one.
func TestReadIntoAMappingIsNotLostAfterASurveyOfItsProcess(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the mount needs root to read the mappings of another process")
	}
	mount, other := startMount(t, directReadsVariable+"=1"), startMount(t, directReadsVariable+"=1")
	content := strings.Repeat("n", 4096)
	mount.addFile("unrelated", "old")
	mount.mapForStores(mount.openFile("unrelated", os.O_RDWR), 1)[0] = 'S'
	for sourceName, source := range map[string]*testMount{"same": mount, "other": other} {
		for _, mode := range []string{"mmap", "mprotect"} {
			name := sourceName + "-" + mode
			command := exec.Command("python3", "-c", surveyedSource, source.addFile(name+"-input", content), mount.addFile(name, strings.Repeat(".", len(content))), mode)
			command.Stderr = t.Output()
			input, err := command.StdinPipe()
			checkError(t, err)
			pipe, err := command.StdoutPipe()
			checkError(t, err)
			checkError(t, command.Start())
			output := bufio.NewReader(pipe)
			_, err = output.ReadString('\n')
			checkError(t, err)
			_, err = fmt.Fprintln(input)
			checkError(t, err)
			_, err = output.ReadString('\n')
			checkError(t, err)
			file := mount.openFile(name, os.O_RDWR)
			source.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpRead, Duration: 100 * time.Millisecond, IsBeforeHandler: true}, func() {
				checkError(t, input.Close())
				checkError(t, command.Wait())
			}, func() { mount.mapFile(file, len(content)) })
			mount.expectContent(name, content)
		}
	}
}
