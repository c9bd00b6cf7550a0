package workload

import (
	"fmt"
	"os"
	"path"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// useOverwrittenFile writes or reads a part of a file of fixed size.
func (c *client) useOverwrittenFile(o *object) {
	offset := c.random.Int64N(o.maxBlocks)
	count := c.drawLength(o.maxBlocks - offset)
	if c.drawMutation(o, 30) {
		c.writeBlocks(o, os.O_WRONLY, &history.Operation{Kind: history.KindWrite, Method: c.drawWriteMethod(), Offset: offset, Count: count})
		return
	}
	if c.drawChance(50) {
		offset, count = 0, o.maxBlocks
	}
	c.readByMethod(handleKey{o, os.O_RDONLY, c.drawReadMethod()}, offset, count)
}

// useResizedFile writes, appends, truncates or reads. It changes whole pages, because on every Linux
// file system a truncation zeroes the rest of its page, also while sendfile is copying it.
func (c *client) useResizedFile(o *object) {
	pageCount := o.maxBlocks / blocksPerPage
	offset, count := (c.drawLength(pageCount)-1)*blocksPerPage, c.drawLength(pageCount/2)*blocksPerPage
	switch percentile := c.random.IntN(100); {
	case !c.drawMutation(o, 40):
		c.readByMethod(handleKey{o, os.O_RDONLY, c.drawReadMethod()}, offset, 2*o.maxBlocks)
	case percentile < 40:
		c.writeBlocks(o, os.O_WRONLY, &history.Operation{Kind: history.KindWrite, Method: c.drawWriteMethod(), Offset: offset, Count: count})
	case percentile < 65:
		c.appendByMethod(o, count)
	default:
		c.resizeFile(o, os.O_WRONLY, offset)
	}
}

func (c *client) useJournal(o *object) {
	if c.drawMutation(o, 40) {
		c.appendByMethod(o, c.drawLength(16*blocksPerKiB))
	} else if read := c.readByMethod(handleKey{o, os.O_RDONLY, c.drawReadMethod()}, max(0, c.lastPositions[o]-4), maxCallBlocks/2); len(read.Runs) > 0 {
		c.lastPositions[o] = read.Offset + read.Runs.CountBlocks()
	}
}

// usePublishedFile replaces a file, or reads all of it through a descriptor that usually was opened
// before other mounts replaced it.
func (c *client) usePublishedFile(o *object) {
	if c.drawMutation(o, 20) {
		c.replaceFile(o, c.drawLength(o.maxBlocks))
	} else {
		c.readByMethod(handleKey{o, os.O_RDONLY, c.drawReadMethod()}, 0, o.maxBlocks+1)
	}
}

func (c *client) appendByMethod(o *object, count int64) {
	method, flags := c.drawWriteMethod(), appendFlags
	if c.options.Profile == ProfileAppendFlag && method != history.MethodPlain {
		flags = os.O_WRONLY
	}
	c.writeBlocks(o, flags, &history.Operation{Kind: history.KindAppend, Method: method, Count: count, IsAppendOnly: flags == appendFlags})
}

func (c *client) readByMethod(key handleKey, offset, count int64) *history.Operation {
	o := key.object
	operation := &history.Operation{
		Kind: history.KindRead, Method: key.method, Offset: offset, Count: count, MayUsePageCache: c.HasCachedReads || key.method.UsesPageCache(),
	}
	if key.method == history.MethodCopyFileRange {
		c.readByCopy(key, operation)
		return operation
	}
	c.useHandle(o, key.flags, operation, func(file File) (err error) {
		if key.method.IsMapping() && !o.hasFixedSize {
			size, err := file.GetSize()
			if count = min(count, size/history.BlockSize-offset); err != nil || count <= 0 {
				return err
			}
		}
		operation.Runs, err = readRuns(file, offset, count)
		return err
	})
	return operation
}

// readByCopy copies the blocks to a file of this client that its site owns, and reads that.
func (c *client) readByCopy(key handleKey, operation *history.Operation) {
	h := c.openMethodHandle(key)
	if h == nil {
		return
	}
	operation.Handle = h.id
	outputPath := path.Join(c.layout.held[c.options.Site].path, fmt.Sprintf("copy-%d", c.number))
	isSuccessful := c.runCalls(key.object, operation, func(runCall callRunner) error {
		output, err := c.openWithin(runCall, outputPath, os.O_RDWR|os.O_CREATE)
		if err != nil {
			return err
		}
		defer output.Close()
		var length int
		err = runCall(func() (err error) {
			length, err = h.File.(rangeCopier).CopyRange(output, operation.Offset*history.BlockSize, int(operation.Count*history.BlockSize))
			return err
		})
		if err != nil || length == 0 {
			return err
		}
		if err := runCall(output.Sync); err != nil {
			return err
		}
		return runCall(func() error {
			copied := make([]byte, length)
			length, err := output.ReadAt(copied, 0)
			operation.Runs = history.DecodeBlocks(copied[:max(0, length)])
			return err
		})
	})
	if c.drawChance(10) || !isSuccessful {
		c.closeHandle(h)
	}
}
