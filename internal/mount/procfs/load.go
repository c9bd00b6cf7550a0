package procfs

import (
	"fmt"
	"os"
	"regexp"
	"sync"
)

// countProcessors returns the number of the machine's online processors, whichever of them this process may use, or 0.
var countProcessors = sync.OnceValue(func() int {
	statistics, _ := os.ReadFile("/proc/stat") // Without it, the number is unknown.
	return len(regexp.MustCompile(`(?m)^cpu\d`).FindAllIndex(statistics, -1))
})

// IsMachineSaturated reports whether the machine is known to have as many runnable threads as processors at this instant.
func IsMachineSaturated() bool {
	load, _ := os.ReadFile("/proc/loadavg") // An empty line has no count.
	return isSaturated(string(load), countProcessors())
}

// isSaturated takes the content of /proc/loadavg.
func isSaturated(load string, processorCount int) bool {
	var average string
	var runnableCount int
	_, err := fmt.Sscanf(load, "%s %s %s %d/", &average, &average, &average, &runnableCount)
	return err == nil && processorCount > 0 && runnableCount >= processorCount
}
