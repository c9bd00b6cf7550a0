package procfs

import (
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/simhook"
)

// loadSampleInterval is how long a LoadMonitor uses one sample.
const loadSampleInterval = 5 * time.Millisecond

// countProcessors returns the number of the machine's online processors, whichever of them this process may use, or 0.
var countProcessors = sync.OnceValue(func() int {
	statistics, _ := os.ReadFile("/proc/stat") // Without it, the number is unknown.
	return len(regexp.MustCompile(`(?m)^cpu\d`).FindAllIndex(statistics, -1))
})

var monitorEpoch = time.Now()

// LoadMonitor samples the number of the machine's runnable threads. The zero value is ready, and safe for concurrent use.
type LoadMonitor struct {
	// expiry is the end of the sample idleCount, as a time.Duration since monitorEpoch.
	expiry, idleCount atomic.Int64
}

// CountIdleProcessors returns the machine's processors less its runnable threads, or math.MaxInt32 if either is unknown.
// A machine with a result below 1 is saturated.
func (monitor *LoadMonitor) CountIdleProcessors() int {
	now, expiry := time.Since(monitorEpoch), monitor.expiry.Load()
	if int64(now) >= expiry && monitor.expiry.CompareAndSwap(expiry, int64(now+loadSampleInterval)) {
		monitor.idleCount.Store(int64(parseIdleCount(readLoad(), countProcessors())))
	}
	return int(monitor.idleCount.Load())
}

// readLoad returns the content of /proc/loadavg, or "". os.ReadFile would make three times as many system calls.
func readLoad() string {
	descriptor, err := unix.Open(simhook.GetLoadPath(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(descriptor) //nolint:errcheck // It was only read.
	var line [128]byte
	length, _ := unix.Read(descriptor, line[:]) // The length of a failure is negative.
	return string(line[:max(length, 0)])
}

func parseIdleCount(load string, processorCount int) int {
	beforeSlash, _, _ := strings.Cut(load, "/")
	runnableCount, err := strconv.Atoi(beforeSlash[strings.LastIndexByte(beforeSlash, ' ')+1:])
	if err != nil || processorCount == 0 {
		return math.MaxInt32
	}
	return processorCount - runnableCount
}
