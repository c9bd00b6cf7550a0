package store

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

var diskSeedCount = flag.Uint64("disk-seed-count", 4, "the number of seeds of TestSeededDiskFaults")

// diskTest is a store with its index in one directory and three disks, each of which is the subdirectory "extents" of its mount point.
type diskTest struct {
	*Store
	t      *testing.T
	config Config
	// brokenPath and failsOnlyWrites select the calls that fail with EIO.
	brokenPath      atomic.Pointer[string]
	failsOnlyWrites atomic.Bool
}

func startDiskTest(t *testing.T) *diskTest {
	test, root := &diskTest{t: t}, t.TempDir()
	test.config = newConfig(NewLocalFileSystem(nil), filepath.Join(root, "ssd"))
	test.config.Owner, test.config.SegmentBytes, test.config.ReserveBytes = "node 1", 64<<10, 1
	test.config.DiskFileSystem = memoryFileSystem{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		path := test.brokenPath.Load()
		isExempt := test.failsOnlyWrites.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsRead
		if path == nil || !strings.HasPrefix(operation.Path, *path) || isExempt {
			return nil
		}
		return &fs.PathError{Op: "access", Path: operation.Path, Err: syscall.EIO}
	}))}
	for index := range 3 {
		test.config.Disks = append(test.config.Disks, filepath.Join(root, fmt.Sprint("disk", index), "extents"))
	}
	test.Store = openStore(t, test.config)
	t.Cleanup(func() { requireError(t, test.Close(), nil) })
	return test
}

func (test *diskTest) getMountPoint(index int) string { return filepath.Dir(test.config.Disks[index]) }

// restartStore calls change while the store is closed.
func (test *diskTest) restartStore(change func() error) {
	test.t.Helper()
	requireError(test.t, errors.Join(test.Close(), change()), nil)
	test.Store = openStore(test.t, test.config)
	test.verification.workers.Wait()
}

// maintainDisks makes the passes in which a disk is detached, attached and imported.
func (test *diskTest) maintainDisks() {
	test.t.Helper()
	for range 3 {
		for index := range test.config.Disks {
			requireError(test.t, test.MaintainDisk(test.t.Context(), index), nil)
		}
	}
	// Reclaim is first, because it may be the first write to a broken disk.
	requireError(test.t, errors.Join(test.Reclaim(), test.QueueOfflineReplicas(test.t.Context())), nil)
}

func makeDiskTestExtent(sequence uint64) (*pb.ExtentClaim, block.Run) {
	data := make([]byte, 1000+sequence%7*3000)
	_, _ = rand.NewChaCha8([32]byte{byte(sequence), byte(sequence >> 8)}).Read(data)
	extent := &pb.Extent{Mount: 1, Sequence: sequence, Length: uint32(len(data))}
	return &pb.ExtentClaim{Extent: extent, File: 1}, block.NewRun(block.GetID(extent), data)
}

func (test *diskTest) putSequence(sequence uint64) error {
	claim, run := makeDiskTestExtent(sequence)
	return test.Put(claim, run, PutOptions{})
}

// putRange puts the sequences [first, end), and returns them by the index of their disk.
func (test *diskTest) putRange(first, end uint64) map[int][]uint64 {
	test.t.Helper()
	byDisk := map[int][]uint64{}
	for sequence := first; sequence < end; sequence++ {
		requireError(test.t, test.putSequence(sequence), nil)
		index := slices.Index(test.config.Disks, test.getDisk(getDiskNumber(test.getRow(sequence).Segment)).directory)
		byDisk[index] = append(byDisk[index], sequence)
	}
	return byDisk
}

func (test *diskTest) getRow(sequence uint64) *pb.ExtentReplica {
	test.t.Helper()
	replica, err := test.GetReplica(block.ID{Mount: 1, Sequence: sequence})
	requireError(test.t, err, nil)
	return replica
}

// listLostSequences returns those of [first, end) that are not durable. It requires that they are queued and read as corrupt, and that the others are readable.
func (test *diskTest) listLostSequences(first, end uint64) (lost []uint64) {
	test.t.Helper()
	queued, err := test.ListRepairs(1 << 20)
	requireError(test.t, err, nil)
	for sequence := first; sequence < end; sequence++ {
		claim, expected := makeDiskTestExtent(sequence)
		isDurable, run := IsDurable(test.getRow(sequence)), block.NewEmptyRun(expected.GetRange(), make([]byte, len(expected.Data)))
		err := test.Read(claim.Extent, run)
		isCorrect := err == nil && slices.Equal(run.Data, expected.Data)
		if isDurable && !isCorrect || !isDurable && (!isCorrect && !errors.Is(err, block.ErrCorrupt) || !slices.Contains(queued, block.GetID(claim.Extent))) {
			test.t.Fatalf("extent %d: isDurable is %v, the read returns %v, and the repair queue is %v", sequence, isDurable, err, queued)
		}
		if !isDurable {
			lost = append(lost, sequence)
		}
	}
	return lost
}

func (test *diskTest) requireLost(end uint64, expected []uint64) {
	test.t.Helper()
	if lost := test.listLostSequences(0, end); !slices.Equal(lost, expected) {
		test.t.Fatalf("the lost extents are %v, expected %v; the disks are %+v", lost, expected, test.ListDisks())
	}
}

func (test *diskTest) requireProblem(index int, expected string) {
	test.t.Helper()
	if problem := test.ListDisks()[index].Problem; (problem == nil) != (expected == "") || !strings.Contains(fmt.Sprint(problem), expected) {
		test.t.Fatalf("the problem of disk %d is %v, expected %q", index, problem, expected)
	}
}

func replaceDirectory(path, replacement string) error {
	return errors.Join(os.RemoveAll(path), os.Rename(replacement, path))
}

func TestFailedDiskCostsOnlyItsReplicas(t *testing.T) {
	t.Parallel()
	for _, failsOnlyWrites := range []bool{false, true} {
		test := startDiskTest(t)
		byDisk := test.putRange(0, 100)
		test.failsOnlyWrites.Store(failsOnlyWrites)
		test.brokenPath.Store(&test.config.Disks[1])
		if later := test.putRange(100, 200); len(later[1]) > 0 || len(byDisk[1]) == 0 {
			t.Fatalf("disk 1 took %v before its failure and %v after it", byDisk[1], later[1])
		}
		if !test.HasUnqueuedRepairs() {
			t.Error("HasUnqueuedRepairs is false before QueueOfflineReplicas")
		}
		test.maintainDisks()
		test.requireProblem(1, "input/output error")
		test.requireLost(200, byDisk[1])

		test.brokenPath.Store(nil)
		requireError(t, os.RemoveAll(test.config.Disks[1]), nil)
		test.maintainDisks()
		test.requireProblem(1, "")
		test.requireLost(200, byDisk[1])
		for _, sequence := range byDisk[1] {
			requireError(t, test.putSequence(sequence), nil)
		}
		test.maintainDisks()
		if test.requireLost(200, nil); test.GetOfflineBytes() != 0 || len(test.getDiskRows()) != 3 {
			t.Fatalf("%d bytes are offline and the index has the disks %v, expected 0 and three", test.GetOfflineBytes(), test.getDiskRows())
		}
	}
}

func TestDisksAreRecognisedInAnySlot(t *testing.T) {
	t.Parallel()
	test := startDiskTest(t)
	byDisk := test.putRange(0, 100)
	first, second, spare := test.getMountPoint(0), test.getMountPoint(1), filepath.Join(t.TempDir(), "spare")
	requireError(t, os.Rename(first, spare), nil)
	test.maintainDisks()
	test.requireLost(100, byDisk[0])
	requireError(t, errors.Join(os.Rename(second, first), os.Rename(spare, second)), nil)
	test.maintainDisks()
	test.requireLost(100, nil)

	test.restartStore(func() error { return errors.Join(os.RemoveAll(second), os.CopyFS(second, os.DirFS(first))) })
	test.maintainDisks()
	test.requireProblem(1, "it is a copy of the disk in")
	test.requireLost(100, byDisk[0])
}

func TestDiskOfAnotherNodeIsLeftUnchanged(t *testing.T) {
	t.Parallel()
	test, other := startDiskTest(t), startDiskTest(t)
	other.config.Owner = "node 2"
	other.restartStore(func() error { return nil })
	byDisk := test.putRange(0, 100)
	other.putRange(0, 100)
	exchangeDisks := func() {
		spare := filepath.Join(t.TempDir(), "spare")
		requireError(t, errors.Join(os.Rename(test.getMountPoint(2), spare), os.Rename(other.getMountPoint(2), test.getMountPoint(2)), os.Rename(spare, other.getMountPoint(2))), nil)
		test.maintainDisks()
		other.maintainDisks()
	}
	exchangeDisks()
	test.requireProblem(2, "it belongs to node 2, not to node 1")
	test.requireLost(100, byDisk[2])
	exchangeDisks()
	test.requireLost(100, nil)
	other.requireLost(100, nil)
}

func TestOldDiskLacksOnlyItsLaterReplicas(t *testing.T) {
	t.Parallel()
	for _, isRunning := range []bool{false, true} {
		test, backup := startDiskTest(t), filepath.Join(t.TempDir(), "backup")
		test.putRange(0, 100)
		requireError(t, os.CopyFS(backup, os.DirFS(test.getMountPoint(0))), nil)
		later := test.putRange(100, 200)
		if isRunning {
			requireError(t, errors.Join(os.Rename(test.getMountPoint(0), backup+".new"), os.Rename(backup, test.getMountPoint(0))), nil)
		} else {
			test.restartStore(func() error { return replaceDirectory(test.getMountPoint(0), backup) })
		}
		test.maintainDisks()
		test.requireProblem(0, "")
		test.requireLost(200, later[0])
	}
}

func (test *diskTest) freeSequence(sequence uint64) {
	test.t.Helper()
	claim, _ := makeDiskTestExtent(sequence)
	audit, err := test.BeginAudit([]*pb.ExtentClaim{claim})
	requireError(test.t, err, nil)
	_, err = audit.Finish([]pb.ExtentVerdict{pb.ExtentVerdict_EXTENT_VERDICT_FREE})
	requireError(test.t, err, nil)
}

func TestDisksAreImportedIntoAnEmptyOrOldIndex(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		test, backup := startDiskTest(t), filepath.Join(t.TempDir(), "backup")
		test.putRange(200, 250) // These become holes before the others.
		test.putRange(0, 100)
		test.restartStore(func() error { return os.CopyFS(backup, os.DirFS(test.config.Directory)) })
		for sequence := uint64(100); sequence < 150; sequence++ {
			requireError(t, errors.Join(test.putSequence(sequence+200), test.putSequence(sequence)), nil)
			test.freeSequence(sequence + 100)
			test.freeSequence(sequence + 200)
		}
		test.maintainDisks()
		test.restartStore(func() error {
			if isEmpty {
				return os.RemoveAll(test.config.Directory)
			}
			return replaceDirectory(test.config.Directory, backup)
		})
		test.maintainDisks()
		test.requireLost(150, nil)
		// The old index names these, but their bytes have been deallocated.
		for sequence := uint64(200); sequence < 250; sequence++ {
			if replica, _ := test.GetReplica(block.ID{Mount: 1, Sequence: sequence}); IsDurable(replica) {
				t.Fatalf("the freed extent %d counts as durable", sequence)
			}
		}
	}
}

// TestSeededDiskFaults changes disks and the index at random. A stored extent is never absent unless the index was lost, and never durable unless it is readable.
func TestSeededDiskFaults(t *testing.T) {
	t.Parallel()
	for seed := range *diskSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			test, random, end := startDiskTest(t), rand.New(rand.NewPCG(seed, 0)), uint64(0)
			// spares are removed disks and copies of disks, which return to any slot.
			spares, spareDirectory := []string{}, t.TempDir()
			for step := range 40 {
				index, spare := random.IntN(3), filepath.Join(spareDirectory, fmt.Sprint(step))
				change, path := func() error { return nil }, test.getMountPoint(index)
				switch fault := random.IntN(7); {
				case fault == 0:
					change = func() error { return errors.Join(os.Rename(path, spare), os.Mkdir(path, 0o700)) }
					spares = append(spares, spare)
				case fault == 1:
					change = func() error { return os.CopyFS(spare, os.DirFS(path)) }
					spares = append(spares, spare)
				case fault <= 3 && len(spares) > 0:
					chosen := random.IntN(len(spares))
					returned := spares[chosen]
					change, spares[chosen] = func() error { return errors.Join(os.Rename(path, spare), os.Rename(returned, path)) }, spare
				case fault == 4:
					test.failsOnlyWrites.Store(random.IntN(2) == 0)
					test.brokenPath.Store(&test.config.Disks[index])
				case fault == 5:
					test.brokenPath.Store(nil)
				}
				if random.IntN(3) == 0 {
					test.restartStore(change)
				} else {
					requireError(t, change(), nil)
				}
				for range 5 {
					if err := test.putSequence(end); !errors.Is(err, extentrpc.ErrNoSpace) {
						requireError(t, err, nil)
						end++
					}
				}
				test.maintainDisks()
				for _, sequence := range test.listLostSequences(0, end) {
					if random.IntN(2) == 0 {
						if err := test.putSequence(sequence); !errors.Is(err, extentrpc.ErrNoSpace) {
							requireError(t, err, nil)
						}
					}
				}
			}
		})
	}
}
