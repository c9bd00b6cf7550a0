package bench

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

var (
	createdLayout    = treeLayout{[]int{20}, 1000, 256, 8 * kibibyte}
	smallSaveLayout  = treeLayout{nil, 100, kibibyte, 32 * kibibyte}
	largeSaveLayout  = treeLayout{nil, 8, 4 * mebibyte, 16 * mebibyte}
	remoteSaveLayout = treeLayout{[]int{4}, 8, kibibyte, 32 * kibibyte}
	movedSmallLayout = treeLayout{[]int{25}, 1000, 256, 8 * kibibyte}
	movedLargeLayout = treeLayout{nil, 4, 8 * mebibyte, 8 * mebibyte}
)

const (
	creatorCount     = 16
	appendCount      = 4000
	syncedWriteCount = 150
	localLockCount   = 100
	localTurnCount   = 40
	remoteTurnCount  = 10
	remoteLockCount  = 4
)

func (t *trial) verifyMissing(store fileStore, path string) error {
	if _, err := store.Stat(t.ctx, path); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%q is not reported as missing", path), err)
	}
	return nil
}

// runCreates looks each name up before it creates it, as cp does.
func (t *trial) runCreates() error {
	files, err := t.makeDirectories(t.root, createdLayout)
	if err != nil {
		return err
	}
	err = t.measure("parallel", func() error {
		return t.runCalls(creatorCount, files, func(file shotbench.File) error {
			if err := t.verifyMissing(t.owner[0], file.GetPath(t.root)); err != nil {
				return err
			}
			return t.owner[0].WriteFile(t.ctx, file.GetPath(t.root), file.BuildContent(), 0o644)
		})
	})
	return errors.Join(err, t.verifyTree(t.owner[1], t.root, files))
}

// saveFile writes a temporary file and renames it.
func (t *trial) saveFile(store fileStore, path string, content []byte) error {
	if err := store.WriteFile(t.ctx, path+".tmp", content, 0o644); err != nil {
		return err
	}
	return store.Rename(t.ctx, path+".tmp", path)
}

// measureSaves saves the files of layout through store, one after another.
func (t *trial) measureSaves(name string, store fileStore, layout treeLayout) error {
	root := path.Join(t.root, name)
	files, err := t.makeDirectories(root, layout)
	if err != nil {
		return err
	}
	err = t.measureRepeated(name, len(files), func(index int) error {
		return t.saveFile(store, files[index].GetPath(root), files[index].BuildContent())
	})
	return errors.Join(err, t.verifyTree(t.owner[1], root, files))
}

func (t *trial) runSaves() error {
	return errors.Join(t.measureSaves("small", t.owner[0], smallSaveLayout), t.measureSaves("large", t.owner[0], largeSaveLayout))
}

// runWrites appends to a log, and then overwrites its lines with an fsync after each.
func (t *trial) runWrites() error {
	logPath, lineCount := path.Join(t.root, "log"), t.scaleCount(appendCount)
	formatLine := func(index int) []byte { return fmt.Appendf(nil, "%063d\n", index) }
	var expected []byte
	err := t.useFile(t.owner[0], logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, func(file storedFile) error {
		return t.measureWarm("appends", lineCount, func(index int) error {
			line := formatLine(index)
			expected = append(expected, line...)
			return writeContent(file, line)
		})
	})
	if err != nil {
		return err
	}
	err = t.useFile(t.owner[0], logPath, os.O_WRONLY, func(file storedFile) error {
		return t.measureRepeated("fsync", t.scaleCount(syncedWriteCount), func(index int) error {
			line := formatLine(lineCount + index)
			offset := index * (appendCount / syncedWriteCount) % lineCount * len(line)
			copy(expected[offset:], line)
			_, err := file.WriteAt(line, int64(offset))
			return errors.Join(err, file.Sync())
		})
	})
	if err != nil {
		return err
	}
	return t.verifyContent(logPath, expected)
}

func (t *trial) verifyContent(logPath string, expected []byte) error {
	actual, err := t.owner[1].ReadFile(t.ctx, logPath)
	if err == nil && !bytes.Equal(actual, expected) {
		err = fmt.Errorf("%q has %d bytes that differ from the %d written", logPath, len(actual), len(expected))
	}
	return err
}

// runRemoteChanges changes directories and files of the other site.
func (t *trial) runRemoteChanges() error {
	if err := t.measureSaves("saves", t.remote[0], remoteSaveLayout); err != nil {
		return err
	}
	root := path.Join(t.root, "chmod")
	files, err := t.writeTree(root, remoteSaveLayout)
	if err != nil {
		return err
	}
	err = t.measureRepeated("chmod", len(files), func(index int) error { return t.remote[0].Chmod(t.ctx, files[index].GetPath(root), 0o600) })
	if err != nil {
		return err
	}
	return t.runCalls(readerCount, files, func(file shotbench.File) error {
		info, err := t.owner[1].Stat(t.ctx, file.GetPath(root))
		if err == nil && info.Mode() != 0o600 {
			err = fmt.Errorf("%q has mode %v after chmod, expected 0600", file.GetPath(root), info.Mode())
		}
		return err
	})
}

func (t *trial) runLocks() error {
	lockPath := path.Join(t.root, "lock")
	if err := t.owner[0].WriteFile(t.ctx, lockPath, []byte("content"), 0o644); err != nil {
		return err
	}
	measureLocks := func(name string, store fileStore, mode client.LockMode, lockCount int) error {
		return t.useFile(store, lockPath, os.O_RDONLY, func(file storedFile) error {
			return t.measureRepeated(name, t.scaleCount(lockCount), func(int) error { return errors.Join(file.Lock(t.ctx, mode), file.Unlock()) })
		})
	}
	return errors.Join(
		measureLocks("exclusive", t.owner[0], client.LockExclusive, localLockCount),
		measureLocks("remote-shared", t.remote[0], client.LockShared, remoteLockCount))
}

func (t *trial) runMoves() error {
	return errors.Join(t.measureMove("small", movedSmallLayout), t.measureMove("large", movedLargeLayout))
}

func (t *trial) measureMove(name string, layout treeLayout) error {
	root := path.Join(t.root, name)
	files, err := t.writeTree(root, layout)
	if err != nil {
		return err
	}
	if err := t.measureCall(name, func() error { return t.owner[0].moveTree(t.ctx, root, destinationSite) }); err != nil {
		return err
	}
	location, err := t.Program.LocateSubtree(t.ctx, path.Join(t.status.Sites[1].Mounts[0].Path, root))
	if err == nil && !location.HasAllBytesAt(destinationSite) {
		err = fmt.Errorf("after the move to %s, the bytes of %q are owned as %v", destinationSite, root, location.BytesBySite)
	}
	return errors.Join(err, t.verifyTree(t.remote[0], root, files))
}

// runTurns has two mounts append to one open log in turns, within a site and between two, without and with read access.
func (t *trial) runTurns() error {
	return errors.Join(
		t.measureTurns("local", t.owner[1], os.O_WRONLY, localTurnCount), t.measureTurns("local-readable", t.owner[1], os.O_RDWR, localTurnCount),
		t.measureTurns("remote", t.remote[0], os.O_WRONLY, remoteTurnCount), t.measureTurns("remote-readable", t.remote[0], os.O_RDWR, remoteTurnCount))
}

func (t *trial) measureTurns(name string, partner fileStore, accessMode, turnCount int) error {
	logPath, expected := path.Join(t.root, name), []byte("header\n")
	if err := t.owner[0].WriteFile(t.ctx, logPath, expected, 0o644); err != nil {
		return err
	}
	err := t.useFile(t.owner[0], logPath, accessMode|os.O_APPEND, func(first storedFile) error {
		return t.useFile(partner, logPath, accessMode|os.O_APPEND, func(second storedFile) error {
			return t.measureRepeated(name, t.scaleCount(turnCount), func(index int) error {
				line := fmt.Appendf(nil, "%063d\n", index)
				expected = append(expected, line...)
				return writeContent([]storedFile{first, second}[index%2], line)
			})
		})
	})
	if err != nil {
		return err
	}
	return t.verifyContent(logPath, expected)
}
