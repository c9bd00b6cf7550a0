package client

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// Inode is the result of FileInfo.Sys.
type Inode struct {
	// ID is the inode number. Only Seal and Unseal change it, and it is reused only after a restore of the cluster.
	ID                  uint64
	UID, GID, LinkCount uint32
	// AllocatedBytes is the size without the holes.
	AllocatedBytes         uint64
	AccessTime, ChangeTime time.Time
}

type fileInfo struct {
	name       string
	attributes volume.Attributes
}

func newFileInfo(filePath string, attributes volume.Attributes) (fs.FileInfo, error) {
	if attributes.IsPinned && !attributes.IsSealed {
		return nil, fmt.Errorf("the directory's owner is cut off, so its times and link count are unknown: %w", syscall.EHOSTUNREACH)
	}
	return &fileInfo{path.Base(filePath), attributes}, nil
}

func (info *fileInfo) Name() string       { return info.name }
func (info *fileInfo) Size() int64        { return int64(info.attributes.Size) }
func (info *fileInfo) Mode() fs.FileMode  { return decodeMode(info.attributes.Mode) }
func (info *fileInfo) ModTime() time.Time { return time.Unix(0, info.attributes.MtimeNs) }
func (info *fileInfo) IsDir() bool        { return isDirectory(info.attributes) }

func (info *fileInfo) Sys() any {
	attributes := info.attributes
	return &Inode{
		ID: attributes.ID, UID: attributes.UID, GID: attributes.GID, LinkCount: attributes.LinkCount,
		AllocatedBytes: attributes.AllocatedBytes, AccessTime: time.Unix(0, attributes.AtimeNs), ChangeTime: time.Unix(0, attributes.CtimeNs),
	}
}

var fileTypes = map[uint32]fs.FileMode{
	syscall.S_IFDIR: fs.ModeDir, syscall.S_IFLNK: fs.ModeSymlink, syscall.S_IFIFO: fs.ModeNamedPipe, syscall.S_IFSOCK: fs.ModeSocket,
	syscall.S_IFBLK: fs.ModeDevice, syscall.S_IFCHR: fs.ModeDevice | fs.ModeCharDevice,
}

var specialBits = []struct {
	encoded uint32
	decoded fs.FileMode
}{{syscall.S_ISUID, fs.ModeSetuid}, {syscall.S_ISGID, fs.ModeSetgid}, {syscall.S_ISVTX, fs.ModeSticky}}

func decodeMode(mode uint32) fs.FileMode {
	decoded := fs.FileMode(mode).Perm() | fileTypes[mode&syscall.S_IFMT]
	for _, bit := range specialBits {
		if mode&bit.encoded != 0 {
			decoded |= bit.decoded
		}
	}
	return decoded
}

func encodePermissions(mode fs.FileMode) uint32 {
	encoded := uint32(mode.Perm())
	for _, bit := range specialBits {
		if mode&bit.decoded != 0 {
			encoded |= bit.encoded
		}
	}
	return encoded
}

// directoryEntry implements fs.DirEntry.
type directoryEntry struct {
	volume   *volume.Volume
	name     string
	id       uint64
	fileType fs.FileMode
}

func (entry *directoryEntry) Name() string      { return entry.name }
func (entry *directoryEntry) IsDir() bool       { return entry.fileType.IsDir() }
func (entry *directoryEntry) Type() fs.FileMode { return entry.fileType }

func (entry *directoryEntry) Info() (fs.FileInfo, error) {
	attributes, err := entry.volume.GetAttributes(context.Background(), entry.id)
	if volume.GetErrno(err) == syscall.ESTALE {
		err = syscall.ENOENT
	}
	if err != nil {
		return nil, newPathError("lstat", entry.name, err)
	}
	info, err := newFileInfo(entry.name, attributes)
	return info, newPathError("lstat", entry.name, err)
}

func (client *Client) listDirectory(ctx context.Context, directory uint64) ([]fs.DirEntry, error) {
	listing, err := client.volume.ListDirectory(ctx, directory)
	entries := make([]fs.DirEntry, len(listing.Entries))
	for index, entry := range listing.Entries {
		entries[index] = &directoryEntry{client.volume, string(entry.Name), entry.Child, fileTypes[entry.FileType]}
	}
	return entries, err
}
