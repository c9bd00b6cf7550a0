package diskio

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/base/compaction"
)

// databaseRetryDelay follows each failed write of a database. Pebble repeats a failed flush or
// compaction at once and without limit.
const databaseRetryDelay = 250 * time.Millisecond

// OpenDatabase is pebble.Open for a store of a node. It sets the logger and the compaction scheduler of
// options, and wraps its file system, which must be set. name is for the log. Unless options handle corruption, it ends the process.
func OpenDatabase(directory string, options *pebble.Options, name string, logger *slog.Logger) (*pebble.DB, error) {
	if err := rewriteManifests(options.FS, directory); err != nil {
		return nil, err
	}
	// Peek reads only the names of files, so its error is no sign of damage.
	description, err := pebble.Peek(directory, options.FS)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	options.Logger = pebbleLogger{logger, name}
	options.EventListener = cmp.Or(options.EventListener, &pebble.EventListener{})
	options.EventListener.BackgroundError = func(err error) {
		if !pebble.IsCorruptionError(err) {
			logger.Error(name, "error", err)
		} else if pebble.ExtractDataCorruptionInfo(err) == nil { // Pebble has reported the others.
			options.EventListener.DataCorruption(pebble.DataCorruptionInfo{Path: directory, Details: err})
		}
	}
	if options.EventListener.DataCorruption == nil {
		options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) {
			ExitProcess(logger, fmt.Errorf("%s: %w", name, DescribeCorruption(info)))
		}
	}
	if err == nil && description.Exists && options.Experimental.ValueSeparationPolicy != nil {
		if err := verifyBlobFooters(directory, options); err != nil {
			return nil, err
		}
	}
	options.FS = FailureHandler(func(error) { time.Sleep(databaseRetryDelay) }).WrapFileSystem(&blobCheckingFileSystem{
		options.FS, func(err error) {
			options.EventListener.DataCorruption(pebble.DataCorruptionInfo{Path: directory, Details: err})
			select {} // The listener's owner ends the process.
		},
	})
	options.Experimental.CompactionScheduler = compaction.NewScheduler()
	database, err := pebble.Open(directory, options)
	return database, MarkDamage(err)
}

// DescribeCorruption returns an ErrDamaged that names the file of info.
func DescribeCorruption(info pebble.DataCorruptionInfo) error {
	if errors.Is(info.Details, ErrDamaged) {
		return info.Details
	}
	return fmt.Errorf("file %q: %w: %w", info.Path, info.Details, ErrDamaged)
}

// rewriteManifests makes durable what pebble.Open is going to read, because it deletes the tables that
// the manifest omits. It copies the contents of a write-ahead log to a new table by itself.
func rewriteManifests(files vfs.FS, directory string) error {
	names, err := files.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, "MANIFEST-") {
			err = rewriteFile(files, files.PathJoin(directory, name))
		}
	}
	return err
}

func rewriteFile(files vfs.FS, path string) error {
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		err = RewriteRange(file, 0, info.Size())
	}
	return errors.Join(err, file.SyncData(), file.Close())
}
