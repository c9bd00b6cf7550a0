package diskio

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// scrubBytesPerSecond paces ScrubDatabase from file to file.
	scrubBytesPerSecond = 16 << 20

	tableSuffix, blobSuffix = ".sst", ".blob"
	// The index block of a blob file has the offsets of its value blocks in this column, after a header of this length.
	blobOffsetColumn, blobIndexHeaderLength = 1, 4
)

// ScrubDatabase verifies the checksum of every block in the tables and blob files of database, which is in directory.
// It bypasses the block cache, and includes overwritten rows, which a compaction will read. Damage gives ErrDamaged.
func ScrubDatabase(ctx context.Context, database *pebble.DB, files vfs.FS, directory string) error {
	sizes, err := listLiveFiles(database)
	if err != nil {
		return err
	}
	limiter := rate.NewLimiter(scrubBytesPerSecond, scrubBytesPerSecond)
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		for remaining := sizes[name]; remaining > 0; remaining -= scrubBytesPerSecond {
			if err := limiter.WaitN(ctx, min(remaining, scrubBytesPerSecond)); err != nil {
				return err
			}
		}
		path, verify := files.PathJoin(directory, name), verifyTable
		if strings.HasSuffix(name, blobSuffix) {
			verify = func(file vfs.File) error { return readBlobFile(file, verifyBlobBlocks) }
		}
		verifyErr := verifyFile(files, path, verify)
		if verifyErr == nil {
			continue
		}
		// A compaction may have deleted the file since it was listed.
		if current, err := listLiveFiles(database); err != nil {
			return err
		} else if _, isLive := current[name]; isLive {
			return verifyErr
		}
	}
	return nil
}

// listLiveFiles returns the sizes of the tables and blob files of database, by name.
func listLiveFiles(database *pebble.DB) (map[string]int, error) {
	for {
		// Pebble has no other list of its blob files. The iterator keeps the version from being released.
		version := database.DebugCurrentVersion()
		iterator, err := database.NewIter(nil)
		if err != nil {
			return nil, err
		}
		if database.DebugCurrentVersion() != version {
			if err := iterator.Close(); err != nil {
				return nil, err
			}
			continue
		}
		sizes := map[string]int{}
		for _, level := range version.Levels {
			for table := range level.All() {
				sizes[table.TableBacking.DiskFileNum.String()+tableSuffix] = int(table.TableBacking.Size)
			}
		}
		for file := range version.BlobFiles.All() {
			sizes[file.Physical.FileNum.String()+blobSuffix] = int(file.Physical.Size)
		}
		return sizes, iterator.Close()
	}
}

// verifyFile passes the file at path to verify, which closes it, and names path in the error.
func verifyFile(files vfs.FS, path string, verify func(vfs.File) error) error {
	file, err := files.Open(path)
	if err == nil {
		err = verify(file)
	}
	if err != nil {
		return MarkContentDamage(fmt.Errorf("file %q: %w", path, err))
	}
	return nil
}

func verifyTable(file vfs.File) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := new(pebble.Options)
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// readBlobFile verifies the footer of file, calls read unless it is nil, and closes file.
func readBlobFile(file vfs.File, read func(*blob.FileReader) error) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err == nil && read != nil {
		err = read(reader)
	}
	return errors.Join(err, readable.Close())
}

func verifyBlobFooter(file vfs.File) error { return readBlobFile(file, nil) }

func verifyBlobBlocks(reader *blob.FileReader) error {
	index, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	decoder := colblk.DecodeBlock(index.BlockData(), blobIndexHeaderLength)
	offsets := colblk.DecodeColumn(&decoder, blobOffsetColumn, decoder.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for row := range decoder.Rows() {
		handle := block.Handle{Offset: offsets.At(row), Length: offsets.At(row+1) - offsets.At(row) - block.TrailerLen}
		values, err := reader.ReadValueBlock(context.Background(), block.NoReadEnv, nil, handle)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}

// verifyBlobFooters opens each blob file of the closed database in directory. Pebble 2.1.7 does not at its
// start, and panics when a read or a compaction cannot open one.
func verifyBlobFooters(directory string, options *pebble.Options) error {
	readOnly := options.Clone()
	readOnly.ReadOnly = true
	database, err := pebble.Open(directory, readOnly)
	if err != nil {
		return MarkDamage(err)
	}
	sizes, err := listLiveFiles(database)
	for name := range sizes {
		if err == nil && strings.HasSuffix(name, blobSuffix) {
			err = verifyFile(options.FS, options.FS.PathJoin(directory, name), verifyBlobFooter)
		}
	}
	return errors.Join(err, database.Close())
}

// blobCheckingFileSystem precedes that panic for a blob file that is damaged while its database is open.
type blobCheckingFileSystem struct {
	vfs.FS
	// handleDamage must not return.
	handleDamage func(error)
}

func (files *blobCheckingFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(path, blobSuffix) {
		if err := verifyFile(files.FS, path, verifyBlobFooter); errors.Is(err, ErrDamaged) {
			files.handleDamage(err)
		}
	}
	return files.FS.Open(path, options...)
}
