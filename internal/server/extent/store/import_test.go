package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

func TestImportReportsDamagedDataAndKeepsUnparsedBytes(t *testing.T) {
	t.Parallel()
	memory := vfs.NewMem()
	test := newFaultyFileSystem(memory).openStore(t)
	sequences := test.putRange(0, 10)[0]
	headerDamaged, dataDamaged := test.getRow(sequences[0]), test.getRow(sequences[1])
	invertByte(t, memory, test.getSegmentPath(headerDamaged.Segment), headerDamaged.RecordOffset+headerPrefixLength)
	invertByte(t, memory, test.getSegmentPath(dataDamaged.Segment), getDataEnd(dataDamaged)-1)
	test.restartStore(func() error { return memory.RemoveAll("/index") })
	defer func() { requireError(t, test.Close(), nil) }()
	test.maintainDisks()
	if lost := test.listLostSequences(sequences[0]+1, 10); !slices.Equal(lost, sequences[1:2]) {
		t.Fatalf("the damaged extents are %v, expected %v", lost, sequences[1:2])
	}
	importedSegment := test.getRow(sequences[1]).Segment
	path := test.getSegmentPath(importedSegment)
	for _, sequence := range sequences[1:] {
		test.freeSequence(sequence)
	}
	test.maintainDisks()
	// A program of format 4 deletes a sealed segment whose live count is 0.
	var liveCount rows.Number
	if _, err := rows.Get(test.index, rows.MakeKey(prefixLiveCount, importedSegment), &liveCount); err != nil || liveCount == 0 {
		t.Fatalf("the segment with unparsed bytes has the live count %d and the error %v, expected a positive count", liveCount, err)
	}
	invertByte(t, memory, path, headerDamaged.RecordOffset+headerPrefixLength)
	test.restartStore(func() error { return nil })
	test.maintainDisks()
	requireError(t, test.readSequence(sequences[0]), nil)
	requireError(t, test.readSequence(sequences[2]), ErrNotFound)
}

func TestSnapshotOfTheIndexFromTheLastRunCostsNoReplica(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	test := newFaultyFileSystem(memory).openStore(t)
	test.putRange(0, 20)
	requireError(t, test.SyncIndex(), nil)
	snapshot := memory.CrashClone(vfs.CrashCloneCfg{})
	test.putRange(20, 120)
	test.freeSequence(0)
	test.maintainDisks()
	test.restartStore(func() error {
		err := memory.RemoveAll("/index")
		_, cloneErr := vfs.Clone(snapshot, memory, "/index", "/index")
		return errors.Join(err, cloneErr)
	})
	defer func() { requireError(t, test.Close(), nil) }()
	test.putRange(120, 140)
	test.maintainDisks()
	if lost := test.listLostSequences(0, 140); !slices.Equal(lost, []uint64{0}) {
		t.Fatalf("the extents %v are not durable, expected only the freed extent 0", lost)
	}
}

func TestReplayTakesNoUserDataForARecord(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	store := openMemoryStore(t, memory)
	defer store.Close()
	innerClaim, innerRun := newExtent(7)
	innerHeader, err := encodeHeader(&pb.ExtentRecordHeader{Claim: innerClaim, Checksums: innerRun.Checksums})
	requireError(t, err, nil)
	data := make([]byte, 3*block.Size)
	claim := &pb.ExtentClaim{Extent: &pb.Extent{Mount: 2, Length: uint32(len(data))}}
	header, err := encodeHeader(&pb.ExtentRecordHeader{Claim: claim, Checksums: block.NewRun(block.ID{}, data).Checksums, SegmentKey: 1})
	requireError(t, err, nil)
	copy(data[recordAlignment-len(header):], slices.Concat(innerHeader, innerRun.Data))
	requireError(t, errors.Join(store.Put(claim, block.NewRun(block.GetID(claim.Extent), data), PutOptions{}), putExtent(store, 1)), nil)
	memory = memory.CrashClone(vfs.CrashCloneCfg{})
	invertByte(t, memory, store.getSegmentPath(1), headerPrefixLength)

	recovered := openMemoryStore(t, memory)
	defer recovered.Close()
	requireError(t, readExtent(recovered, 1), nil)
	requireError(t, readExtent(recovered, 7), ErrNotFound)
}

func TestReplayIsRepeatedAfterAFailedRead(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	test := newFaultyFileSystem(memory).openStore(t)
	test.putRange(0, 6)
	memory = memory.CrashClone(vfs.CrashCloneCfg{})
	requireError(t, test.Close(), nil)
	for failedCall, callCount := 1, 1; failedCall <= callCount; failedCall++ {
		faulty := newFaultyFileSystem(memory.CrashClone(vfs.CrashCloneCfg{}))
		faulty.failedCall = failedCall
		test = faulty.openStore(t)
		callCount = max(callCount, faulty.callCount)
		test.restartStore(func() error { faulty.failedCall = 0; return nil })
		for sequence := range uint64(6) {
			requireError(t, test.readSequence(sequence), nil)
		}
		requireError(t, test.Close(), nil)
	}
}

// mountTable gives each directory with a file "device" and all below it another device number.
type mountTable struct{ FileSystem }

func (table mountTable) Stat(path string) (vfs.FileInfo, error) {
	info, err := table.FileSystem.Stat(path)
	for path = filepath.Clean(path); err == nil && path != "/"; path = filepath.Dir(path) {
		var marker fs.FileInfo
		if marker, _ = os.Stat(filepath.Join(path, "device")); marker != nil {
			info.Sys().(*syscall.Stat_t).Dev = getFileID(marker).inode
			break
		}
	}
	return info, err
}

func mountDisk(mountPoint string) error {
	return errors.Join(os.MkdirAll(mountPoint, 0o700), os.WriteFile(filepath.Join(mountPoint, "device"), nil, 0o600))
}

func TestEmptyMountPointIsNoDisk(t *testing.T) {
	t.Parallel()
	test := startDiskTest(t)
	first, second, spare := test.getMountPoint(0), test.getMountPoint(1), filepath.Join(t.TempDir(), "spare")
	test.restartStore(func() error {
		test.config.FileSystem, test.config.DiskFileSystem = mountTable{test.config.FileSystem}, mountTable{test.config.DiskFileSystem}
		return errors.Join(mountDisk(filepath.Dir(first)), mountDisk(first), mountDisk(second))
	})
	test.restartStore(func() error {
		return errors.Join(os.Rename(first, spare), os.Rename(second, first), os.Mkdir(second, 0o700))
	})
	for range 2 {
		test.maintainDisks()
		test.requireProblem(0, "")
		test.requireProblem(1, "no file system is mounted at \""+second+"\"")
		test.restartStore(func() error { return nil })
	}
	requireError(t, mountDisk(second), nil)
	test.maintainDisks()
	test.requireProblem(1, "")
}

func TestDiskWithoutRecordedMountDepthIsReplaced(t *testing.T) {
	t.Parallel()
	test, rootDirectory := startDiskTest(t), t.TempDir()
	mountPoint := filepath.Join(rootDirectory, "disk")
	directory := filepath.Join(mountPoint, "roamfs", "extents")
	test.restartStore(func() error {
		test.config.FileSystem, test.config.DiskFileSystem = mountTable{test.config.FileSystem}, mountTable{test.config.DiskFileSystem}
		test.config.Disks = append(test.config.Disks, directory)
		return mountDisk(mountPoint)
	})
	test.requireProblem(3, "")
	requireError(t, test.updateIndex(func(update *indexUpdate) { update.DeleteRow(makeMountDepthKey(directory)) }), nil)
	test.restartStore(func() error { return os.RemoveAll(mountPoint) })
	if test.isOnRootFileSystem(rootDirectory) {
		test.requireProblem(3, "no file system is mounted at")
	}
	requireError(t, mountDisk(mountPoint), nil)
	test.maintainDisks()
	test.requireProblem(3, "")
}

func TestUnmountedTargetOfFstabIsNoDisk(t *testing.T) {
	t.Parallel()
	test, mountPoint := startDiskTest(t), filepath.Join(t.TempDir(), "new disk")
	test.restartStore(func() error {
		test.config.Disks, test.config.FstabPath = append(test.config.Disks, filepath.Join(mountPoint, "extents")), filepath.Join(t.TempDir(), "fstab")
		return os.WriteFile(test.config.FstabPath, []byte("/dev/a / ext4\n/dev/b "+strings.ReplaceAll(mountPoint, " ", `\040`)+" ext4 nofail\n"), 0o600)
	})
	test.requireProblem(3, "no file system is mounted at \""+mountPoint+"\"")
}

func TestUnmountedTargetOfAMountUnitIsNoDisk(t *testing.T) {
	t.Parallel()
	test, mountPoint, configDirectory := startDiskTest(t), filepath.Join(t.TempDir(), "new disk"), t.TempDir()
	test.restartStore(func() error {
		test.config.Disks, test.config.FstabPath = append(test.config.Disks, filepath.Join(mountPoint, "extents")), filepath.Join(configDirectory, "fstab")
		unitDirectory := filepath.Join(configDirectory, "systemd/system")
		return errors.Join(os.MkdirAll(unitDirectory, 0o700), os.WriteFile(unitDirectory+"/disk.mount", []byte("[Mount]\nWhere="+mountPoint+"\n"), 0o600))
	})
	test.requireProblem(3, "disk.mount lists")
}
