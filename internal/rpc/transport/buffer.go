package transport

import (
	"math/bits"
	"slices"
	"sync"
	"time"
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
var bufferPools = func() (pools [maxBufferShift + 1]bufferPool) {
	for shift := range pools {
		if pools[shift] = new(sync.Pool); shift >= minSharedShift {
			pools[shift] = &sharedPool{maxCount: maxSharedPoolBytes >> shift}
		}
	}
	return pools
}()

type bufferPool interface {
	Get() any
	Put(any)
}

const (
	minSharedShift     = 21
	maxSharedPoolBytes = 128 << 20
	// sharedPoolLifetime is the interval at which a sharedPool that is in use is emptied.
	sharedPoolLifetime = 5 * time.Second
)

// sharedPool is the pool of a large size class. A sync.Pool keeps one element per processor where no
// other finds it, which is more buffers than a stream has in flight. See journal/write-path.md.
type sharedPool struct {
	maxCount int
	mutex    sync.Mutex
	// elements is nil unless a call of dropElements is scheduled.
	elements []any
}

func (pool *sharedPool) Get() (element any) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if last := len(pool.elements) - 1; last >= 0 {
		element = pool.elements[last]
		pool.elements = slices.Delete(pool.elements, last, last+1)
	}
	return element
}

func (pool *sharedPool) Put(element any) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.elements == nil {
		time.AfterFunc(sharedPoolLifetime, pool.dropElements)
	}
	if len(pool.elements) < pool.maxCount {
		pool.elements = append(pool.elements, element)
	}
}

func (pool *sharedPool) dropElements() {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.elements = nil
}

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
