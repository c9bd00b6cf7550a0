package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// saveLengths covers inline content and extents.
var saveLengths = []int{100, 60 << 10, 70 << 10, 300 << 10}

func generateContent(seed uint64, length int) []byte {
	random, content := rand.New(rand.NewPCG(seed, 0)), make([]byte, length)
	for index := range content {
		content[index] = byte(random.Uint32())
	}
	return content
}

// saveFile saves as applications do, by a temporary file and a rename. It relies on close alone.
func saveFile(path string, content []byte) error {
	if err := os.WriteFile(path+".tmp", content, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// saver saves numbered files into its own directory, each name once, so that a lost save stays visible.
type saver struct {
	id uint64
	// savedCount is the number of acknowledged saves.
	savedCount atomic.Int64
	failure    atomic.Pointer[error]
}

func (s *saver) getDirectory(root string) string { return fmt.Sprintf("%s/saver%d", root, s.id) }

func (s *saver) getFile(root string, index int64) (path string, content []byte) {
	return fmt.Sprintf("%s/%d", s.getDirectory(root), index), generateContent(s.id<<32|uint64(index), saveLengths[int(index)%len(saveLengths)])
}

func (s *saver) saveFiles(ctx context.Context, root string) error {
	err := os.Mkdir(s.getDirectory(root), 0o755)
	for err == nil && ctx.Err() == nil {
		if err = saveFile(s.getFile(root, s.savedCount.Load())); err == nil {
			s.savedCount.Add(1)
		}
	}
	s.failure.Store(&err)
	return err
}

// waitForSaves returns once the saver has completed a save of each length.
func (s *saver) waitForSaves(t *testing.T) {
	t.Helper()
	expected := s.savedCount.Load() + int64(len(saveLengths))
	harness.WaitUntil(t, "saves complete", func() error {
		if failure := s.failure.Load(); failure != nil {
			t.Fatalf("saver %d stopped: %v", s.id, *failure)
		}
		if actual := s.savedCount.Load(); actual < expected {
			return fmt.Errorf("saver %d has %d saves, expected %d", s.id, actual, expected)
		}
		return nil
	})
}

// verifySaves checks that the directory holds exactly the acknowledged saves.
func (s *saver) verifySaves(root string) error {
	entries, err := os.ReadDir(s.getDirectory(root))
	if err == nil && int64(len(entries)) != s.savedCount.Load() {
		err = fmt.Errorf("%s has %d entries, expected %d", s.getDirectory(root), len(entries), s.savedCount.Load())
	}
	var group errgroup.Group
	group.SetLimit(16)
	for index := range s.savedCount.Load() {
		group.Go(func() error { return harness.CheckContent(s.getFile(root, index)) })
	}
	return errors.Join(err, group.Wait())
}
