package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
)

var (
	// changedLayout has 2,441 entries, and 240 MB that no change needs.
	changedLayout = treeLayout{[]int{40, 10}, 2000, 128, mebibyte}
	readLayout    = treeLayout{nil, 300, 2 * kibibyte, 2 * kibibyte}
	sceneLayout   = treeLayout{nil, 8, kibibyte, 16 * kibibyte}
)

const (
	saveCount = 4
	// Each of two writers writes every second block of one file.
	writtenTileCount  = 400
	writtenTileLength = 64 * kibibyte
	tileInterval      = 5 * time.Millisecond
)

// changeCase changes a new tree of the source site at site, and checks the result.
type changeCase struct {
	name    string
	layout  treeLayout
	measure func(r *toolRun, ctx context.Context, name, site string, files tree) error
}

var changeCases = []changeCase{
	{"chmod", changedLayout, (*toolRun).measureChmod},
	{"rm-large", changedLayout, (*toolRun).measureRemoval},
	{"rm-read", readLayout, (*toolRun).measureRemovalAfterRead},
	{"save", sceneLayout, (*toolRun).measureSaves},
	{"tiles", sceneLayout, (*toolRun).measureTiles},
	{"own-tree", smallFileLayout, (*toolRun).measureOwnTree},
	{"fsync", sceneLayout, (*toolRun).measureSyncs},
	{"locks", sceneLayout, (*toolRun).measureLockWaiters},
}

func (r *toolRun) measureChanges(ctx context.Context, site string) error {
	for _, selected := range changeCases {
		if !r.isSelected(selected.name) {
			continue
		}
		files := r.scaleLayout(selected.layout).buildTree(r.Seed, rand.New(rand.NewPCG(r.Seed, 0)))
		if err := files.writeFiles(ctx, r.getCasePath(sourceSite, 2, selected.name, site)); err != nil {
			return err
		}
		if err := selected.measure(r, ctx, selected.name, site, files); err != nil {
			return err
		}
	}
	return nil
}

// getCasePath returns the tree of the case name at site, on a mount of mountSite.
func (r *toolRun) getCasePath(mountSite string, mountIndex int, name, site string) string {
	return r.getPath(mountSite, mountIndex, name+"-"+site)
}

func (r *toolRun) recordCase(name string, run func() error) error {
	result, err := r.measureCase(name, func() (int64, error) { return 0, run() })
	r.report.Results = append(r.report.Results, result)
	return err
}

func (r *toolRun) measureChmod(ctx context.Context, name, site string, files tree) error {
	if err := r.measureTool(ctx, name, site, false, "chmod", "-R", "o=", r.getCasePath(site, 1, name, site)); err != nil {
		return err
	}
	root := r.getCasePath(site, 3, name, site)
	err := filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode()&0o007 != 0 {
			return fmt.Errorf("%s has mode %v after chmod", path, info.Mode())
		}
		return err
	})
	return errors.Join(err, files.verifyFiles(ctx, root))
}

func (r *toolRun) measureRemoval(ctx context.Context, name, site string, _ tree) error {
	if err := r.measureTool(ctx, name, site, false, "rm", "-r", r.getCasePath(site, 1, name, site)); err != nil {
		return err
	}
	return checkRemoved(r.getCasePath(sourceSite, 3, name, site))
}

func checkRemoved(path string) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s still exists after rm", path), err)
	}
	return nil
}

// measureRemovalAfterRead removes files that the other site has read.
func (r *toolRun) measureRemovalAfterRead(ctx context.Context, name, site string, files tree) error {
	reader := sourceSite
	if site == sourceSite {
		reader = destinationSite
	}
	if err := files.verifyFiles(ctx, r.getCasePath(reader, 4, name, site)); err != nil {
		return err
	}
	return r.measureRemoval(ctx, name, site, files)
}

// measureSaves loads a directory that its owner has stopped changing, and replaces one file repeatedly by rename.
func (r *toolRun) measureSaves(ctx context.Context, name, site string, files tree) error {
	root := r.getCasePath(site, 1, name, site)
	sleepUntil(ctx, time.Now().Add(2*placement.BaseDwell))
	if err := files.verifyFiles(ctx, root); err != nil {
		return err
	}
	path := files[0][0].GetPath(root)
	var content []byte
	for index := 1; index <= saveCount; index++ {
		content = []byte(strings.Repeat(fmt.Sprintln("version", index), 1000))
		err := r.recordCase(fmt.Sprintf("%s %d at %s", name, index, site), func() error {
			return errors.Join(os.WriteFile(path+".tmp", content, 0o644), os.Rename(path+".tmp", path))
		})
		if err != nil {
			return err
		}
	}
	return checkFileContent(files[0][0].GetPath(r.getCasePath(sourceSite, 3, name, site)), content)
}

// measureTiles times a writer at the source, while a mount of site writes the other blocks of its file.
func (r *toolRun) measureTiles(_ context.Context, name, site string, _ tree) error {
	content := make([]byte, max(2, int(writtenTileCount*r.Scale))*writtenTileLength)
	_, _ = rand.NewChaCha8([32]byte{byte(r.Seed)}).Read(content) // It never fails.
	getPath := func(mountSite string, mountIndex int) string {
		return filepath.Join(r.getCasePath(mountSite, mountIndex, name, site), "image")
	}
	if err := os.WriteFile(getPath(sourceSite, 1), nil, 0o644); err != nil {
		return err
	}
	var other errgroup.Group
	err := r.recordCase(name+" beside a writer at "+site, func() error {
		other.Go(func() error { return writeTiles(getPath(site, 3), content, 1) })
		return writeTiles(getPath(sourceSite, 1), content, 0)
	})
	if err := errors.Join(err, other.Wait()); err != nil {
		return err
	}
	return checkFileContent(getPath(sourceSite, 4), content)
}

func writeTiles(path string, content []byte, firstIndex int) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for offset := firstIndex * writtenTileLength; offset < len(content) && err == nil; offset += 2 * writtenTileLength {
		_, err = file.WriteAt(content[offset:offset+writtenTileLength], int64(offset))
		time.Sleep(tileInterval)
	}
	return errors.Join(err, file.Close())
}

func checkFileContent(path string, expected []byte) error {
	actual, err := os.ReadFile(path)
	if err == nil && !bytes.Equal(actual, expected) {
		return fmt.Errorf("%s has %d bytes that differ from the expected %d", path, len(actual), len(expected))
	}
	return err
}
