package blockcache

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestReadsWithinAnExcerptFetchNothingElse(t *testing.T) {
	const excerptLength = 4096 + 100_000 + 10
	source, file := newTestSource(), buildSlices(1)
	cache := New(t.Context(), source, 16<<20)
	excerpt := &pb.ExtentExcerpt{Source: file[0].Extent, Bounds: []uint32{0, 4096, 60_000, 160_000, 1<<20 - 10, 1 << 20}}
	if !cache.AddExcerpt(excerpt) {
		t.Fatal("an empty cache does not need the excerpt")
	}
	cache.ReadAhead(0, []*pb.Slice{{Extent: file[0].Extent, ExtentOffset: 4096, Length: 6000}}, false)
	for _, read := range [][2]int{{159_999, 1}, {0, 4096}, {60_000, 100_000}, {1<<20 - 3, 3}} {
		if _, err := readAndVerify(t.Context(), cache, file, uint64(read[0]), read[1]); err != nil || source.readBytes.Load() != excerptLength {
			t.Fatalf("the read of %v gave the error %v after fetches of %d bytes, expected %d", read, err, source.readBytes.Load(), excerptLength)
		}
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		cache = New(t.Context(), source, 4<<20)
		cache.AddExcerpt(excerpt)
		offset := max(int(excerpt.Bounds[random.IntN(len(excerpt.Bounds))])+random.IntN(5)-2, 0)
		if _, err := readAndVerify(t.Context(), cache, file, uint64(offset), 1+random.IntN(1<<random.IntN(18))); err != nil {
			t.Fatal(err)
		}
	}
}

// stalledSource answers a queued read only after its promotion, or once release is closed.
type stalledSource struct {
	*testSource
	release chan struct{}
}

func (source stalledSource) QueueRead(ctx context.Context, file uint64, read *pb.ExtentRead, position int64, finish func([]byte, error)) (promote func()) {
	promoted := make(chan struct{})
	go func() {
		select {
		case <-source.release:
		case <-promoted:
		}
		source.testSource.QueueRead(ctx, file, read, position, finish)
	}()
	return sync.OnceFunc(func() { close(promoted) })
}

func TestReadDoesNotWaitForALoadOfLowerPriority(t *testing.T) {
	for _, class := range []pb.Class{pb.Class_CLASS_PREFETCH, pb.Class_CLASS_SPECULATIVE} {
		synctest.Test(t, func(t *testing.T) {
			source, slice := stalledSource{newTestSource(), make(chan struct{})}, buildSlices(1)[0]
			defer close(source.release)
			cache := New(t.Context(), source, 16<<20)
			cache.NewLoadGroup(0).AddSlice(slice, class)
			output := make([]byte, 1)
			_, err := cache.Read(t.Context(), 0, []*pb.Slice{{Extent: slice.Extent, ExtentOffset: 100_000, Length: 1}}, output, 0, nil)
			if err != nil || output[0] != source.content[100_000] || source.readBytes.Load() != maxRunLength {
				t.Errorf("the read gave %v and the error %v after fetches of %d bytes, expected one whole run", output, err, source.readBytes.Load())
			}
		})
	}
}
