package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// importTimeFactor is how many times as long as copyWithSyncs a program may take to import a tree at its owner.
const importTimeFactor = 2

// importLayout has 3,010 entries, of which a tenth are directories.
var importLayout = treeLayout{[]int{10, 30}, 2700, 128, 16 * kibibyte}

// measureImports copies small files from the local disk into new directories of the source site.
func (r *takeoverRun) measureImports(ctx context.Context) error {
	files := r.scaleLayout(importLayout).buildTree(r.Seed, rand.New(rand.NewPCG(r.Seed, 0)))
	source := filepath.Join(r.scratch, "import")
	if err := files.writeFiles(ctx, source); err != nil {
		return err
	}
	if _, err := runProgram(ctx, "tar", "-C", source, "-cf", source+".tar", "."); err != nil {
		return err
	}
	for _, program := range [][]string{{"tar", "-xf", source + ".tar", "-C"}, {"cp", "-a", source + "/."}, {"rsync", "-a", source + "/"}} {
		name := "import-" + program[0]
		root, start := r.getShotPath(sourceSite, 1, name, sourceSite), time.Now()
		if err := copyWithSyncs(source, filepath.Join(r.scratch, name)); err != nil {
			return err
		}
		diskTime := time.Since(start)
		if err := os.MkdirAll(root, 0o755); err != nil {
			return err
		}
		start = time.Now()
		if _, err := runProgram(ctx, append(program, root)...); err != nil {
			return err
		}
		duration, limit := time.Since(start), importTimeFactor*diskTime
		r.report.addTarget(fmt.Sprintf("an import with %s takes at most %.2f s", program[0], limit.Seconds()), duration <= limit,
			"%.2f s; %.2f s on the disk", duration.Seconds(), diskTime.Seconds())
		if err := files.verifyFiles(ctx, r.getShotPath(sourceSite, 3, name, sourceSite)); err != nil {
			return err
		}
	}
	return nil
}

// copyWithSyncs copies the tree at source to destination, with one fsync for each entry.
func copyWithSyncs(source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		var content []byte
		copyPath := filepath.Join(destination, name)
		if err != nil {
			return err
		} else if entry.IsDir() {
			err = os.Mkdir(copyPath, 0o755)
		} else if content, err = os.ReadFile(filepath.Join(source, name)); err == nil {
			err = os.WriteFile(copyPath, content, 0o644)
		}
		if err != nil {
			return err
		}
		copied, err := os.Open(copyPath)
		if err != nil {
			return err
		}
		return errors.Join(copied.Sync(), copied.Close())
	})
}
