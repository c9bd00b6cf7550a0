package workload

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

const (
	treeCount = 3
	// copyReaderNumberFlag distinguishes the number of a client's reader of copies from its own.
	copyReaderNumberFlag = 1 << 31
	// copyReadPause gives several reads within each partition.
	copyReadPause = time.Second
	// finalSnapshotCount limits the snapshots of a tree that one client reads in the final phase.
	finalSnapshotCount = 3
	// extentFileBlocks is the initial size of a tree's first file, which is too large to be inline.
	extentFileBlocks = 96 * blocksPerKiB
)

// treeFileNames are the files of a tree, by Object.FileIndex.
var treeFileNames = []string{"first", "a/second", "b/third"}

// tree is a directory of append-only files that is sealed and unsealed. Its snapshots are never removed.
type tree struct {
	object
	files []*object
}

// snapshot is the sealed tree that the operation id created.
type snapshot struct {
	tree *tree
	id   history.ID
}

func buildTrees(directory string) (trees []*tree) {
	for index := range treeCount {
		t := &tree{object: object{Object: history.Object{Path: path.Join(directory, fmt.Sprintf("tree-%d", index)), Class: history.ClassTree}}}
		for fileIndex, name := range treeFileNames {
			t.files = append(t.files, &object{Object: history.Object{Path: path.Join(t.Path, name), Class: history.ClassLog, Tree: t.Path, FileIndex: fileIndex}})
		}
		trees = append(trees, t)
	}
	return trees
}

func (t *tree) getSnapshotDirectory() string { return t.Path + "-snapshots" }

func (s snapshot) getPath() string {
	return path.Join(s.tree.getSnapshotDirectory(), strconv.FormatUint(uint64(s.id), 10))
}

func (c *client) prepareTrees() error {
	for _, t := range c.layout.trees {
		if err := errors.Join(c.MakeDirectory(t.getSnapshotDirectory()), c.MakeDirectory(t.Path), c.MakeDirectory(t.Path+"/a"), c.MakeDirectory(t.Path+"/b")); err != nil {
			return err
		}
		for _, file := range t.files {
			c.prepareObject(file)
		}
		c.appendToTree(t.files[0], extentFileBlocks)
	}
	return nil
}

// runSealingLoad runs random steps of ProfileSealing until ctx ends.
func (c *client) runSealingLoad(ctx context.Context) {
	copies := make(chan snapshot, 16)
	var reader sync.WaitGroup
	reader.Go(func() {
		newClient(c.options, c.number|copyReaderNumberFlag, c.Target, c.recorder).readCopies(ctx, copies)
	})
	defer reader.Wait()
	for ctx.Err() == nil {
		t := c.layout.trees[c.random.IntN(treeCount)]
		file := t.files[c.random.IntN(len(t.files))]
		switch percentile := c.random.IntN(100); {
		case percentile < 40:
			if isSealed := c.appendToTree(file, c.drawLength(4*blocksPerKiB)); isSealed && c.drawChance(40) {
				c.runOperation(&t.object, &history.Operation{Kind: history.KindUnseal}, func() error { return c.UnsealTree(context.WithoutCancel(ctx), t.Path) })
			}
		case percentile < 62:
			c.loadFile(file)
		case percentile < 70:
			c.runOperation(&t.object, &history.Operation{Kind: history.KindSeal}, func() error { return c.SealTree(context.WithoutCancel(ctx), t.Path, "", "") })
		case percentile < 80:
			operation := &history.Operation{Kind: history.KindSnapshot}
			c.runOperation(&t.object, operation, func() error {
				return c.SealTree(context.WithoutCancel(ctx), t.Path, snapshot{t, operation.ID}.getPath(), "")
			})
		case percentile < 97:
			for _, s := range c.drawSnapshots(t, 1) {
				c.useSnapshot(ctx, s, copies)
			}
		default:
			c.moveToRandomSite(ctx, file.Path)
		}
		time.Sleep(c.drawPause(10 * c.options.ThinkTime))
	}
}

// appendToTree keeps the file open for one append only, since a seal in place fails meanwhile. It reports whether the open failed with EROFS.
func (c *client) appendToTree(file *object, count int64) (isSealed bool) {
	h, open := &handle{handleKey: handleKey{object: file}}, &history.Operation{Kind: history.KindOpen}
	if c.runOperation(file, open, func() (err error) { h.File, err = c.OpenFile(file.Path, appendFlags, history.MethodPlain); return err }) {
		h.id = open.ID
		operation := &history.Operation{Kind: history.KindAppend, Count: count}
		c.runOnHandle(h, operation, func() error { return writeStampedBlocks(h, operation) })
		c.closeHandle(h)
	}
	return open.Errno == syscall.EROFS
}

// drawSnapshots lists the snapshots of t, and returns up to count of them.
func (c *client) drawSnapshots(t *tree, count int) (snapshots []snapshot) {
	c.runOperation(&t.object, &history.Operation{Kind: history.KindList}, func() error {
		names, err := c.ListNames(t.getSnapshotDirectory())
		for _, index := range c.random.Perm(len(names))[:min(count, len(names))] {
			id, err := strconv.ParseUint(names[index], 10, 64)
			if err != nil {
				return fmt.Errorf("no snapshot has the name %q", names[index])
			}
			snapshots = append(snapshots, snapshot{t, history.ID(id)})
		}
		return err
	})
	return snapshots
}

// useSnapshot sends s to copies if it has made a copy of it at the client's site.
func (c *client) useSnapshot(ctx context.Context, s snapshot, copies chan<- snapshot) {
	switch percentile := c.random.IntN(100); {
	case percentile < 40:
		c.readSnapshot(s)
	case percentile < 70:
		c.changeSnapshot(s)
	default:
		if c.runOperation(&s.tree.object, &history.Operation{Kind: history.KindCopy, Predecessor: s.id}, func() error {
			return c.SealTree(context.WithoutCancel(ctx), s.getPath(), "", c.options.Site)
		}) {
			select {
			case copies <- s:
			case <-ctx.Done():
			}
		}
	}
}

// readCopies has its own thread, because the other calls can spend a whole partition on refusals.
func (c *client) readCopies(ctx context.Context, copies <-chan snapshot) {
	var finished []snapshot
	for clock.SleepFor(ctx, copyReadPause) == nil {
		if len(finished) > 0 {
			c.readSnapshot(finished[c.random.IntN(len(finished))])
		}
		for len(copies) > 0 {
			finished = append(finished, <-copies)
		}
	}
}

func (c *client) readSnapshot(s snapshot) {
	operation := &history.Operation{Kind: history.KindReadSnapshot, Predecessor: s.id}
	c.runCalls(&s.tree.object, operation, func(runCall callRunner) error {
		for _, name := range treeFileNames {
			runs, err := c.readWholeFile(runCall, path.Join(s.getPath(), name))
			if err != nil {
				return err
			}
			operation.Files = append(operation.Files, runs)
		}
		return nil
	})
}

// changeSnapshot attempts the change whose index is the operation's Value.
func (c *client) changeSnapshot(s snapshot) {
	file, newPath := path.Join(s.getPath(), treeFileNames[c.random.IntN(len(treeFileNames))]), path.Join(s.getPath(), "new")
	openFile := func(path string, flags int) error {
		opened, err := c.OpenFile(path, flags, history.MethodPlain)
		if err == nil {
			_ = opened.Close() // The success of the open is the result.
		}
		return err
	}
	changes := []func() error{
		func() error { return openFile(file, os.O_WRONLY|os.O_TRUNC) },
		func() error { return openFile(newPath, os.O_WRONLY|os.O_CREATE) },
		func() error { return c.MakeDirectory(newPath) },
		func() error { return c.Unlink(file) },
		func() error { return c.Rename(file, newPath, 0) },
		func() error { return c.SetMode(file, 0o600) },
		func() error { return c.SetXattr(file, "user.change", []byte("1")) },
	}
	index := c.random.IntN(len(changes))
	c.runOperation(&s.tree.object, &history.Operation{Kind: history.KindChangeSnapshot, Predecessor: s.id, Value: int64(index)}, changes[index])
}

func (c *client) readFinalTrees() {
	for _, t := range c.layout.trees {
		for _, file := range t.files {
			c.loadFile(file)
		}
		for _, s := range c.drawSnapshots(t, finalSnapshotCount) {
			c.readSnapshot(s)
		}
	}
}
