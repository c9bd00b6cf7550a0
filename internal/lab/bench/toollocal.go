package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// smallFileLayout has 3,000 files of inline size in 30 directories.
var smallFileLayout = treeLayout{[]int{30}, 3000, 4 * kibibyte, 4 * kibibyte}

const (
	fewRangeCount  = 100
	manyRangeCount = 100_000
	rangeLength    = 512
	// rangeStride keeps the ranges too far apart for a commit to merge them.
	rangeStride = 128 * kibibyte
	syncCount   = 500
)

// measureOwnTree extracts files at site, and then changes and removes them there.
func (r *toolRun) measureOwnTree(ctx context.Context, name, site string, files tree) error {
	archive, root := filepath.Join(r.scratch, name+".tar"), r.getCasePath(site, 1, name, site)+".extracted"
	if _, err := runProgram(ctx, "tar", "-C", r.getCasePath(sourceSite, 2, name, site), "-cf", archive, "."); err != nil {
		return err
	}
	if err := os.Mkdir(root, 0o755); err != nil {
		return err
	}
	for _, arguments := range [][]string{{"tar", "-C", root, "-xf", archive}, {"chmod", "-R", "o=", root}, {"rm", "-r", root}} {
		err := r.recordCase(fmt.Sprintf("%s %s at %s", name, arguments[0], site), func() error {
			_, err := runProgram(ctx, arguments...)
			return err
		})
		if err == nil {
			err = r.setCommitRoofline(len(files.listFiles()))
		}
		if err == nil && arguments[0] != "rm" {
			err = files.verifyFiles(ctx, root)
		}
		if err != nil {
			return err
		}
	}
	return checkRemoved(r.getCasePath(site, 3, name, site) + ".extracted")
}

// setCommitRoofline gives the latest result the time that this machine now needs for commitCount serial commits.
func (r *toolRun) setCommitRoofline(commitCount int) error {
	duration, err := measureCommitRoofline(r.scratch)
	r.report.Results[len(r.report.Results)-1].RooflineSeconds = roundValue(float64(commitCount) * duration.Seconds())
	return err
}

// measureSyncs times syncCount overwrites, each with fsync, in a new file of few ranges and in one of many.
func (r *toolRun) measureSyncs(_ context.Context, name, site string, _ tree) error {
	if err := os.Mkdir(r.getCasePath(site, 1, name, site)+".files", 0o755); err != nil {
		return err
	}
	for _, rangeCount := range []int{fewRangeCount, max(fewRangeCount+1, int(manyRangeCount*r.Scale))} {
		getPath := func(mountIndex int) string {
			return filepath.Join(r.getCasePath(site, mountIndex, name, site)+".files", fmt.Sprint(rangeCount))
		}
		tags, err := r.overwriteRanges(fmt.Sprintf("%s in %d ranges at %s", name, rangeCount, site), getPath(1), rangeCount)
		if err == nil {
			err = checkRanges(getPath(3), tags)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// overwriteRanges returns the number that each range of the file at path starts with.
func (r *toolRun) overwriteRanges(caseName, path string, rangeCount int) (tags []uint64, err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	tags, content, lastTag := make([]uint64, rangeCount), make([]byte, rangeLength), uint64(0)
	writeRange := func(index int) error {
		lastTag++
		tags[index] = lastTag
		binary.BigEndian.PutUint64(content, lastTag)
		_, err := file.WriteAt(content, int64(index)*rangeStride)
		return err
	}
	for index := range rangeCount {
		if err := writeRange(index); err != nil {
			return nil, err
		}
	}
	if err := file.Sync(); err != nil {
		return nil, err
	}
	return tags, r.recordCase(caseName, func() (err error) {
		for index := 0; index < syncCount && err == nil; index++ {
			err = errors.Join(writeRange(index*rangeCount/syncCount), file.Sync())
		}
		return err
	})
}

func checkRanges(path string, expectedTags []uint64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var content [8]byte
	for index, expected := range expectedTags {
		if _, err := file.ReadAt(content[:], int64(index)*rangeStride); err != nil {
			return err
		}
		if actual := binary.BigEndian.Uint64(content[:]); actual != expected {
			return fmt.Errorf("range %d of %s starts with %d, expected %d", index, path, actual, expected)
		}
	}
	return nil
}
