package kernelcache

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestSubtractRangesKeepsExactlyTheOtherOffsets(t *testing.T) {
	const maxOffset = 40
	ranges := rapid.Custom(func(t *rapid.T) byteRange {
		start := rapid.Uint64Range(0, maxOffset-1).Draw(t, "start")
		return byteRange{start, rapid.Uint64Range(start+1, maxOffset).Draw(t, "end")}
	})
	rapid.Check(t, func(t *rapid.T) {
		whole, holes := ranges.Draw(t, "whole"), rapid.SliceOfN(ranges, 0, 5).Draw(t, "holes")
		parts := subtractRanges(whole, holes)
		if slices.ContainsFunc(parts, func(part byteRange) bool { return part.start >= part.end }) {
			t.Fatalf("parts %v include an empty range, which the kernel reads as the rest of the file", parts)
		}
		for offset := range uint64(maxOffset) {
			hasOffset := func(other byteRange) bool { return other.start <= offset && offset < other.end }
			if expected := hasOffset(whole) && !slices.ContainsFunc(holes, hasOffset); slices.ContainsFunc(parts, hasOffset) != expected {
				t.Fatalf("parts %v include offset %d: %t, expected %t", parts, offset, !expected, expected)
			}
		}
	})
}
