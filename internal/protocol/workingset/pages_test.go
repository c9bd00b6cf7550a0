package workingset

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestBitmapsOfFormat4CoverThePages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var pages Pages
		for range rapid.IntRange(1, 10).Draw(t, "rangeCount") {
			start := rapid.Uint16Range(0, pagesPerUnit-1).Draw(t, "start")
			pages = pages.add(Pages{{start, rapid.Uint16Range(start+1, min(start+300, pagesPerUnit)).Draw(t, "end")}})
		}
		encoded := new(pb.WorkingSetAccess)
		pages.encode(encoded)
		encoded.PageSteps = nil
		if decoded := decodePages(encoded); !decoded.Contains(pages) || !slices.Equal(decoded, pages.alignRanges(pagesPerBit)) {
			t.Fatalf("the bitmaps of %v have %v", pages, decoded)
		}
	})
}

func TestDecodePages(t *testing.T) {
	for name, test := range map[string]struct {
		encoded  *pb.WorkingSetAccess
		expected Pages
	}{
		"member":          {&pb.WorkingSetAccess{}, nil},
		"format 3":        {&pb.WorkingSetAccess{Blocks: 0b110}, Pages{{128, 384}}},
		"format 4":        {&pb.WorkingSetAccess{Blocks: 0b10, Pages: []byte{0b101, 0x80}}, Pages{{0, 8}, {16, 24}, {120, 256}}},
		"steps":           {&pb.WorkingSetAccess{Pages: []byte{1}, PageSteps: []uint32{1, 2, 3, 1}}, Pages{{1, 3}, {6, 7}}},
		"malformed steps": {&pb.WorkingSetAccess{PageSteps: []uint32{1, 0, 0, 2, 0, 1, 7, 1<<32 - 1, 1<<32 - 1, 5, 9}}, Pages{{1, 4}, {11, pagesPerUnit}}},
	} {
		if decoded := decodePages(test.encoded); !slices.Equal(decoded, test.expected) {
			t.Errorf("%s: got the pages %v, expected %v", name, decoded, test.expected)
		}
	}
}
