package filebuffer

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// testFile is a buffer with an owner and an extent store in memory.
type testFile struct {
	buffer       Buffer
	base         *pb.Inode
	inline       []byte
	uploads      []Upload
	stored       map[*pb.Extent][]byte
	lastSequence uint64
}

func newTestFile(inline []byte) *testFile {
	return &testFile{base: &pb.Inode{Size: uint64(len(inline))}, inline: inline, stored: map[*pb.Extent][]byte{}}
}

func (file *testFile) writeBytes(data []byte, offset uint64) {
	file.uploads = append(file.uploads, file.buffer.Write(data, offset, 1, func() *pb.Extent {
		file.lastSequence++
		return &pb.Extent{Sequence: file.lastSequence}
	})...)
}

func (file *testFile) finishUploads() {
	for _, upload := range file.uploads {
		file.stored[upload.Extent] = bytes.Clone(upload.Data[:upload.Extent.Length])
		file.buffer.MarkStored(upload.Extent)
	}
	file.uploads = nil
}

func (file *testFile) readBytes(offset uint64, length int) []byte {
	output := bytes.Repeat([]byte{0xff}, length)
	length, stored := file.buffer.Read(file.base, file.inline, output, offset)
	for _, slice := range stored {
		copy(output[slice.FileOffset-offset:], file.stored[slice.Extent][slice.ExtentOffset:][:slice.Length])
	}
	return output[:length]
}

func (file *testFile) commitBuffer() {
	for _, region := range file.buffer.ListFragmentedRanges(file.base) {
		file.writeBytes(file.readBytes(region.Start, int(region.End-region.Start)), region.Start)
	}
	file.uploads = append(file.uploads, file.buffer.Seal()...)
	file.finishUploads()
	change := file.buffer.BuildChange(file.base)
	file.base, file.buffer = &pb.Inode{Size: change.Size, Slices: fragment.OverlaySlices(file.base.Slices, change.Slices)}, Buffer{}
}

func TestBufferMatchesByteArray(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		unit := rapid.SampledFrom([]int{1, 1, 1, 50_001}).Draw(t, "unit")
		drawRange := func(t *rapid.T) (int, int) {
			return unit * rapid.IntRange(0, 40).Draw(t, "offset"), unit * rapid.IntRange(1, 20).Draw(t, "length")
		}
		model := []byte("inline")
		file, writeCount := newTestFile(bytes.Clone(model)), 0
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				offset, length := drawRange(t)
				writeCount++
				data := bytes.Repeat([]byte{byte(writeCount), 1, 2, 3, 4, 5, 6}, length/7+1)[:length]
				file.writeBytes(data, uint64(offset))
				model = append(model, make([]byte, max(offset+length-len(model), 0))...)
				copy(model[offset:], data)
			},
			"read": func(t *rapid.T) {
				offset, length := drawRange(t)
				if !bytes.Equal(file.readBytes(uint64(offset), length), model[min(offset, len(model)):min(offset+length, len(model))]) {
					t.Fatalf("%d bytes at offset %d differ from the model", length, offset)
				}
			},
			"upload": func(*rapid.T) { file.finishUploads() },
			"commit": func(*rapid.T) { file.commitBuffer() },
		})
		if file.commitBuffer(); !bytes.Equal(file.readBytes(0, len(model)+1), model) {
			t.Fatal("the committed file differs from the model")
		}
	})
}

func TestWritesShareExtentsAndSlices(t *testing.T) {
	file := newTestFile(nil)
	for index := range uint64(1000) {
		file.writeBytes(make([]byte, 100), index*100)
		file.writeBytes(make([]byte, 10), 0)
	}
	file.writeBytes(make([]byte, 5), 1<<40)
	if file.buffer.GetSliceCount() != 2 || file.lastSequence != 1 || file.buffer.GetResidentBytes() != 100_005 {
		t.Errorf("got %d slices, %d extents and %d resident bytes, expected 2, 1 and 100005",
			file.buffer.GetSliceCount(), file.lastSequence, file.buffer.GetResidentBytes())
	}
}

func TestCommittedAppendsAreCompacted(t *testing.T) {
	file, record := newTestFile(nil), make([]byte, 200)
	const recordCount = 10_000
	for range recordCount {
		file.writeBytes(record, file.base.Size)
		if file.commitBuffer(); len(file.base.Slices) > 2*maxSmallSlices {
			t.Fatalf("a file of %d bytes has %d slices", file.base.Size, len(file.base.Slices))
		}
	}
	storedBytes := 0
	for _, data := range file.stored {
		storedBytes += len(data)
	}
	if limit := recordCount * (len(record) + smallSliceLength/maxSmallSlices); storedBytes > limit {
		t.Errorf("stored %d bytes, expected at most %d", storedBytes, limit)
	}
}
