package volume

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
)

// maxParallelTestCount is the default of -parallel on a large machine. Each test runs a cluster in this process,
// with about 550 descriptors, and 32 of them have exceeded a limit of 20,000.
const maxParallelTestCount = 16

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelTestCount))); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}
