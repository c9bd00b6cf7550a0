package procfs

import (
	"fmt"
	"os"
	"strings"
)

// IsOwnThreadBlocked reports whether a thread of this process sleeps uninterruptibly, as it does for the lock of an
// inode. It is false if /proc belongs to another PID namespace.
func IsOwnThreadBlocked(thread int) bool {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/status", thread))
	return strings.HasPrefix(Status(content).getField("State"), "D")
}
