package workload

import (
	"os"
	"path"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

const (
	appendFlags = os.O_WRONLY | os.O_APPEND
	// wholeFileBlocks is the count of a read that continues to the end of the file.
	wholeFileBlocks = 1 << 40
	// finalLockTimeout covers the lease of a dead holder, and the other clients' final locks.
	finalLockTimeout = time.Minute
)

// callBuffers are page-aligned, because Go aligns large allocations. The kernel would split an
// unaligned call of maxCallBlocks.
var callBuffers = sync.Pool{New: func() any { return new([maxCallBlocks * history.BlockSize]byte) }}

type handleKey struct {
	object *object
	flags  int
	method history.Method
}

// handle is an open descriptor.
type handle struct {
	handleKey
	File
	id history.ID
}

// useBuffer calls use with a buffer of count blocks.
func useBuffer(count int64, use func([]byte) error) error {
	buffer := callBuffers.Get().(*[maxCallBlocks * history.BlockSize]byte)
	defer callBuffers.Put(buffer)
	return use(buffer[:count*history.BlockSize])
}

// countBlocks returns -1, which matches no state, for a size that no operation produces.
func countBlocks(size int64) int64 {
	if size%history.BlockSize != 0 {
		return -1
	}
	return size / history.BlockSize
}

// openHandle returns the client's descriptor with these flags, or nil if it cannot be opened.
func (c *client) openHandle(o *object, flags int) *handle {
	return c.openMethodHandle(handleKey{object: o, flags: flags})
}

func (c *client) openMethodHandle(key handleKey) *handle {
	o := key.object
	if c.handles[key] == nil {
		h, operation := &handle{handleKey: key}, &history.Operation{Kind: history.KindOpen}
		if c.runOperation(o, operation, func() (err error) { h.File, err = c.OpenFile(o.Path, key.flags, key.method); return err }) {
			h.id, c.handles[key] = operation.ID, h
		}
	}
	return c.handles[key]
}

func (c *client) closeHandle(h *handle) {
	delete(c.handles, h.handleKey)
	c.runOperation(h.object, &history.Operation{Kind: history.KindClose, Handle: h.id}, h.Close)
}

func (c *client) closeHandles() {
	for _, h := range c.handles {
		c.closeHandle(h)
	}
}

// runOnHandle records an operation of one call on h, and reports whether it succeeded.
func (c *client) runOnHandle(h *handle, operation *history.Operation, call func() error) bool {
	operation.Handle = h.id
	return c.runOperation(h.object, operation, call)
}

func (c *client) syncHandle(h *handle) bool {
	return c.runOnHandle(h, &history.Operation{Kind: history.KindSync}, h.Sync)
}

func (c *client) truncateHandle(h *handle, size int64) {
	c.runOnHandle(h, &history.Operation{Kind: history.KindTruncate, Size: size}, func() error { return h.Truncate(size * history.BlockSize) })
}

// useHandle runs operation through a descriptor that may have been opened long before. Afterwards
// it syncs the descriptor, closes it, or leaves it open with its writes unsaved.
func (c *client) useHandle(o *object, flags int, operation *history.Operation, call func(File) error) {
	h := c.openMethodHandle(handleKey{o, flags, operation.Method})
	if h == nil {
		return
	}
	isSuccessful := c.runOnHandle(h, operation, func() error { return call(h) })
	if isSuccessful && operation.Kind.IsMutation() && c.drawChance(30) {
		isSuccessful = c.syncHandle(h)
	}
	closePercent := 10
	if operation.Kind.IsMutation() {
		closePercent = 30
	}
	// Half of the descriptors outlive an error, to show what they return after a fault.
	if c.drawChance(closePercent) || !isSuccessful && c.drawChance(50) {
		c.closeHandle(h)
	}
}

func (c *client) useFile(o *object, canMutate bool) {
	offset := c.random.Int64N(o.maxBlocks)
	if c.drawChance(50) {
		offset = c.drawLength(o.maxBlocks) - 1
	}
	callLimit := min(o.maxBlocks, maxCallBlocks)
	readFlags := os.O_RDONLY
	if c.drawChance(30) {
		readFlags = os.O_RDWR
	}
	switch percentile := c.random.IntN(100); {
	case percentile < 22 && canMutate:
		c.writeBlocks(o, os.O_RDWR, &history.Operation{Kind: history.KindWrite, Offset: offset, Count: c.drawLength(callLimit)})
	case percentile < 26 && canMutate:
		c.writeBlocks(o, appendFlags, &history.Operation{Kind: history.KindAppend, Count: c.drawLength(callLimit / 4)})
	case percentile < 32 && canMutate:
		c.resizeFile(o, os.O_RDWR, offset)
	case percentile < 40:
		c.statPath(o)
	case percentile < 48:
		operation := &history.Operation{Kind: history.KindSize}
		c.useHandle(o, readFlags, operation, func(file File) error {
			size, err := file.GetSize()
			operation.Size = countBlocks(size)
			return err
		})
	case percentile < 70:
		c.readBlocks(o, readFlags, 0, callLimit)
	default:
		c.readBlocks(o, readFlags, offset, c.drawLength(callLimit))
	}
}

// resizeFile calls ftruncate or fallocate with size blocks on a descriptor with flags, or opens the file with O_TRUNC.
func (c *client) resizeFile(o *object, flags int, size int64) {
	switch percentile := c.random.IntN(100); {
	case percentile < 15:
		c.runCalls(o, &history.Operation{Kind: history.KindTruncate}, func(runCall callRunner) error {
			file, err := c.openWithin(runCall, o.Path, flags|os.O_TRUNC)
			if err != nil {
				return err
			}
			return runCall(file.Close)
		})
	case percentile < 45 && size > 0 && !c.IsGoClient:
		c.useHandle(o, flags, &history.Operation{Kind: history.KindExtend, Size: size}, func(file File) error { return file.Extend(size * history.BlockSize) })
	default:
		c.useHandle(o, flags, &history.Operation{Kind: history.KindTruncate, Size: size}, func(file File) error { return file.Truncate(size * history.BlockSize) })
	}
}

func (c *client) useLog(o *object, canMutate bool) {
	if canMutate && c.drawChance(55) {
		c.writeBlocks(o, appendFlags, &history.Operation{Kind: history.KindAppend, Count: c.drawLength(16 * blocksPerKiB)})
	} else if read := c.readBlocks(o, os.O_RDONLY, max(0, c.lastPositions[o]-4), maxCallBlocks); len(read.Runs) > 0 {
		c.lastPositions[o] = read.Offset + read.Runs.CountBlocks()
	}
}

func (c *client) useSave(o *object, canMutate bool) {
	switch percentile := c.random.IntN(100); {
	case percentile < 25 && canMutate:
		c.replaceFile(o, c.drawLength(o.maxBlocks))
	case percentile < 45:
		c.statPath(o)
	default:
		c.loadFile(o)
	}
}

func (c *client) writeBlocks(o *object, flags int, operation *history.Operation) {
	c.useHandle(o, flags, operation, func(file File) error { return writeStampedBlocks(file, operation) })
}

func writeStampedBlocks(file File, operation *history.Operation) error {
	return useBuffer(operation.Count, func(data []byte) error {
		history.FillBlocks(data, operation.ID, 0)
		if operation.Kind == history.KindAppend {
			return file.Append(data)
		}
		return file.WriteAt(data, operation.Offset*history.BlockSize)
	})
}

func (c *client) readBlocks(o *object, flags int, offset, count int64) *history.Operation {
	operation := &history.Operation{Kind: history.KindRead, Offset: offset, Count: count, MayUsePageCache: c.HasCachedReads && flags == os.O_RDONLY}
	c.useHandle(o, flags, operation, func(file File) (err error) {
		operation.Runs, err = readRuns(file, offset, count)
		return err
	})
	return operation
}

func readRuns(file File, offset, count int64) (runs history.Runs, err error) {
	err = useBuffer(count, func(buffer []byte) error {
		length, err := file.ReadAt(buffer, offset*history.BlockSize)
		runs = history.DecodeBlocks(buffer[:max(0, length)])
		if end := offset*history.BlockSize + int64(length); err == nil && length > 0 && length < len(buffer) && end%int64(os.Getpagesize()) == 0 {
			// If a page cannot be read, Linux returns the pages before it, and the error to the next call.
			_, err = file.ReadAt(buffer[:history.BlockSize], end)
		}
		return err
	})
	return runs, err
}

func (c *client) statPath(o *object) {
	operation := &history.Operation{Kind: history.KindSize}
	c.runOperation(o, operation, func() error {
		size, err := c.GetSize(o.Path)
		operation.Size = countBlocks(size)
		return err
	})
}

// openWithin opens a file as one call of an operation.
func (c *client) openWithin(runCall callRunner, path string, flags int) (file File, err error) {
	err = runCall(func() (err error) {
		file, err = c.OpenFile(path, flags, history.MethodPlain)
		return err
	})
	return file, err
}

// loadFile opens a file and reads all of it, as one operation. Its content must not change in place.
func (c *client) loadFile(o *object) {
	operation := &history.Operation{Kind: history.KindRead, Count: wholeFileBlocks}
	c.runCalls(o, operation, func(runCall callRunner) (err error) {
		operation.Runs, err = c.readWholeFile(runCall, o.Path)
		return err
	})
}

func (c *client) readWholeFile(runCall callRunner, path string) (content history.Runs, err error) {
	file, err := c.openWithin(runCall, path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for offset := int64(0); err == nil && content.CountBlocks() == offset; offset += maxCallBlocks {
		err = runCall(func() error {
			runs, err := readRuns(file, offset, maxCallBlocks)
			content = content.AppendRuns(runs...)
			return err
		})
	}
	return content, err
}

// replaceFile saves count blocks by temporary file and rename. It leaves the temporary file of a
// save that failed.
func (c *client) replaceFile(o *object, count int64) {
	operation := &history.Operation{Kind: history.KindReplace, Count: count}
	directory := path.Dir(o.Path)
	if c.drawChance(20) {
		directory = o.area.path
	}
	c.runCalls(o, operation, func(runCall callRunner) error {
		temporaryPath := path.Join(directory, "temporary-"+operation.ID.String())
		if err := c.createFile(runCall, temporaryPath, operation.ID, count); err != nil {
			return err
		}
		return runCall(func() error { return c.Rename(temporaryPath, o.Path, 0) })
	})
}

// createFile creates a file with count blocks of stamp, and closes it.
func (c *client) createFile(runCall callRunner, path string, stamp history.ID, count int64) error {
	file, err := c.openWithin(runCall, path, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	for offset := int64(0); offset < count; offset += maxCallBlocks {
		err := useBuffer(min(count-offset, maxCallBlocks), func(data []byte) error {
			history.FillBlocks(data, stamp, offset)
			return runCall(func() error { return file.WriteAt(data, offset*history.BlockSize) })
		})
		if err != nil {
			_ = file.Close() // The operation has already failed.
			return err
		}
	}
	return runCall(file.Close)
}

// canLock reports whether the client's lock on o exists, and excludes all other clients.
func (c *client) canLock(o *object) bool {
	return o.lockKind == LockFlock || !c.IsGoClient && (o.lockKind != LockProcess || c.isAloneInGroup)
}

// holdLock tries to hold a lock on a new descriptor for a while. It returns false if that failed.
func (c *client) holdLock(o *object, isExclusive bool) bool {
	if !c.canLock(o) {
		return true
	}
	h := c.openHandle(o, os.O_RDWR)
	if h == nil {
		return false
	}
	defer c.closeHandle(h)
	operation := &history.Operation{Kind: history.KindLockShared, Handle: h.id}
	if isExclusive {
		operation.Kind = history.KindLock
	}
	isLocked := c.runOperation(o, operation, func() error { return h.TryLock(o.lockKind, isExclusive) })
	if isLocked && c.options.Phase == PhaseLoad {
		time.Sleep(c.drawPause(100 * time.Millisecond))
	}
	return isLocked
}

func (c *client) takeFinalLock(o *object) {
	for deadline := time.Now().Add(finalLockTimeout); !c.holdLock(o, true) && time.Now().Before(deadline); {
		time.Sleep(c.drawPause(100 * time.Millisecond))
	}
}
