package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
	// treeWriterCount is the number of threads that write a tree.
	treeWriterCount = 32
)

// treeLayout describes a tree whose files are all in its leaves.
type treeLayout struct {
	// fanouts has the number of subdirectories per directory, by level.
	fanouts []int
	// fileCount is the total. Sizes are log-uniform in [minSize, maxSize].
	fileCount        int
	minSize, maxSize int64
}

// tree has the files of each leaf directory, in name order.
type tree [][]shotbench.File

func (layout treeLayout) buildTree(seed uint64, random *rand.Rand) tree {
	leaves := []string{""}
	for level, fanout := range layout.fanouts {
		var next []string
		for _, parent := range leaves {
			for index := range fanout {
				next = append(next, path.Join(parent, fmt.Sprintf("%c%04d", 'a'+level, index)))
			}
		}
		leaves = next
	}
	built := make(tree, min(len(leaves), layout.fileCount))
	for index := range layout.fileCount {
		size := float64(layout.minSize) * math.Pow(float64(layout.maxSize)/float64(layout.minSize), random.Float64())
		leaf := index % len(built)
		built[leaf] = append(built[leaf], shotbench.NewFile(seed, path.Join(leaves[leaf], fmt.Sprintf("item.%06d.dat", len(built[leaf]))), int64(size)))
	}
	return built
}

func (t tree) listFiles() (files []shotbench.File) {
	for _, leaf := range t {
		files = append(files, leaf...)
	}
	return files
}

func (t tree) writeFiles(ctx context.Context, root string) error {
	_, err := runThreads(ctx, treeWriterCount, t, func(leaf []shotbench.File, _ []byte) (int64, error) {
		return 0, os.MkdirAll(filepath.Dir(leaf[0].GetPath(root)), 0o755)
	})
	if err == nil {
		_, err = runThreads(ctx, treeWriterCount, t.listFiles(), func(file shotbench.File, buffer []byte) (int64, error) {
			return 0, file.Write(root, buffer)
		})
	}
	return err
}

// runThreads calls function for the items in order, on threadCount threads that each have a buffer
// of 1 MiB. It returns the sum of the results, and stops at the first error.
func runThreads[Item any](ctx context.Context, threadCount int, items []Item, function func(Item, []byte) (int64, error)) (int64, error) {
	var nextIndex, sum atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range threadCount {
		group.Go(func() error {
			buffer := make([]byte, mebibyte)
			for index := nextIndex.Add(1) - 1; index < int64(len(items)) && ctx.Err() == nil; index = nextIndex.Add(1) - 1 {
				result, err := function(items[index], buffer)
				if err != nil {
					return err
				}
				sum.Add(result)
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	return sum.Load(), err
}

func shuffleItems[Slice ~[]Item, Item any](random *rand.Rand, items Slice) Slice {
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}
