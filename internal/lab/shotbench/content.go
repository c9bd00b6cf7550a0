package shotbench

import (
	"encoding/binary"
	"hash/fnv"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
	gibibyte = 1 << 30

	wordSize          = 8
	splitMixIncrement = 0x9e3779b97f4a7c15
)

// contentKey selects a SplitMix64 byte sequence that can be computed at any offset.
type contentKey uint64

func deriveContentKey(seed uint64, relativePath string, version int) contentKey {
	pathHash := fnv.New64a()
	pathHash.Write([]byte(relativePath))
	return contentKey(mixBits(mixBits(mixBits(seed)^pathHash.Sum64()) + uint64(version)))
}

func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (key contentKey) getState(offset int64) uint64 {
	return uint64(key) + uint64(offset/wordSize)*splitMixIncrement
}

// fillBuffer writes the content at offset into buffer. offset must be a multiple of wordSize.
func (key contentKey) fillBuffer(buffer []byte, offset int64) {
	state := key.getState(offset)
	for ; len(buffer) >= wordSize; buffer = buffer[wordSize:] {
		binary.LittleEndian.PutUint64(buffer, mixBits(state))
		state += splitMixIncrement
	}
	for index := range buffer {
		buffer[index] = byte(mixBits(state) >> (8 * index))
	}
}

// verifyBuffer reports whether buffer equals the content at offset. offset must be a
// multiple of wordSize.
func (key contentKey) verifyBuffer(buffer []byte, offset int64) bool {
	state := key.getState(offset)
	var difference uint64
	for ; len(buffer) >= wordSize; buffer = buffer[wordSize:] {
		difference |= binary.LittleEndian.Uint64(buffer) ^ mixBits(state)
		state += splitMixIncrement
	}
	for index, actual := range buffer {
		difference |= uint64(actual ^ byte(mixBits(state)>>(8*index)))
	}
	return difference == 0
}
