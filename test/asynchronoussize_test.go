package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/history/workload"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// The kernel does not raise its size after an asynchronous write that began below the marker. Here a sendfile
// replaces the marker by the old size while the write waits for its lease.
func TestSendfileSeesAnAsynchronousExtensionThatBeganAtTheMarker(t *testing.T) {
	const blockLength = 4096
	cluster := harness.StartCluster(t, sim.NewTopology(2))
	sink := openTestFile(t, filepath.Join(t.TempDir(), "sink"), os.O_CREATE|os.O_WRONLY)
	sendFile := func(file *os.File, offset int64) (int, error) {
		return unix.Sendfile(int(sink.Fd()), int(file.Fd()), &offset, 16*blockLength)
	}
	for name, write := range workload.ListAsynchronousWrites() {
		for _, delay := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond} {
			path := name + delay.String()
			remote := cluster.GetPath("vancouver-1", path)
			harness.RequireNoError(t, os.WriteFile(remote, nil, 0o644))
			cluster.RunCommand("hold", remote, "--at", "vancouver")
			file := openTestFile(t, cluster.GetPath("tokyo-1", path), os.O_RDWR|unix.O_DIRECT)
			reader := openTestFile(t, file.Name(), os.O_RDONLY)
			harness.RequireNoError(t, os.WriteFile(remote, make([]byte, 2*blockLength), 0o644))
			time.Sleep(time.Second) // The old attributes' timeout would delay the new size.
			harness.RequireNoError(t, writeAt(openTestFile(t, remote, os.O_WRONLY), []byte("x"), 0))

			var group errgroup.Group
			group.Go(func() error {
				_, err := sendFile(reader, 12*blockLength)
				return err
			})
			time.Sleep(delay)
			_, err := write(int(file.Fd()), make([]byte, 4*blockLength), blockLength)
			harness.RequireNoError(t, errors.Join(err, group.Wait()))
			if length, err := sendFile(reader, 0); err != nil || length != 5*blockLength {
				t.Errorf("%s: sendfile returned %d bytes and %v, expected %d bytes", path, length, err, 5*blockLength)
			}
		}
	}
}
