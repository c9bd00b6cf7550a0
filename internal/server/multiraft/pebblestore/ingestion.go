package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// ingestedTableSize is the amount of row data at which an Ingestion starts another table.
	ingestedTableSize = 64 << 20
	// ingestionSyncInterval spreads the writeback of a table, so that its sync does not delay commits.
	ingestionSyncInterval = 512 << 10
)

// Ingestion collects the rows of a snapshot in table files, outside the database.
type Ingestion struct {
	store     *Store
	group     uint32
	directory string
	paths     []string
	writer    *sstable.Writer // of the last path; nil once that is complete
	tableSize int
}

// StartIngestion returns an empty Ingestion, which the caller must close.
func (store *Store) StartIngestion(group uint32) (*Ingestion, error) {
	directory := filepath.Join(store.incomingDirectory, fmt.Sprint(store.ingestionCount.Add(1)))
	if err := store.options.FS.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return &Ingestion{store: store, group: group, directory: directory}, nil
}

// AddRow adds a row, whose key must be above the previous one.
func (ingestion *Ingestion) AddRow(key, value []byte) error {
	return ingestion.addPair(buildKey(ingestion.group, kindRow, key), value)
}

func (ingestion *Ingestion) addPair(key, value []byte) error {
	if ingestion.writer == nil {
		if err := ingestion.startTable(); err != nil {
			return err
		}
	}
	if err := ingestion.writer.Set(key, value); err != nil {
		return err
	}
	if ingestion.tableSize += len(key) + len(value); ingestion.tableSize >= ingestedTableSize {
		return ingestion.Sync()
	}
	return nil
}

func (ingestion *Ingestion) startTable() error {
	path := filepath.Join(ingestion.directory, fmt.Sprintf("%d.sst", len(ingestion.paths)))
	file, err := ingestion.store.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: ingestionSyncInterval})
	options := ingestion.store.options.MakeWriterOptions(0, ingestion.store.database.TableFormat())
	ingestion.paths = append(ingestion.paths, path)
	ingestion.writer, ingestion.tableSize = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), 0
	return nil
}

// Sync completes the table files of the rows added so far.
func (ingestion *Ingestion) Sync() error {
	writer := ingestion.writer
	if writer == nil {
		return nil
	}
	ingestion.writer = nil
	return writer.Close()
}

// Commit durably and atomically replaces the group's rows and state. It must follow Sync, and the
// group's GroupStore must not be in use.
func (ingestion *Ingestion) Commit(state *pb.RaftReplicaState) {
	stopOnError(ingestion.addPair(encodeState(state)))
	stopOnError(ingestion.Sync())
	span := pebble.KeyRange{Start: buildKey(ingestion.group, kindState, nil), End: buildKey(ingestion.group, kindEnd, nil)}
	_, err := ingestion.store.database.IngestAndExcise(context.Background(), ingestion.paths, nil, nil, span)
	stopOnError(err)
	ingestion.store.generation.Add(1)
}

// Close deletes the files that Commit has not moved into the database.
func (ingestion *Ingestion) Close() error {
	return errors.Join(ingestion.Sync(), ingestion.store.options.FS.RemoveAll(ingestion.directory))
}
