package workload

import (
	"context"
	"os"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

const (
	// saverNumberFlag distinguishes the number of a process's saver from that of its first client.
	saverNumberFlag = 1 << 31
	// savePause gives several attempts within the half of a partition in which a site must save.
	savePause = time.Second
)

// runSaver saves the two most popular files of its site's area in turn until ctx ends. All sites
// use those files. Without it, a site's clients can spend a whole partition on refused calls.
func (c *client) runSaver(ctx context.Context) {
	held := c.layout.held[c.options.Site]
	file, replaced := held.findObject(history.ClassFile), held.findObject(history.ClassSave)
	for saveCount := 0; ctx.Err() == nil; saveCount++ {
		if saveCount%2 == 0 {
			c.replaceFile(replaced, c.drawLength(replaced.maxBlocks))
		} else {
			c.writeAndSync(file)
		}
		if clock.SleepFor(ctx, savePause) != nil {
			return
		}
	}
}

func (c *client) writeAndSync(o *object) {
	h := c.openHandle(o, os.O_RDWR)
	if h == nil {
		return
	}
	defer c.closeHandle(h)
	write := &history.Operation{Kind: history.KindWrite, Handle: h.id, Count: c.drawLength(o.maxBlocks)}
	if c.runOperation(o, write, func() error { return writeStampedBlocks(h, write) }) {
		c.syncHandle(h)
	}
}
