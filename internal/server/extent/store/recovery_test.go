package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pageCache has the semantics of Linux for segments and manifests: a sync stores only the dirty bytes, and
// a failed one marks them clean. FS is the content that reads return.
type pageCache struct {
	vfs.FS
	shouldFailSync bool
	// isLost has the offsets of a file that are neither dirty nor on the disk.
	isLost map[string]map[int64]bool
}

type cachedFile struct {
	vfs.File
	cache *pageCache
	path  string
	dirty []ByteRange
}

func (cache *pageCache) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.Contains(path, "segments/") && cache.isLost[path] == nil {
		return file, err
	}
	if cache.isLost[path] == nil {
		cache.isLost[path] = map[int64]bool{}
	}
	return &cachedFile{File: file, cache: cache, path: path}, nil
}

func (cache *pageCache) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := cache.FS.Create(path, category)
	return cache.wrapFile(path, file, err)
}

func (cache *pageCache) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := cache.FS.OpenReadWrite(path, category, options...)
	return cache.wrapFile(path, file, err)
}

func (file *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	file.dirty = append(file.dirty, ByteRange{offset, int64(len(data))})
	return file.File.WriteAt(data, offset)
}

func (file *cachedFile) SyncData() error {
	for _, dirty := range file.dirty {
		for offset := dirty.Offset; offset < dirty.Offset+dirty.Length; offset++ {
			file.cache.isLost[file.path][offset] = file.cache.shouldFailSync
		}
	}
	if file.dirty = nil; file.cache.shouldFailSync {
		return syscall.EIO
	}
	return nil
}

func TestRecoveryStoresWhatAFailedSyncLeftInThePageCache(t *testing.T) {
	cache := &pageCache{FS: vfs.NewMem(), isLost: map[string]map[int64]bool{}}
	store := openMemoryStore(t, cache)
	store.config.OnFatalError = func(error) {}
	requireError(t, putExtent(store, 1), nil)
	cache.shouldFailSync = true
	requireError(t, putExtent(store, 2), syscall.EIO)
	requireError(t, store.Close(), syscall.EIO)
	cache.shouldFailSync = false
	names, err := cache.List("/data/extents/index")
	requireError(t, err, nil)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			cache.isLost["/data/extents/index/"+name] = map[int64]bool{0: true}
		}
	}

	restarted := openMemoryStore(t, cache)
	defer restarted.Close()
	requireError(t, errors.Join(readExtent(restarted, 1), readExtent(restarted, 2)), nil)
	for path, offsets := range cache.isLost {
		for offset, isLost := range offsets {
			if isLost {
				t.Fatalf("recovery has used offset %d of %q, which is not on the disk", offset, path)
			}
		}
	}
}

func TestOpenReplaysSegmentsThatReturnAfterAStartOnIncompleteCopies(t *testing.T) {
	const extentCount = 12
	for name, changeContent := range map[string]func(content []byte) []byte{
		"empty":     func([]byte) []byte { return nil },
		"truncated": func(content []byte) []byte { return content[:len(content)/2] },
		"zero tail": func(content []byte) []byte {
			return slices.Concat(content[:len(content)/2], make([]byte, len(content)-len(content)/2))
		},
	} {
		for _, shouldReclaim := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, reclaim %v", name, shouldReclaim), func(t *testing.T) {
				disk := vfs.NewCrashableMem()
				config := newConfig(memoryFileSystem{disk}, "/data/extents")
				store := openStore(t, config)
				for sequence := range uint64(extentCount) {
					requireError(t, putExtent(store, 3*sequence+1), nil)
				}
				disk, path := disk.CrashClone(vfs.CrashCloneCfg{}), store.getSegmentPath(1)
				requireError(t, store.Close(), nil)
				file, err := disk.Open(path)
				requireError(t, err, nil)
				content, err := io.ReadAll(file)
				requireError(t, errors.Join(err, file.Close()), nil)
				openWithSegment := func(content []byte) *Store {
					file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
					requireError(t, err, nil)
					_, err = file.Write(slices.Clone(content))
					requireError(t, errors.Join(err, file.Close()), nil)
					return openStore(t, newConfig(memoryFileSystem{disk}, config.Directory))
				}

				store = openWithSegment(changeContent(content))
				requireError(t, readExtent(store, 3*extentCount-2), ErrNotFound)
				if shouldReclaim {
					requireError(t, store.Reclaim(), nil)
				}
				requireError(t, store.Close(), nil)

				store = openWithSegment(content)
				defer store.Close()
				requireError(t, store.Reclaim(), nil)
				for sequence := range uint64(extentCount) {
					requireError(t, readExtent(store, 3*sequence+1), nil)
				}
			})
		}
	}
}
