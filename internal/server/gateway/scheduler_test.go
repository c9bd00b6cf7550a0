package gateway

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

func TestChunksReassembleInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := map[uint64][]byte{}
		var frames [][]byte
		for id, parts := range rapid.SliceOfN(rapid.SliceOf(rapid.SliceOf(rapid.Byte())), 1, 4).Draw(t, "payloads") {
			expected[uint64(id)] = slices.Concat(parts...)
			next := newTransfer(envelope{kind: kindMessage, id: uint64(id)}, transport.NewPayload(parts...))
			for isSent := false; !isSent; isSent = next.isSent() {
				frames = append(frames, slices.Concat(next.takeChunk(rapid.IntRange(1, 40).Draw(t, "chunkLength"))...))
			}
		}
		var r reassembler
		for _, frame := range rapid.Permutation(frames).Draw(t, "order") {
			head, data, err := parseEnvelope(frame)
			if err != nil {
				t.Fatal(err)
			}
			payload, isComplete, err := r.addChunk(head, data)
			if _, isPending := expected[head.id]; err != nil || !isPending || (isComplete && !bytes.Equal(payload, expected[head.id])) {
				t.Fatalf("payload %d is %x with error %v, expected %x once", head.id, payload, err, expected[head.id])
			}
			if isComplete {
				delete(expected, head.id)
			}
		}
		if len(expected) != 0 || r.heldBytes != 0 {
			t.Fatalf("%d payloads are incomplete and %d bytes are held", len(expected), r.heldBytes)
		}
	})
}

func TestSchedulerPrefersHigherClassesWithoutStarvingLowerOnes(t *testing.T) {
	var s scheduler
	addTransfer := func(class pb.Class, length int) *transfer {
		added := newTransfer(envelope{kind: kindMessage, class: class}, transport.NewPayload(testData[:length]))
		s.addTransfer(added)
		return added
	}
	migration, prefetch := addTransfer(pb.Class_CLASS_MIGRATION, 1), addTransfer(pb.Class_CLASS_PREFETCH, 1)
	long, short := addTransfer(pb.Class_CLASS_DEMAND, maxShortLength+1), addTransfer(pb.Class_CLASS_DEMAND, 1)
	counts := map[*transfer]int{}
	for range 4 * starvationPeriod {
		counts[s.selectNext()]++
	}
	if counts[long] != 1 || counts[prefetch] != 1 || counts[migration] != 1 {
		t.Fatalf("the lower queues had %d, %d and %d turns, expected 1 each", counts[long], counts[prefetch], counts[migration])
	}
	s.promoteTransfer(migration, pb.Class_CLASS_DEMAND)
	for index, expected := range []*transfer{short, migration, long, prefetch} {
		if s.getFirst() != expected {
			t.Fatalf("unexpected transfer at index %d", index)
		}
		s.removeTransfer(expected)
	}
	for s.hasRoom(prefetch) {
		addTransfer(pb.Class_CLASS_PREFETCH, len(testData))
	}
	if s.classBytes[pb.Class_CLASS_PREFETCH] > maxClassBytes+len(testData) || !s.hasRoom(short) {
		t.Fatalf("classes hold %v bytes, expected only prefetch to be full", s.classBytes)
	}
}

func TestSpeculativeClassIsBetweenPrefetchAndMigration(t *testing.T) {
	var s scheduler
	priority := NewPriority(pb.Class_CLASS_MIGRATION)
	for _, class := range []pb.Class{pb.Class_CLASS_MIGRATION, pb.Class_CLASS_SPECULATIVE, pb.Class_CLASS_PREFETCH} {
		s.addTransfer(newTransfer(envelope{kind: kindMessage, class: class}, transport.NewPayload(testData[:1])))
		priority.Promote(class)
		if first := s.getFirst().head.class; first != class || priority.GetClass() != class {
			t.Errorf("the first transfer has %s and the priority %s, expected %s", first, priority.GetClass(), class)
		}
	}
}

func FuzzParseEnvelope(f *testing.F) {
	compressed, _ := compressPayload(make([]byte, minCompressedLength))
	f.Add(slices.Concat(envelope{kind: kindMessage, isCompressed: true, source: 1, via: 3}.wrapPayload(transport.NewPayload(compressed)).Parts...))
	f.Add(append([]byte("chunk"), envelope{kind: kindResponse, id: 7, offset: 4, totalLength: 9}.encodeBytes()...))
	f.Fuzz(func(t *testing.T, frame []byte) {
		head, data, err := parseEnvelope(frame)
		if err != nil {
			return
		}
		if reparsed, _, err := parseEnvelope(append(slices.Clone(data), head.encodeBytes()...)); err != nil || reparsed != head {
			t.Fatalf("%+v was encoded and parsed to %+v with error %v", head, reparsed, err)
		}
		var r reassembler
		if payload, isComplete, _ := r.addChunk(head, slices.Clone(data)); isComplete && head.isCompressed {
			_, _ = decompressPayload(payload) // Any result but a panic is valid.
		}
	})
}
