package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

var (
	listedLayout = treeLayout{nil, 600, 64, kibibyte}
	loadedLayout = treeLayout{[]int{5, 6}, 1200, 64, 16 * kibibyte}
	streamLayout = treeLayout{nil, 1, 48 * mebibyte, 48 * mebibyte}
)

const (
	// missingNameCount is the number of failed lookups before each open, as of a search path.
	missingNameCount = 3
	// warmPassCount repeats the fast cases until they are long enough to time.
	warmPassCount = 4
	// workingSetDelay exceeds the pause after which a mount stores a working set.
	workingSetDelay = 3500 * time.Millisecond
)

// runListings lists a directory with the attributes of its files, as ls -l does.
func (t *trial) runListings() error {
	files, err := t.writeTree(t.root, listedLayout)
	if err != nil {
		return err
	}
	sizes := map[string]int64{}
	for _, file := range files {
		sizes[file.GetPath("")] = file.GetSize()
	}
	measureListing := func(name string, store fileStore, passCount int) error {
		return t.measureRepeated(name, passCount, func(int) error { return t.verifyListing(store, sizes) })
	}
	return errors.Join(measureListing("cold", t.owner[1], 1), measureListing("warm", t.owner[1], 5*warmPassCount), measureListing("remote", t.remote[0], 1))
}

func (t *trial) verifyListing(store fileStore, sizes map[string]int64) error {
	entries, err := store.ReadDir(t.ctx, t.root)
	if err != nil {
		return err
	}
	if len(entries) != len(sizes) {
		return fmt.Errorf("%q has %d entries, expected %d", t.root, len(entries), len(sizes))
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if info.Size() != sizes[entry.Name()] {
			return fmt.Errorf("%q in %q has size %d, expected %d", entry.Name(), t.root, info.Size(), sizes[entry.Name()])
		}
	}
	return nil
}

// writeScene returns half of the files of a new tree, in the order in which a loader opens them.
func (t *trial) writeScene() ([]shotbench.File, error) {
	files, err := t.writeTree(t.root, loadedLayout)
	return shuffleItems(rand.New(rand.NewPCG(t.Seed, 1)), files)[:(len(files)+1)/2], err
}

// measureLoad opens the files one after another, each after failed lookups.
func (t *trial) measureLoad(name string, store fileStore, files []shotbench.File, passCount int) error {
	return t.measureRepeated(name, passCount*len(files), func(index int) error {
		file := files[index%len(files)]
		for number := range missingNameCount {
			if err := t.verifyMissing(store, fmt.Sprintf("%s.%c", file.GetPath(t.root), 'a'+number)); err != nil {
				return err
			}
		}
		return t.verifyFile(store, t.root, file)
	})
}

// runLoads loads a scene that no site has loaded.
func (t *trial) runLoads() error {
	files, err := t.writeScene()
	if err != nil {
		return err
	}
	return errors.Join(
		t.measureLoad("unseen", t.remote[0], files, 1),
		t.measureLoad("second-mount", t.remote[1], files, 1),
		t.measureLoad("warm", t.remote[0], files, warmPassCount))
}

// runHandover loads a scene whose working set the owner's site has recorded.
func (t *trial) runHandover() error {
	files, err := t.writeScene()
	if err != nil {
		return err
	}
	if err := t.measureLoad("at-owner", t.owner[1], files, 1); err != nil {
		return err
	}
	sleepUntil(t.ctx, time.Now().Add(workingSetDelay))
	return errors.Join(t.measureLoad("cold", t.remote[0], files, 1), t.measureLoad("warm", t.remote[0], files, warmPassCount))
}

// runStreams reads one large file.
func (t *trial) runStreams() error {
	files, err := t.writeTree(t.root, streamLayout)
	if err != nil {
		return err
	}
	measureRead := func(name string, store fileStore, passCount int) error {
		return t.measureRepeated(name, passCount, func(int) error { return t.verifyFile(store, t.root, files[0]) })
	}
	return errors.Join(measureRead("cold", t.owner[1], 1), measureRead("warm", t.owner[1], warmPassCount), measureRead("remote", t.remote[0], 1))
}
