//go:build heavy

package test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// Another mount's chmod makes the first READ of a file need a lookup, which the kernel ignores until the copy has discarded that page.
func TestHeavyFirstPageReadDoesNotDeadlockWithACopy(t *testing.T) {
	t.Run("other descriptor", func(t *testing.T) { checkFirstPageReads(t, false) })
	t.Run("own descriptor", func(t *testing.T) { checkFirstPageReads(t, true) })
}

// checkFirstPageReads accepts EINTR only for a read through the descriptor of the copy.
func checkFirstPageReads(t *testing.T, isOwnDescriptor bool) {
	const workerCount, roundCount, sourceLength = 24, 30, 3000
	topology := buildTopology(1, 2)
	cluster := harness.StartCluster(t, topology)
	harness.RequireNoError(t, os.WriteFile(cluster.GetPath("vancouver-1", "source"), generateContent(1, sourceLength), 0o644))
	source, discarded := openForTest(t, cluster.GetPath("vancouver-1", "source"), os.O_RDONLY), openForTest(t, os.DevNull, os.O_WRONLY)
	runRound := func(name string) error {
		local, other := cluster.GetPath("vancouver-1", name), cluster.GetPath("vancouver-2", name)
		if err := os.WriteFile(other, make([]byte, 100), 0o644); err != nil {
			return err
		}
		target, err := os.OpenFile(local, map[bool]int{false: os.O_WRONLY, true: os.O_RDWR}[isOwnDescriptor], 0)
		reader := target
		if err == nil && !isOwnDescriptor {
			reader, err = os.Open(local)
		}
		if err != nil {
			return err
		}
		defer reader.Close()
		var calls errgroup.Group
		for _, call := range []func() error{
			func() error { return errors.Join(os.Chmod(other, 0o644), os.Chmod(other, 0o644)) },
			func() error {
				_, err := unix.Sendfile(int(discarded.Fd()), int(reader.Fd()), new(int64), sourceLength)
				if isOwnDescriptor && errors.Is(err, unix.EINTR) {
					return nil
				}
				return err
			},
			func() error {
				_, err := copyFileRange(source, target, 0, 0, sourceLength)
				return err
			},
		} {
			calls.Go(func() error {
				time.Sleep(rand.N(20 * time.Millisecond))
				return call()
			})
		}
		return errors.Join(calls.Wait(), target.Close())
	}
	var workers errgroup.Group
	for worker := range workerCount {
		workers.Go(func() (err error) {
			for round := 0; round < roundCount && err == nil; round++ {
				cluster.ResetHangTimeout()
				err = runRound(fmt.Sprint(worker, "-", round))
			}
			return err
		})
	}
	harness.RequireNoError(t, workers.Wait())
	if count := strings.Count(readLogs(t, cluster), "the kernel has ignored the size"); count > 0 {
		t.Errorf("%d READ requests have waited for their timeout, expected none", count)
	}
}
