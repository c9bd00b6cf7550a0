package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	labelFileName  = "disk.json"
	maxLabelLength = 4096
)

// diskLabel identifies a disk wherever it is mounted. Each attachment rewrites it.
type diskLabel struct {
	// Owner is Config.Owner.
	Owner string `json:"owner"`
	// Number is random, and is 0 for a disk that has been internal.
	Number uint32 `json:"number"`
	// Incarnation is that of the store at the last attachment. An index that lacks it is older than the disk, or has never had it.
	// It is 0 between LabelInternalDisk and the next attachment.
	Incarnation uint64 `json:"incarnation,string"`
}

// readLabel returns nil if directory has none.
func readLabel(fileSystem FileSystem, directory string) (*diskLabel, error) {
	path := fileSystem.PathJoin(directory, labelFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	label := &diskLabel{}
	if err := json.NewDecoder(io.LimitReader(file, maxLabelLength)).Decode(label); err != nil {
		return nil, fmt.Errorf("read %q: %w", path, err)
	}
	return label, nil
}

// writeLabel is atomic and durable.
func writeLabel(fileSystem FileSystem, directory string, label diskLabel) error {
	path := fileSystem.PathJoin(directory, labelFileName)
	file, err := fileSystem.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(label), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+".new", path); err != nil {
		return err
	}
	return syncDirectory(fileSystem, directory)
}

// LabelInternalDisk lets a closed store keep the segments in directory after its index has been moved from there.
func LabelInternalDisk(directory, owner string) error {
	return writeLabel(NewLocalFileSystem(nil), directory, diskLabel{Owner: owner})
}

// HasLabel reports whether directory is a disk of some store.
func HasLabel(directory string) bool {
	label, _ := readLabel(NewLocalFileSystem(nil), directory) // It is nil after an error.
	return label != nil
}

// isOwnIncarnation reports whether the index has all updates that preceded the start of incarnation.
func (store *Store) isOwnIncarnation(incarnation uint64) bool {
	return incarnation == store.identity.Incarnation ||
		slices.ContainsFunc(store.identity.Ancestors, func(ancestor *pb.ExtentLogCursor) bool { return ancestor.Incarnation == incarnation })
}

// probeDisk fails disk unless its directory still has its label, and returns nil if it has. A disk that was unmounted or exchanged
// would otherwise look like one that has lost files.
func (store *Store) probeDisk(disk *disk) error {
	if disk.isInternal {
		return nil
	}
	defer disk.calls.beginCall()()
	label, err := readLabel(disk.fileSystem, disk.directory)
	var info fs.FileInfo
	if err == nil {
		info, err = disk.fileSystem.Stat(disk.fileSystem.PathJoin(disk.directory, labelFileName))
	}
	// Only the inode tells a disk from an older copy of itself.
	if err == nil && (label == nil || label.Number != disk.number || getFileID(info) != disk.labelFile) {
		err = fmt.Errorf("its file %s was replaced", labelFileName)
	}
	if err != nil && !isResourceError(err) {
		store.failDisk(disk, err)
	}
	return err
}
