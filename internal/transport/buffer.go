package transport

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Pooled buffers have a capacity of a power of two plus bufferHeadroom, so that a power-of-two
// block with its header and checksums does not occupy the next size class.
const (
	minBufferShift  = 14
	maxBufferShift  = 24
	bufferHeadroom  = 8 << 10
	maxPooledLength = 1<<maxBufferShift + bufferHeadroom
)

// bufferPools hold pointers to the first byte, because storing a slice would allocate.
var bufferPools [maxBufferShift + 1]sync.Pool

func getBufferShift(length int) int {
	return max(minBufferShift, bits.Len(uint(max(length-bufferHeadroom, 1)-1)))
}

func isPooledLength(length int) bool { return length >= 1<<minBufferShift && length <= maxPooledLength }

// GetBuffer returns length bytes with arbitrary content, from a pool if length is 16 KiB to 16 MiB.
// Every payload that this package receives comes from GetBuffer.
func GetBuffer(length int) []byte {
	if !isPooledLength(length) {
		return make([]byte, length)
	}
	shift := getBufferShift(length)
	capacity := 1<<shift + bufferHeadroom
	if first, found := bufferPools[shift].Get().(*byte); found {
		return unsafe.Slice(first, capacity)[:length]
	}
	return make([]byte, length, capacity)
}

// PutBuffer recycles a result of GetBuffer, to which no reference may remain. Calling it is optional.
func PutBuffer(buffer []byte) {
	if shift := getBufferShift(cap(buffer)); shift <= maxBufferShift && cap(buffer) == 1<<shift+bufferHeadroom {
		bufferPools[shift].Put(unsafe.SliceData(buffer))
	}
}

// Payload is a vectored payload. The receiver gets the concatenation of Parts.
type Payload struct {
	Parts [][]byte
	// Release, if not nil, is called exactly once, when Parts are no longer referenced, whether or
	// not they were sent. It must not block or use the connection.
	Release func()
}

// NewPayload returns a Payload of parts that needs no release.
func NewPayload(parts ...[]byte) Payload { return Payload{Parts: parts} }

// NewPooledPayload returns a Payload that passes buffer to PutBuffer on release.
func NewPooledPayload(buffer []byte) Payload {
	return Payload{Parts: [][]byte{buffer}, Release: func() { PutBuffer(buffer) }}
}

// GetLength returns the total length of Parts.
func (payload Payload) GetLength() int {
	length := 0
	for _, part := range payload.Parts {
		length += len(part)
	}
	return length
}

// Discard calls Release if it is set.
func (payload Payload) Discard() {
	if payload.Release != nil {
		payload.Release()
	}
}
