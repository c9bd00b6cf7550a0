package store

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
)

var faultSeedCount = flag.Uint64("fault-seed-count", 12, "the number of seeds of TestSeededFileSystemFaults")

// faultyFileSystem has the index and the disks of a store. It counts the calls to the disks, fails one, and crashes at one.
type faultyFileSystem struct {
	memoryFileSystem
	memory *vfs.MemFS
	// stall, if set, runs before each call.
	stall atomic.Pointer[errorfs.InjectorFunc]

	mutex                            sync.Mutex
	callCount, failedCall, crashCall int
	usageCount                       int
	crashConfig                      vfs.CrashCloneCfg
	// crashed is the content that the crash has left, or nil before it.
	crashed *vfs.MemFS
}

func newFaultyFileSystem(memory *vfs.MemFS) *faultyFileSystem {
	faulty := &faultyFileSystem{memory: memory}
	faulty.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(faulty.injectFault))
	return faulty
}

func (faulty *faultyFileSystem) injectFault(operation errorfs.Op) error {
	if !strings.HasPrefix(operation.Path, "/disk") {
		return nil
	}
	if stall := faulty.stall.Load(); stall != nil {
		_ = (*stall)(operation)
	}
	faulty.mutex.Lock()
	defer faulty.mutex.Unlock()
	if faulty.callCount++; faulty.callCount == faulty.crashCall {
		faulty.crashed = faulty.memory.CrashClone(faulty.crashConfig)
	}
	if faulty.callCount == faulty.failedCall {
		return &fs.PathError{Op: "access", Path: operation.Path, Err: syscall.EIO}
	}
	return nil
}

func (faulty *faultyFileSystem) getCrashed() *vfs.MemFS {
	faulty.mutex.Lock()
	defer faulty.mutex.Unlock()
	return faulty.crashed
}

// GetDiskUsage reports one of the disks as full, so that the choice of a disk does not depend on their random numbers.
func (faulty *faultyFileSystem) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	faulty.mutex.Lock()
	defer faulty.mutex.Unlock()
	usage := vfs.DiskUsage{TotalBytes: 1 << 30}
	if strings.HasPrefix(path, fmt.Sprint("/disk", faulty.usageCount/2%2)) {
		usage.AvailBytes = usage.TotalBytes
	}
	faulty.usageCount++
	return usage, nil
}

func (faulty *faultyFileSystem) openStore(t *testing.T) *diskTest {
	config := newConfig(faulty, "/index")
	config.Owner, config.SegmentBytes, config.ReserveBytes = "node 1", 128<<10, 1
	config.Disks = []string{"/disk0/extents", "/disk1/extents"}
	test := &diskTest{Store: openStore(t, config), t: t, config: config}
	test.verification.workers.Wait()
	return test
}

func (test *diskTest) readSequence(sequence uint64) error {
	claim, expected := makeDiskTestExtent(sequence)
	return test.Read(claim.Extent, block.NewEmptyRun(expected.GetRange(), make([]byte, len(expected.Data))))
}

// invertByte durably changes the byte at offset in the file at path.
func invertByte(t *testing.T, fileSystem vfs.FS, path string, offset int64) {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireError(t, err, nil)
	value := make([]byte, 1)
	_, readErr := file.ReadAt(value, offset)
	_, writeErr := file.WriteAt([]byte{^value[0]}, offset)
	requireError(t, errors.Join(readErr, writeErr, file.Sync(), file.Close()), nil)
}

// faultRun is one seed of TestSeededFileSystemFaults.
type faultRun struct {
	t      *testing.T
	random *rand.Rand
	memory *vfs.MemFS
	// intact has the acknowledged extents that have been neither freed nor damaged.
	intact       []uint64
	nextSequence uint64
}

func (run *faultRun) takeIntactSequence() uint64 {
	index := run.random.IntN(len(run.intact))
	sequence := run.intact[index]
	run.intact[index] = run.intact[len(run.intact)-1]
	run.intact = run.intact[:len(run.intact)-1]
	return sequence
}

// runUntilCrash starts the store, and uses it until a kill or a power loss at a random call. Another call may fail.
func (run *faultRun) runUntilCrash() {
	faulty := newFaultyFileSystem(run.memory)
	faulty.crashCall, faulty.failedCall = 1+run.random.IntN(600), run.random.IntN(1200)
	faulty.crashConfig = vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * run.random.IntN(3), RNG: rand.New(rand.NewPCG(run.random.Uint64(), 0))}
	test := faulty.openStore(run.t)
	for faulty.getCrashed() == nil {
		switch operation := run.random.IntN(10); {
		case operation < 5:
			run.nextSequence++
			if test.putSequence(run.nextSequence) == nil && faulty.getCrashed() == nil {
				run.intact = append(run.intact, run.nextSequence)
			}
		case operation == 5 && len(run.intact) > 0:
			requireError(run.t, freeExtent(test.Store, run.takeIntactSequence()), nil)
		case operation == 6:
			_ = test.Reclaim()
		case operation == 7:
			_ = test.QueueOfflineReplicas(run.t.Context())
		default:
			_ = test.MaintainDisk(run.t.Context(), run.random.IntN(len(test.config.Disks)))
		}
	}
	_ = test.Close() // A call may have failed.
	run.memory = faulty.getCrashed()
}

// checkAndDamage requires that a start without faults finds each intact extent. It then damages some records, also unindexed ones.
func (run *faultRun) checkAndDamage() {
	test := newFaultyFileSystem(run.memory).openStore(run.t)
	test.maintainDisks()
	for _, sequence := range run.intact {
		if err := test.readSequence(sequence); err != nil {
			run.t.Fatalf("the intact extent %d is lost: %v; the disks are %+v", sequence, err, test.ListDisks())
		}
	}
	for range 5 {
		run.nextSequence++
		requireError(run.t, test.putSequence(run.nextSequence), nil)
		run.intact = append(run.intact, run.nextSequence)
	}
	run.memory = run.memory.CrashClone(vfs.CrashCloneCfg{})
	for range 2 {
		replica := test.getRow(run.takeIntactSequence())
		offset := replica.RecordOffset + run.random.Int64N(int64(replica.HeaderLength))
		if run.random.IntN(2) == 0 {
			offset = getDataEnd(replica) - 1 - run.random.Int64N(int64(replica.Claim.Extent.Length))
		}
		invertByte(run.t, run.memory, test.getSegmentPath(replica.Segment), offset)
	}
	requireError(run.t, test.Close(), nil)
}

// TestSeededFileSystemFaults fails calls, damages records, loses the index, and crashes at any call, also of a replay or an import.
// Each acknowledged extent stays readable unless its own record is damaged.
func TestSeededFileSystemFaults(t *testing.T) {
	t.Parallel()
	for seed := range *faultSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run := &faultRun{t: t, random: rand.New(rand.NewPCG(seed, 1)), memory: vfs.NewCrashableMem()}
			for range 5 {
				for range 1 + run.random.IntN(3) {
					if run.random.IntN(3) == 0 {
						requireError(t, run.memory.RemoveAll("/index"), nil)
					}
					run.runUntilCrash()
				}
				run.checkAndDamage()
			}
		})
	}
}
