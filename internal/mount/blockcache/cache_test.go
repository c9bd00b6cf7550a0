package blockcache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	testExtentLength = 3<<20 + 1000
)

// testSource serves the same bytes for every extent, shifted by the extent's sequence.
type testSource struct {
	content   []byte
	readBytes atomic.Int64
	isFailing atomic.Bool
	delay     time.Duration
}

func newTestSource() *testSource {
	source := &testSource{content: make([]byte, testExtentLength+100)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(source.content)
	return source
}

func (source *testSource) ReadRange(_ context.Context, _ uint64, read *pb.Extent, offset uint32, length int, _ pb.Class, consume func(int, []byte)) error {
	if time.Sleep(source.delay); source.isFailing.Load() {
		return extentrpc.ErrUnreachable
	}
	data := source.content[read.Sequence:][offset:read.Length][:length]
	consume(length/3, data[length/3:])
	consume(0, data[:length/3])
	source.readBytes.Add(int64(length))
	return nil
}

func (source *testSource) ReadExcerpt(ctx context.Context, file uint64, excerpt *pb.ExtentExcerpt, class pb.Class, consume func([]byte)) error {
	var content []byte
	for start, end := range block.IterateRanges(excerpt.Bounds) {
		part := make([]byte, end-start)
		if err := source.ReadRange(ctx, file, excerpt.Source, start, len(part), class, func(position int, data []byte) { copy(part[position:], data) }); err != nil {
			return err
		}
		content = append(content, part...)
	}
	consume(content)
	return nil
}

func (source *testSource) QueueRead(ctx context.Context, file uint64, read *pb.ExtentRead, _ int64, finish func([]byte, error)) (promote func()) {
	go func() {
		data := make([]byte, extentrpc.GetReadLength(read))
		if read.Excerpt != nil {
			finish(data, source.ReadExcerpt(ctx, file, read.Excerpt, read.Class, func(part []byte) { copy(data, part) }))
		} else {
			finish(data, source.ReadRange(ctx, file, read.Extent, read.FirstBlock*blockLength, len(data), read.Class, func(position int, part []byte) { copy(data[position:], part) }))
		}
	}()
	return func() {}
}

func buildSlices(extentCount int) (slices []*pb.Slice) {
	for index := range uint64(extentCount) {
		slices = append(slices, &pb.Slice{
			FileOffset: index * testExtentLength, Length: testExtentLength, Extent: &pb.Extent{Sequence: index, Length: testExtentLength},
		})
	}
	return slices
}

func readAndVerify(ctx context.Context, cache *Cache, file []*pb.Slice, offset uint64, length int) (isMiss bool, err error) {
	output, slices := make([]byte, length), fragment.ClipSlices(file, offset, offset+uint64(length))
	if isMiss, err = cache.Read(ctx, 0, slices, output, offset, nil); err != nil {
		return isMiss, err
	}
	for _, slice := range slices {
		expected := cache.source.(*testSource).content[slice.Extent.Sequence:][slice.ExtentOffset:][:slice.Length]
		if !bytes.HasPrefix(output[slice.FileOffset-offset:], expected) {
			return isMiss, fmt.Errorf("wrong bytes at file offset %d", slice.FileOffset)
		}
	}
	return isMiss, nil
}

func TestConcurrentReadsDuringEviction(t *testing.T) {
	const maxBytes = 4 << 20
	cache, file := New(t.Context(), newTestSource(), maxBytes), buildSlices(12)
	var group errgroup.Group
	for thread := range uint64(4) {
		group.Go(func() error {
			random := rand.New(rand.NewPCG(1, thread))
			for offset, step := uint64(0), 0; step < 200; step++ {
				if random.IntN(4) == 0 {
					offset = random.Uint64N(4 * testExtentLength)
				}
				length := 1 + random.IntN(1<<random.IntN(22))
				cache.ReadAhead(0, fragment.ClipSlices(file, offset, offset+2*uint64(length)), step%2 == 0)
				if _, err := readAndVerify(context.Background(), cache, file, offset, length); err != nil {
					return err
				}
				offset += uint64(length)
			}
			_, err := readAndVerify(t.Context(), cache, file, 1, 12*testExtentLength-1)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	if cache.usedBytes > maxBytes {
		t.Errorf("the cache has %d bytes, above its limit of %d", cache.usedBytes, maxBytes)
	}
}

func TestVectorKeepsItsBytesDuringEviction(t *testing.T) {
	const sliceCount, sliceLength, gapLength, fileOffset = 2 * maxVectorRuns, 40_000, 7, 1000
	source := newTestSource()
	cache, file := New(t.Context(), source, 2<<20), buildSlices(sliceCount)
	expected := bytes.Repeat([]byte{0xaa}, sliceCount*(gapLength+sliceLength)+gapLength)
	output := bytes.Clone(expected)
	for index, slice := range file {
		position := index*(gapLength+sliceLength) + gapLength
		slice.FileOffset, slice.ExtentOffset, slice.Length = uint64(fileOffset+position), uint32(index*10_001), sliceLength
		copy(expected[position:], source.content[index:][slice.ExtentOffset:][:sliceLength])
	}
	var vector Vector
	if _, err := cache.Read(t.Context(), 0, file, output, fileOffset, &vector); err != nil {
		t.Fatal(err)
	}
	if bytes.Equal(output, expected) {
		t.Error("all bytes were copied into output")
	}
	if _, err := readAndVerify(t.Context(), cache, buildSlices(4), 0, 4*testExtentLength); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(bytes.Join(vector.GetParts(output), nil), expected) {
		t.Error("the parts differ from the slices and the gaps between them")
	}
	vector.Reset()
	if allocatedBytes := cache.frames.mappedBytes - len(cache.frames.unused) - (len(cache.frames.free)+len(cache.frames.released))*frameLength; allocatedBytes > cache.usedBytes {
		t.Errorf("%d bytes of frames are allocated after Reset, but the cache has %d", allocatedBytes, cache.usedBytes)
	}
}

func TestLongStreamIsKeptFromItsSecondPass(t *testing.T) {
	const extentCount, readLength, longStreamLength, maxMemoryWindow = 40, 1 << 20, 64 << 20, 24 << 20
	const fileLength = extentCount * testExtentLength
	cache, file := New(t.Context(), newTestSource(), 64<<30), buildSlices(extentCount)
	readFile := func() (cachedBytes int) {
		for offset := uint64(0); offset < fileLength; offset += readLength {
			cache.ReadAhead(0, fragment.ClipSlices(file, offset, offset+maxMemoryWindow), offset >= longStreamLength)
			if _, err := readAndVerify(t.Context(), cache, file, offset, readLength); err != nil {
				t.Fatal(err)
			}
		}
		return cache.usedBytes
	}
	if cachedBytes := readFile(); cachedBytes < longStreamLength || cachedBytes > longStreamLength+maxMemoryWindow+2*maxRunLength {
		t.Errorf("the cache has %d bytes after one pass, expected those before the stream was long", cachedBytes)
	}
	if cachedBytes := readFile(); cachedBytes < fileLength*9/10 {
		t.Errorf("the cache has %d bytes after two passes, expected about %d", cachedBytes, fileLength)
	}
}

func TestMissesAreCoalescedAndFailuresAreNotCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, file := newTestSource(), buildSlices(1)
		source.delay = time.Second
		cache := New(t.Context(), source, 16<<20)
		source.isFailing.Store(true)
		if _, err := readAndVerify(t.Context(), cache, file, 0, 100); !errors.Is(err, extentrpc.ErrUnreachable) {
			t.Fatalf("got error %v, expected that of the source", err)
		}
		source.isFailing.Store(false)
		abandoned, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := readAndVerify(abandoned, cache, file, 0, 100); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got error %v, expected that of the context", err)
		}
		if isMiss, err := readAndVerify(t.Context(), cache, file, 50, 100); err != nil || !isMiss || source.readBytes.Load() != blockLength {
			t.Errorf("got miss %v, error %v and %d fetched bytes, expected to join the fetch of one block", isMiss, err, source.readBytes.Load())
		}
	})
}
