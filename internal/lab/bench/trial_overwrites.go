package bench

import (
	"errors"
	"fmt"
	"os"
	"path"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

// overwriteLoad is a number of writers that each save one file of size bytes saveCount times.
type overwriteLoad struct {
	name                         string
	size, writerCount, saveCount int
}

// The first two sizes are inline content, and the last is an extent.
var overwriteLoads = []overwriteLoad{
	{"4k-serial", 4 * kibibyte, 1, 40}, {"4k", 4 * kibibyte, 16, 16}, {"60k", 60_000, 16, 16}, {"1m", mebibyte, 4, 6},
}

// runOverwrites saves files that exist already, in each of the three ways that add an entry to the trash.
func (t *trial) runOverwrites() (err error) {
	store := t.owner[0]
	writeFile := func(filePath string, content []byte) error { return store.WriteFile(t.ctx, filePath, content, 0o644) }
	for _, method := range []struct {
		name string
		save func(filePath string, content []byte) error
	}{
		{"rename", func(filePath string, content []byte) error { return t.saveFile(store, filePath, content) }},
		{"unlink", func(filePath string, content []byte) error {
			return errors.Join(os.Remove(store.(mountStore).getPath(filePath)), writeFile(filePath, content))
		}},
		{"truncation", writeFile},
	} {
		for index := 0; index < len(overwriteLoads) && err == nil; index++ {
			err = t.measureOverwrites(method.name+"-"+overwriteLoads[index].name, overwriteLoads[index], method.save)
		}
	}
	return err
}

func (t *trial) measureOverwrites(name string, load overwriteLoad, save func(filePath string, content []byte) error) error {
	root, saveCount := path.Join(t.root, name), t.scaleCount(load.saveCount)
	getVersion := func(writer, version int) shotbench.File {
		return shotbench.NewFile(t.Seed+uint64(version), fmt.Sprint(writer, "/scene"), int64(load.size))
	}
	writers, lastVersions := make([]int, load.writerCount), make([]shotbench.File, load.writerCount)
	for writer := range writers {
		writers[writer], lastVersions[writer] = writer, getVersion(writer, saveCount)
		first := getVersion(writer, 0)
		err := errors.Join(t.owner[0].MkdirAll(t.ctx, path.Dir(first.GetPath(root)), 0o755), t.owner[0].WriteFile(t.ctx, first.GetPath(root), first.BuildContent(), 0o644))
		if err != nil {
			return err
		}
	}
	err := t.measure(name, func() error {
		_, err := runThreads(t.ctx, load.writerCount, writers, func(writer int, _ []byte) (int64, error) {
			return 0, t.repeatCall(saveCount, func(index int) error {
				file := getVersion(writer, index+1)
				return save(file.GetPath(root), file.BuildContent())
			})
		})
		return err
	})
	return errors.Join(err, t.verifyTree(t.owner[1], root, lastVersions))
}
