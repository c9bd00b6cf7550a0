package testcluster

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// maxParallelTestCount is the default of -parallel on a large machine. A cluster has 500 to 1,000 descriptors,
// and 32 clusters have exceeded a limit of 20,000.
const maxParallelTestCount = 16

// RunTests is the TestMain of a package whose parallel tests start clusters.
func RunTests(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelTestCount))); err != nil {
		panic(err)
	}
	m.Run()
}
