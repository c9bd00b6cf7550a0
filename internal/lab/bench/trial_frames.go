package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

var frameLayout = treeLayout{nil, 96, 128 * kibibyte, 512 * kibibyte}

const (
	renderTaskCount = 16
	reviewInterval  = 200 * time.Millisecond
)

// runFrames lets two machines of the other site save frames into one directory and append to one log, while the owner's
// site lists that directory.
func (t *trial) runFrames() error {
	frames, err := t.makeDirectories(t.root, frameLayout)
	if err != nil {
		return err
	}
	reviewContext, stopReview := context.WithCancel(t.ctx)
	var review errgroup.Group
	review.Go(func() (err error) {
		for err == nil && sleepUntil(reviewContext, time.Now().Add(reviewInterval)) {
			_, err = t.owner[1].ReadDir(t.ctx, t.root)
		}
		return err
	})
	var startedCount atomic.Int64
	err = t.measure("farm", func() error {
		return t.runCalls(renderTaskCount, frames, func(frame shotbench.File) error {
			return t.saveFrame(t.remote[startedCount.Add(1)%2], frame)
		})
	})
	stopReview()
	if err := errors.Join(err, review.Wait()); err != nil {
		return err
	}
	log, err := t.owner[0].ReadFile(t.ctx, path.Join(t.root, "log"))
	for _, frame := range frames {
		if lineCount := bytes.Count(log, formatFrameLine(frame)); err == nil && lineCount != 1 {
			err = fmt.Errorf("the log has %d lines for %q, expected 1", lineCount, frame.GetPath(t.root))
		}
	}
	return errors.Join(err, t.verifyTree(t.remote[0], t.root, frames))
}

func formatFrameLine(frame shotbench.File) []byte { return []byte("saved " + frame.GetPath("") + "\n") }

// saveFrame first looks for the frame on both machines, as a farm's scheduler does, so that both cache its name as missing.
func (t *trial) saveFrame(store fileStore, frame shotbench.File) error {
	for _, machine := range t.remote {
		if err := t.verifyMissing(machine, frame.GetPath(t.root)); err != nil {
			return err
		}
	}
	if err := t.saveFile(store, frame.GetPath(t.root), frame.BuildContent()); err != nil {
		return err
	}
	return t.useFile(store, path.Join(t.root, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, func(log storedFile) error {
		return writeContent(log, formatFrameLine(frame))
	})
}
