package bench

import (
	"errors"
	"math/rand/v2"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

var (
	archivedLayout    = treeLayout{[]int{3, 3}, 150, 256, 128 * kibibyte}
	mappedSmallLayout = treeLayout{[]int{4}, 200, 4 * kibibyte, 256 * kibibyte}
	storedSmallLayout = treeLayout{nil, 1, 4 * mebibyte, 4 * mebibyte}
	storedLargeLayout = treeLayout{nil, 1, 96 * mebibyte, 96 * mebibyte}
)

const mappedStoreCount = 2000

// runTools runs standard programs at the owner's site.
func (t *trial) runTools() error {
	files, err := t.writeTree(path.Join(t.root, "source"), archivedLayout)
	if err != nil {
		return err
	}
	getPath := func(name string) string { return t.getMountPath(t.owner[0], name) }
	if err := os.Mkdir(getPath("extracted"), 0o755); err != nil {
		return err
	}
	if _, err := runProgram(t.ctx, "tar", "-C", getPath("source"), "-cf", getPath("archive"), "."); err != nil {
		return err
	}
	for _, arguments := range [][]string{
		{"tar", "-C", getPath("extracted"), "-xf", getPath("archive")},
		{"cp", "-a", getPath("extracted"), getPath("copied")},
		{"chmod", "-R", "o=", getPath("copied")},
		{"rm", "-r", getPath("extracted")},
	} {
		err := t.measureCall(arguments[0], func() error {
			_, err := runProgram(t.ctx, arguments...)
			return err
		})
		if err != nil {
			return err
		}
	}
	return errors.Join(t.verifyTree(t.owner[1], path.Join(t.root, "copied"), files), checkRemoved(t.getMountPath(t.owner[1], "extracted")))
}

// runCopies copies a large file with cp, as for a new version of a cache.
func (t *trial) runCopies() error {
	files, err := t.writeTree(path.Join(t.root, "v1"), storedLargeLayout)
	if err != nil {
		return err
	}
	err = t.measureCall("cp", func() error {
		_, err := runProgram(t.ctx, "cp", "-r", t.getMountPath(t.owner[0], "v1"), t.getMountPath(t.owner[0], "v2"))
		return err
	})
	return errors.Join(err, t.verifyTree(t.owner[1], path.Join(t.root, "v2"), files))
}

// runTreeCommands changes and removes a tree from the site that does not own it.
func (t *trial) runTreeCommands() error {
	if _, err := t.writeTree(path.Join(t.root, "tree"), movedSmallLayout); err != nil {
		return err
	}
	for _, arguments := range [][]string{{"chmod", "-R", "g+w"}, {"rm", "-r"}} {
		err := t.measureCall(arguments[0], func() error {
			_, err := t.Program.RunCommand(t.ctx, append(arguments, t.getMountPath(t.remote[0], "tree"))...)
			return err
		})
		if err != nil {
			return err
		}
	}
	return checkRemoved(t.getMountPath(t.owner[1], "tree"))
}

// runMappings reads many files through mmap, and stores into a small and a large shared mapping.
func (t *trial) runMappings() error {
	files, err := t.writeTree(path.Join(t.root, "reads"), mappedSmallLayout)
	if err != nil {
		return err
	}
	err = t.measureRepeated("reads", len(files), func(index int) error {
		_, err := files[index].VerifyMapping(t.getMountPath(t.owner[1], "reads"))
		return err
	})
	return errors.Join(err, t.measureStores("small-stores", storedSmallLayout), t.measureStores("large-stores", storedLargeLayout))
}

func (t *trial) measureStores(name string, layout treeLayout) error {
	files, err := t.writeTree(path.Join(t.root, name), layout)
	if err != nil {
		return err
	}
	expected := files[0].BuildContent()
	if err := t.measure(name, func() error { return t.storeBytes(t.getMountPath(t.owner[0], name), files[0], expected) }); err != nil {
		return err
	}
	return checkFileContent(files[0].GetPath(t.getMountPath(t.owner[1], name)), expected)
}

// storeBytes inverts random bytes of file through a shared mapping, and the same bytes of expected.
func (t *trial) storeBytes(root string, file shotbench.File, expected []byte) error {
	opened, err := os.OpenFile(file.GetPath(root), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	mapping, err := unix.Mmap(int(opened.Fd()), 0, len(expected), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return errors.Join(os.NewSyscallError("mmap", err), opened.Close())
	}
	random := rand.New(rand.NewPCG(t.Seed, 2))
	for range t.scaleCount(mappedStoreCount) {
		offset := random.IntN(len(expected))
		mapping[offset], expected[offset] = ^mapping[offset], ^expected[offset]
	}
	err = t.timeCall(func() error { return os.NewSyscallError("msync", unix.Msync(mapping, unix.MS_SYNC)) })
	return errors.Join(err, unix.Munmap(mapping), opened.Close())
}
