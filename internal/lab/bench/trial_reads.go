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
	return t.measureReads(func(store fileStore) error { return t.verifyListing(store, sizes) })
}

// measureReads measures read at the owner's site, first cold and then warm, and at the other site.
func (t *trial) measureReads(read func(fileStore) error) error {
	return errors.Join(
		t.measureCall("cold", func() error { return read(t.owner[1]) }),
		t.measureWarm("warm", 1, func(int) error { return read(t.owner[1]) }),
		t.measureCall("remote", func() error { return read(t.remote[0]) }))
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

// newLoader returns a function that reads a file of a scene after failed lookups.
func (t *trial) newLoader(store fileStore, files []shotbench.File) func(index int) error {
	return func(index int) error {
		file := files[index]
		for number := range missingNameCount {
			if err := t.verifyMissing(store, fmt.Sprintf("%s.%c", file.GetPath(t.root), 'a'+number)); err != nil {
				return err
			}
		}
		return t.verifyFile(store, t.root, file)
	}
}

// runLoads loads a scene that no site has loaded.
func (t *trial) runLoads() error {
	files, err := t.writeScene()
	if err != nil {
		return err
	}
	return errors.Join(
		t.measureRepeated("unseen", len(files), t.newLoader(t.remote[0], files)),
		t.measureRepeated("second-mount", len(files), t.newLoader(t.remote[1], files)),
		t.measureWarm("warm", len(files), t.newLoader(t.remote[0], files)))
}

// runHandover loads a scene whose working set the owner's site has recorded.
func (t *trial) runHandover() error {
	files, err := t.writeScene()
	if err != nil {
		return err
	}
	if err := t.measureRepeated("at-owner", len(files), t.newLoader(t.owner[1], files)); err != nil {
		return err
	}
	sleepUntil(t.ctx, time.Now().Add(workingSetDelay))
	return errors.Join(
		t.measureRepeated("cold", len(files), t.newLoader(t.remote[0], files)),
		t.measureWarm("warm", len(files), t.newLoader(t.remote[0], files)))
}

// runStreams reads one large file.
func (t *trial) runStreams() error {
	files, err := t.writeTree(t.root, streamLayout)
	if err != nil {
		return err
	}
	return t.measureReads(func(store fileStore) error { return t.verifyFile(store, t.root, files[0]) })
}
