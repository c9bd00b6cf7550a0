package store

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// memoryFileSystem is a FileSystem on an in-memory vfs.FS.
type memoryFileSystem struct{ vfs.FS }

func (fileSystem memoryFileSystem) PunchHoles(path string, ranges []ByteRange) error {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for _, hole := range ranges {
		if _, err := file.WriteAt(make([]byte, hole.Length), hole.Offset); err != nil {
			return err
		}
	}
	return errors.Join(file.Sync(), file.Close())
}

func (memoryFileSystem) StartWriteback(vfs.File, ByteRange) error { return nil }

func (memoryFileSystem) DropCachedPages(vfs.File, ByteRange) {}

func requireError(test testing.TB, actual, expected error) {
	test.Helper()
	if !errors.Is(actual, expected) {
		test.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func newConfig(fileSystem FileSystem, directory string) Config {
	return Config{
		FileSystem: fileSystem, Directory: directory, ShardCount: 1, AttachTimeout: time.Hour,
		Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { panic(err) },
	}
}

func openStore(test testing.TB, config Config) *Store {
	test.Helper()
	store, err := Open(config)
	requireError(test, err, nil)
	return store
}

func openMemoryStore(test testing.TB, disk vfs.FS) *Store {
	config := newConfig(memoryFileSystem{disk}, "/data/extents")
	config.SegmentBytes = 200_000
	return openStore(test, config)
}

// newExtent returns content and a length below 100,000 that depend only on sequence.
func newExtent(sequence uint64) (*pb.ExtentClaim, block.Run) {
	source := rand.NewChaCha8([32]byte{byte(sequence), byte(sequence >> 8)})
	data := make([]byte, 1+source.Uint64()%100_000)
	_, _ = source.Read(data)
	claim := &pb.ExtentClaim{Extent: &pb.Extent{Mount: 1, Sequence: sequence, Length: uint32(len(data))}}
	return claim, block.NewRun(block.GetID(claim.Extent), data)
}

func putExtent(store *Store, sequence uint64) error {
	claim, run := newExtent(sequence)
	return store.Put(claim, run, PutOptions{IsBackground: sequence%3 == 0})
}

func readExtent(store *Store, sequence uint64) error {
	claim, expected := newExtent(sequence)
	actual := block.NewEmptyRun(expected.GetRange(), make([]byte, len(expected.Data)))
	err := store.Read(claim.Extent, actual)
	if err == nil && !bytes.Equal(actual.Data, expected.Data) {
		return errors.New("content differs")
	}
	return err
}

func applyVerdict(store *Store, sequence uint64, verdict pb.ExtentVerdict) error {
	claim, _ := newExtent(sequence)
	audit, err := store.BeginAudit([]*pb.ExtentClaim{claim})
	if err == nil {
		_, err = audit.Finish([]pb.ExtentVerdict{verdict}[:len(audit.Claims)])
	}
	return err
}

func freeExtent(store *Store, sequence uint64) error {
	return applyVerdict(store, sequence, pb.ExtentVerdict_EXTENT_VERDICT_FREE)
}

// listLog returns the sequence numbers of the extents after cursor, and the next cursor.
func listLog(test testing.TB, store *Store, cursor *pb.ExtentLogCursor) ([]uint64, *pb.ExtentLogCursor) {
	page, err := store.ListLog(cursor, 0)
	requireError(test, err, nil)
	var sequences []uint64
	for _, claim := range page.Claims {
		sequences = append(sequences, claim.Extent.Sequence)
	}
	return sequences, page.Cursor
}

// crashModel records which extents have been acknowledged as durable, and not released since.
type crashModel struct {
	mutex     sync.Mutex
	isDurable map[uint64]bool
}

func (model *crashModel) setDurable(sequence uint64, isDurable bool) {
	model.mutex.Lock()
	defer model.mutex.Unlock()
	model.isDurable[sequence] = isDurable
}

func (model *crashModel) runOperation(store *Store, sequence uint64, operation int) (err error) {
	switch operation {
	case 0:
		model.setDurable(sequence, false)
		return errors.Join(freeExtent(store, sequence), store.Reclaim())
	case 1:
		model.setDurable(sequence, false)
		return applyVerdict(store, sequence, pb.ExtentVerdict_EXTENT_VERDICT_CACHE)
	case 2:
		claim, _ := newExtent(sequence)
		isTouched, err := store.Touch([]*pb.ExtentClaim{claim})
		if isTouched[0] {
			model.setDurable(sequence, true)
		}
		return err
	case 3:
		return errors.Join(store.EvictOldestDemoted(false), store.Reclaim())
	default:
		defer model.setDurable(sequence, true)
		return putExtent(store, sequence)
	}
}

const crashExtentCount = 24

// runUntilCrash runs concurrent operations, and returns the disk and the model at one instant of them.
func (model *crashModel) runUntilCrash(t *testing.T, store *Store, disk *vfs.MemFS, random *rand.Rand) (crashed *vfs.MemFS, next *crashModel) {
	const workerCount = 4
	var workers sync.WaitGroup
	crashStep, unsyncedPercent := random.IntN(12), []int{0, 50, 100}[random.IntN(3)]
	for worker := range uint64(workerCount) {
		random := rand.New(rand.NewPCG(random.Uint64(), worker))
		workers.Go(func() {
			for step := range 16 {
				if worker == 0 && step == crashStep {
					model.mutex.Lock()
					crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: random})
					next = &crashModel{isDurable: maps.Clone(model.isDurable)}
					model.mutex.Unlock()
				}
				if err := model.runOperation(store, random.Uint64N(crashExtentCount/workerCount)*workerCount+worker, random.IntN(8)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	return crashed, next
}

func TestPowerLossKeepsAcknowledgedExtents(t *testing.T) {
	for seed := range uint64(8) {
		random, disk, model := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), &crashModel{isDurable: map[uint64]bool{}}
		store := openMemoryStore(t, disk)
		for range 4 {
			disk, model = model.runUntilCrash(t, store, disk, random)
			requireError(t, store.Close(), nil)
			store = openMemoryStore(t, disk)
			logged, _ := listLog(t, store, &pb.ExtentLogCursor{})
			for sequence := range uint64(crashExtentCount) {
				err := readExtent(store, sequence)
				if model.isDurable[sequence] && (err != nil || !slices.Contains(logged, sequence)) || err != nil && !errors.Is(err, ErrNotFound) {
					t.Fatalf("seed %d, extent %d: acknowledged %v, read error %v, log %v", seed, sequence, model.isDurable[sequence], err, logged)
				}
			}
		}
		requireEmptyAfterFree(t, store, disk)
	}
}

// requireEmptyAfterFree checks that crashes have leaked neither counters nor segments. It closes store.
func requireEmptyAfterFree(t *testing.T, store *Store, disk vfs.FS) {
	for sequence := range uint64(crashExtentCount) {
		requireError(t, freeExtent(store, sequence), nil)
	}
	requireError(t, store.Reclaim(), nil)
	segments, err := disk.List(store.getSegmentDirectory(store.config.Directory))
	if state := store.GetState(); err != nil || len(segments) > 0 || state.ReplicaCount|state.ReplicaBytes|state.DemotedBytes != 0 {
		t.Fatalf("an empty store has segments %v and state %v; error %v", segments, state, err)
	}
	requireError(t, store.Close(), nil)
}

func TestPromotionSurvivesPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openMemoryStore(t, disk)
	defer store.Close()
	requireError(t, errors.Join(putExtent(store, 1), applyVerdict(store, 1, pb.ExtentVerdict_EXTENT_VERDICT_CACHE), store.Checkpoint()), nil)
	claim, _ := newExtent(1)
	_, err := store.Touch([]*pb.ExtentClaim{claim})
	requireError(t, err, nil)
	recovered := openMemoryStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer recovered.Close()
	if replica, err := recovered.GetReplica(block.GetID(claim.Extent)); !IsDurable(replica) {
		t.Fatalf("the touched replica is %v, expected a durable one; error %v", replica, err)
	}
}

func TestReplayedRecordSurvivesPowerLoss(t *testing.T) {
	// The process stops between the write and the fsync of a record, and the page cache keeps it.
	disk := vfs.NewCrashableMem()
	store, shouldFail := openFaultyStore(t, disk, errorfs.OpFileSyncData, syscall.EIO)
	store.config.OnFatalError = func(error) {}
	shouldFail.Store(true)
	requireError(t, putExtent(store, 1), syscall.EIO)
	requireError(t, store.Close(), syscall.EIO)

	restarted := openMemoryStore(t, disk)
	defer restarted.Close()
	recovered := openMemoryStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer recovered.Close()
	requireError(t, errors.Join(readExtent(restarted, 1), readExtent(recovered, 1)), nil)
}

func TestCursorSurvivesRestartAndOldDisk(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openMemoryStore(t, disk)
	requireError(t, errors.Join(putExtent(store, 1), store.Checkpoint()), nil)
	oldDisk := disk.CrashClone(vfs.CrashCloneCfg{})
	requireError(t, errors.Join(putExtent(store, 2), putExtent(store, 3)), nil)
	_, cursor := listLog(t, store, &pb.ExtentLogCursor{})
	requireError(t, store.Close(), nil)
	for name, disk := range map[string]vfs.FS{"same disk": disk, "old disk": oldDisk, "empty disk": vfs.NewMem()} {
		store := openMemoryStore(t, disk)
		requireError(t, putExtent(store, 4), nil)
		if listed, _ := listLog(t, store, cursor); !slices.Equal(listed, []uint64{4}) {
			t.Errorf("%s: the log after the cursor is %v, expected [4]", name, listed)
		}
		requireError(t, store.Close(), nil)
	}
}

func TestListLogWithholdsRecentEntries(t *testing.T) {
	store := openMemoryStore(t, vfs.NewMem())
	defer store.Close()
	requireError(t, putExtent(store, 1), nil)
	page, err := store.ListLog(&pb.ExtentLogCursor{}, time.Hour)
	requireError(t, err, nil)
	if later, _ := listLog(t, store, page.Cursor); len(page.Claims) != 0 || len(later) != 1 {
		t.Fatalf("listed %v and then %v, expected nothing and then one extent", page.Claims, later)
	}
}

func TestScanResumesAfterRestart(t *testing.T) {
	disk := vfs.NewMem()
	store := openMemoryStore(t, disk)
	requireError(t, errors.Join(putExtent(store, 1), putExtent(store, 2), putExtent(store, 3)), nil)
	for _, expected := range []uint64{1, 3, 1} {
		claims, err := store.ScanClaims(ScanScrub, 2)
		requireError(t, errors.Join(err, store.Close()), nil)
		if claims[0].Extent.Sequence != expected {
			t.Fatalf("the scan returned %v, expected it to start at %d", claims, expected)
		}
		store = openMemoryStore(t, disk)
	}
	requireError(t, store.Close(), nil)
}

// openFaultyStore returns a store whose next segment operation of kind fails once the flag is set.
func openFaultyStore(t *testing.T, disk vfs.FS, kind errorfs.OpKind, injected error) (*Store, *atomic.Bool) {
	shouldFail := &atomic.Bool{}
	return openMemoryStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.Contains(operation.Path, "segments/") && shouldFail.Swap(false) {
			return injected
		}
		return nil
	}))), shouldFail
}

func TestFailedWriteLosesNothing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store, shouldFail := openFaultyStore(t, disk, errorfs.OpFileWriteAt, syscall.ENOSPC)
	defer store.Close()
	requireError(t, putExtent(store, 1), nil)
	shouldFail.Store(true)
	requireError(t, putExtent(store, 2), syscall.ENOSPC)
	requireError(t, putExtent(store, 4), nil)
	recovered := openMemoryStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer recovered.Close()
	requireError(t, errors.Join(readExtent(recovered, 1), readExtent(recovered, 4)), nil)
	requireError(t, readExtent(recovered, 2), ErrNotFound)
}

func TestFailedFsyncIsFatal(t *testing.T) {
	store, shouldFail := openFaultyStore(t, vfs.NewMem(), errorfs.OpFileSyncData, syscall.EIO)
	var fatalErr error
	store.config.OnFatalError = func(err error) { fatalErr = err }
	shouldFail.Store(true)
	requireError(t, putExtent(store, 1), syscall.EIO)
	requireError(t, fatalErr, syscall.EIO)
	requireError(t, putExtent(store, 2), syscall.EIO)
	requireError(t, readExtent(store, 1), ErrNotFound)
	requireError(t, store.Close(), syscall.EIO)
}

// dropRecorder sums the lengths that are passed to DropCachedPages.
type dropRecorder struct {
	memoryFileSystem
	byteCount *int64
}

func (recorder dropRecorder) DropCachedPages(_ vfs.File, clean ByteRange) {
	*recorder.byteCount += clean.Length
}

func TestOnlyLargeSecondaryReplicasLeaveThePageCache(t *testing.T) {
	var droppedBytes int64
	store := openStore(t, newConfig(dropRecorder{memoryFileSystem{vfs.NewMem()}, &droppedBytes}, "/extents"))
	defer store.Close()
	const largeLength = 2 * maxSmallLength
	for index, put := range []struct {
		length        uint32
		isSecondary   bool
		expectedBytes int64
	}{{largeLength, false, 0}, {maxSmallLength, true, 0}, {largeLength, true, largeLength + recordAlignment}} {
		claim := &pb.ExtentClaim{Extent: &pb.Extent{Mount: 1, Sequence: uint64(index), Length: put.length}}
		requireError(t, store.Put(claim, block.NewRun(block.GetID(claim.Extent), make([]byte, put.length)), PutOptions{IsSecondary: put.isSecondary}), nil)
		if droppedBytes != put.expectedBytes {
			t.Errorf("%d bytes left the page cache after the put %+v", droppedBytes, put)
		}
	}
}

func TestOpenRefusesOtherShardCount(t *testing.T) {
	config := newConfig(memoryFileSystem{vfs.NewMem()}, "/data")
	requireError(t, openStore(t, config).Close(), nil)
	config.ShardCount = 2
	if _, err := Open(config); err == nil || !strings.Contains(err.Error(), "shard count is 1") {
		t.Fatalf("error is %v, expected it to name the stored shard count", err)
	}
}

func getAllocatedBytes(test testing.TB, directory string) (allocatedBytes int64) {
	requireError(test, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			allocatedBytes += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
		return err
	}), nil)
	return allocatedBytes
}

func TestReclaimPunchesHoles(t *testing.T) {
	store := openStore(t, newConfig(NewLocalFileSystem(nil), t.TempDir()))
	defer store.Close()
	for sequence := range uint64(40) {
		requireError(t, putExtent(store, sequence), nil)
	}
	before, replicaBytes := getAllocatedBytes(t, store.getSegmentDirectory(store.config.Directory)), store.GetState().ReplicaBytes
	for sequence := uint64(0); sequence < 40; sequence += 2 {
		requireError(t, freeExtent(store, sequence), nil)
	}
	requireError(t, store.Reclaim(), nil)
	reclaimed, freed := before-getAllocatedBytes(t, store.getSegmentDirectory(store.config.Directory)), replicaBytes-store.GetState().ReplicaBytes
	if reclaimed < freed*9/10 {
		t.Errorf("reclaimed %d of %d freed bytes", reclaimed, freed)
	}
	for sequence := uint64(1); sequence < 40; sequence += 2 {
		requireError(t, readExtent(store, sequence), nil)
	}
}

func FuzzReadRecord(f *testing.F) {
	claim := &pb.ExtentClaim{Extent: &pb.Extent{Length: 4}}
	header, err := encodeHeader(&pb.ExtentRecordHeader{Claim: claim, Checksums: block.NewRun(block.ID{}, []byte("data")).Checksums})
	requireError(f, err, nil)
	f.Add(append(header, "data"...))
	f.Fuzz(func(t *testing.T, segment []byte) {
		replica, err := readRecord(bytes.NewReader(segment), 1, 0)
		if err != nil {
			requireError(t, err, errInvalidRecord)
		} else if length := int(replica.HeaderLength + replica.Claim.Extent.Length); length > len(segment) {
			t.Fatalf("accepted a record of %d bytes in a segment of %d", length, len(segment))
		}
	})
}
