package workingset

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// MaxNameBlockCount bounds the blocks of one directory.
	MaxNameBlockCount = 64
	namesPerBlock     = 64
	maxDigitCount     = 9
	digits            = "0123456789"
)

// Series is the names that differ only in their last number. With a DigitCount of 0, it is the one name Prefix.
type Series struct {
	Prefix, Suffix string
	DigitCount     int
}

// ParseName returns the series of name, and its number in that.
func ParseName(name string) (series Series, number int) {
	end := strings.LastIndexAny(name, digits) + 1
	start := len(strings.TrimRight(name[:end], digits))
	if start == end || end-start > maxDigitCount {
		return Series{Prefix: name}, 0
	}
	number, _ = strconv.Atoi(name[start:end]) // They are few digits.
	return Series{name[:start], name[end:], end - start}, number
}

// FormatName is the inverse of ParseName.
func (series Series) FormatName(number int) string {
	if series.DigitCount == 0 {
		return series.Prefix
	}
	return fmt.Sprintf("%s%0*d%s", series.Prefix, series.DigitCount, number, series.Suffix)
}

// NameBlock is names of one series. Bit N of Numbers stands for the number Index*64 + N.
type NameBlock struct {
	Series
	Index   uint32
	Numbers uint64
}

// AddName adds the name with number in series to blocks, unless that needs more than MaxNameBlockCount. It may change their elements.
func AddName(blocks []NameBlock, series Series, number int) []NameBlock {
	blockIndex, bit := uint32(number/namesPerBlock), uint64(1)<<(number%namesPerBlock)
	for index := len(blocks) - 1; index >= 0; index-- {
		if block := &blocks[index]; block.Index == blockIndex && block.Series == series {
			block.Numbers |= bit
			return blocks
		}
	}
	if len(blocks) == MaxNameBlockCount {
		return blocks
	}
	return append(blocks, NameBlock{series, blockIndex, bit})
}

// RemoveName clears name in the elements of blocks.
func RemoveName(blocks []NameBlock, name string) {
	series, number := ParseName(name)
	for index := range blocks {
		if block := &blocks[index]; block.Index == uint32(number/namesPerBlock) && block.Series == series {
			block.Numbers &^= 1 << (number % namesPerBlock)
		}
	}
}

// GetNumbers returns the union of the Numbers of those blocks that have the Series and the Index of key.
func GetNumbers(blocks []NameBlock, key NameBlock) (numbers uint64) {
	for _, block := range blocks {
		if block.Index == key.Index && block.Series == key.Series {
			numbers |= block.Numbers
		}
	}
	return numbers
}

// ListNames returns the names of blocks.
func ListNames(blocks []NameBlock) (names []string) {
	for _, block := range blocks {
		for numbers := block.Numbers; numbers != 0; numbers &= numbers - 1 {
			names = append(names, block.FormatName(int(block.Index)*namesPerBlock+bits.TrailingZeros64(numbers)))
		}
	}
	return names
}

func encodeNameBlocks(blocks []NameBlock) (encoded []*pb.NameBlock) {
	for _, block := range blocks {
		encoded = append(encoded, &pb.NameBlock{
			Prefix: []byte(block.Prefix), Suffix: []byte(block.Suffix), DigitCount: uint32(block.DigitCount), Index: block.Index, Numbers: block.Numbers,
		})
	}
	return encoded
}

// decodeNameBlocks leaves out each block whose names could lead out of their directory. Any mount can store a set.
func decodeNameBlocks(encoded []*pb.NameBlock) (blocks []NameBlock) {
	for _, block := range encoded[:min(len(encoded), MaxNameBlockCount)] {
		series := Series{string(block.Prefix), string(block.Suffix), int(min(block.DigitCount, maxDigitCount))}
		name := series.FormatName(0)
		isValid := len(name) <= fragment.MaxNameLength && !strings.ContainsAny(name, "/\x00") && name != "" && name != "." && name != ".."
		if isValid {
			blocks = append(blocks, NameBlock{series, block.Index, block.Numbers})
		}
	}
	return blocks
}
