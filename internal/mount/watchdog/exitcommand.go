package watchdog

import (
	"math"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const maxExitCommandLength = 3 * unix.PathMax

// SetExitCommand makes the watchdog execute this program with arguments once the mount process has died and the kernel's
// pages are dropped. It may be called once, and ignores arguments that exceed maxExitCommandLength.
func (supervisor *Supervisor) SetExitCommand(arguments []string) {
	if memory, command := supervisor.Table.memory, strings.Join(arguments, "\x00"); len(command) <= maxExitCommandLength {
		memory.exitCommandLength.Store(uint32(copy(memory.exitCommand[:], command)))
	}
}

// runExitCommand closes the device, as an exit does. It returns only if there is no command, or that cannot be executed.
func runExitCommand(memory *sharedMemory) {
	command := string(memory.exitCommand[:memory.exitCommandLength.Load()])
	if command != "" && !memory.isDeviceClosed.Load() && unix.CloseRange(deviceDescriptor, math.MaxInt32, unix.CLOSE_RANGE_CLOEXEC) == nil {
		_ = syscall.Exec("/proc/self/exe", append([]string{os.Args[0]}, strings.Split(command, "\x00")...), os.Environ()) // Nothing reads this process's output any more.
	}
}
