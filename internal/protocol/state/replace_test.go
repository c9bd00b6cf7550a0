package state

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// numberedFile is a file in which each written byte has a unique number, and each hole has 0.
type numberedFile struct {
	inode      *pb.Inode
	extents    [][]uint32
	lastNumber uint32
}

const numberedFileSize = 1 << 17

func (file *numberedFile) addExtent(numbers []uint32) *pb.Extent {
	file.extents = append(file.extents, numbers)
	return &pb.Extent{Sequence: uint64(len(file.extents) - 1), Length: uint32(len(numbers)), Site: 1}
}

func (file *numberedFile) writeRange(offset, length int) {
	numbers := make([]uint32, length)
	for index := range numbers {
		file.lastNumber++
		numbers[index] = file.lastNumber
	}
	written := &pb.Slice{FileOffset: uint64(offset), Length: uint32(length), Extent: file.addExtent(numbers)}
	file.inode.Slices = fragment.OverlaySlices(file.inode.Slices, []*pb.Slice{written})
}

func (file *numberedFile) writeRandomly(random *rand.Rand, count int) {
	for range count {
		length := 1 + random.IntN(1<<random.IntN(18))
		file.writeRange(random.IntN(numberedFileSize-length+1), length)
	}
}

func (file *numberedFile) readSlice(slice *pb.Slice) []uint32 {
	return file.extents[slice.Extent.Sequence][slice.ExtentOffset:][:slice.Length]
}

func (file *numberedFile) readContent() []uint32 {
	content := make([]uint32, numberedFileSize)
	for _, slice := range file.inode.Slices {
		copy(content[slice.FileOffset:], file.readSlice(slice))
	}
	return content
}

// planCompaction stores the copies for a compaction and returns its operations.
func (file *numberedFile) planCompaction() (operations []*pb.ReplaceSlices) {
	for sources := range placement.GroupIntoExtents(placement.SelectCompaction(file.inode.Slices, 1, 50)) {
		var numbers []uint32
		for _, source := range sources {
			numbers = append(numbers, file.readSlice(source)...)
		}
		operations = append(operations, &pb.ReplaceSlices{Sources: sources, Extent: file.addExtent(numbers)})
	}
	return operations
}

func (file *numberedFile) applyCompaction(t *testing.T, operations []*pb.ReplaceSlices) {
	t.Helper()
	expected := file.readContent()
	for _, operation := range operations {
		if err := new(change).replaceSlices(file.inode, operation); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(file.readContent(), expected) {
		t.Fatal("the compaction changed the content")
	}
}

func TestCompactionKeepsConcurrentWritesAndBoundsDeadBytes(t *testing.T) {
	for seed := range uint64(50) {
		random, file := rand.New(rand.NewPCG(seed, 0)), &numberedFile{inode: new(pb.Inode)}
		file.writeRandomly(random, 100)
		operations := file.planCompaction()
		file.writeRandomly(random, 10)
		file.applyCompaction(t, operations)
		file.applyCompaction(t, file.planCompaction())
		var liveBytes, storedBytes uint32
		for _, slice := range file.inode.Slices {
			liveBytes += slice.Length
		}
		for _, extent := range fragment.ListExtents(file.inode.Slices) {
			storedBytes += extent.Length
		}
		if storedBytes > 2*liveBytes+64<<10 || len(file.planCompaction()) > 0 {
			t.Fatalf("seed %d: %d bytes are stored for %d, or the compaction is not finished", seed, storedBytes, liveBytes)
		}
	}
}

func TestCompactionMergesTinySlices(t *testing.T) {
	file := &numberedFile{inode: new(pb.Inode)}
	for index := range 10_000 {
		file.writeRange(10*index, 10)
	}
	if file.applyCompaction(t, file.planCompaction()); len(file.inode.Slices) != 3 {
		t.Errorf("the file has %d slices, expected 3", len(file.inode.Slices))
	}
}

func TestCopyFromAnEarlierEpochIsRejected(t *testing.T) {
	if err := new(change).replaceSlices(&pb.Inode{Epoch: 3}, &pb.ReplaceSlices{Epoch: 1}); !errors.Is(err, errConflict) {
		t.Errorf("the error is %v, expected %v", err, errConflict)
	}
}
