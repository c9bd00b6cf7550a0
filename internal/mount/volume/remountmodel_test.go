package volume

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// inheritedRun is a sequence of calls on one file, whose volume takeOver replaces.
type inheritedRun struct {
	testVolume
	file    uint64
	handles []*Handle
}

func startInheritedRun(t *testing.T, cluster *testcluster.Cluster, name string) *inheritedRun {
	connection, err := session.Connect(cluster.GetConfig(1), cluster.IssueMount(1), cluster.Logger)
	requireErrno(t, err, 0)
	t.Cleanup(connection.Close)
	run := &inheritedRun{testVolume: testVolume{New(Config{Connection: connection}), t}}
	run.file = run.saveFile(fragment.RootID, name, []byte("saved"))
	return run
}

func (run *inheritedRun) takeOver() {
	requireErrno(run.t, run.Drain(run.t.Context()), 0)
	successor, handles := Inherit(run.config, run.Export(run.handles))
	for index, handle := range run.handles {
		run.handles[index] = handles[HandleKey{run.file, handle.GetNumber()}]
	}
	run.Volume = successor
	run.Start()
}

// runStep makes a random call or loss, and describes its result. It leaves no buffered write, which only a takeover would save.
func (run *inheritedRun) runStep(t *testing.T, random *rand.Rand) string {
	if len(run.handles) == 0 || random.IntN(6) == 0 {
		flags := []int{syscall.O_RDONLY, syscall.O_WRONLY, syscall.O_RDWR, syscall.O_RDWR}[random.IntN(4)]
		run.handles = append(run.handles, run.openFile(run.file, flags))
		return fmt.Sprint("open ", flags)
	}
	ctx, index := t.Context(), random.IntN(len(run.handles))
	handle, owner := run.handles[index], uint64(1+random.IntN(2))
	var err error
	call := []string{"sync", "close", "close", "release", "read", "write", "lock", "unlock", "lose write", "lose stores"}[random.IntN(10)]
	switch {
	case call == "sync":
		err = handle.Sync(ctx)
	case call == "close":
		err = handle.Flush(ctx, owner)
	case call == "release":
		err, run.handles = handle.Release(ctx), slices.Delete(run.handles, index, index+1)
	case call == "read":
		_, _, err = handle.Read(ctx, make([]byte, 1), 0)
	case call == "lock":
		err = handle.SetLock(ctx, newByteLock(owner, 0, pb.LockType_LOCK_TYPE_EXCLUSIVE), false)
	case call == "unlock":
		err = handle.SetLock(ctx, newUnlock(lockOwner{id: owner}), false)
	case !isWritable(handle.flags):
	case call == "write":
		err = handle.Write(ctx, []byte("x"), 0)
		requireErrno(t, run.SaveBuffers(), 0)
	case call == "lose write" && handle.getFailure() == nil:
		loseWrite(t, handle)
	case call == "lose stores" && handle.flags == syscall.O_RDWR:
		handle.ReportLostStores(syscall.EIO)
	}
	return fmt.Sprintf("%s of handle %d: errno %d", call, index, GetErrno(err))
}

func TestTakeoverChangesNoResult(t *testing.T) {
	cluster, _ := startLimitedSite(t)
	for seed := range uint64(12) {
		var results [2][]string
		for takeoverCount := range results {
			run, random := startInheritedRun(t, cluster, fmt.Sprint(seed, "-", takeoverCount)), rand.New(rand.NewPCG(seed, 0))
			for range 16 {
				results[takeoverCount] = append(results[takeoverCount], run.runStep(t, random))
				for range takeoverCount {
					run.takeOver()
				}
			}
			results[takeoverCount] = append(results[takeoverCount], fmt.Sprint("stop has failed: ", run.Close(context.Background()) != nil))
		}
		if !slices.Equal(results[0], results[1]) {
			t.Errorf("seed %d: a takeover after each step gives\n%q, expected\n%q", seed, results[1], results[0])
		}
	}
}

func TestTakeoverKeepsTheLossOfAReleasedHandle(t *testing.T) {
	cluster, _ := startLimitedSite(t)
	run := startInheritedRun(t, cluster, "file")
	written := run.openFile(run.file, syscall.O_WRONLY)
	requireErrno(t, written.Release(t.Context()), 0)
	written.ReportLostStores(syscall.EIO)
	run.takeOver()
	requireErrno(t, run.Close(t.Context()), syscall.EIO)
}
