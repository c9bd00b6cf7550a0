package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	// DefaultMaxBytes holds about 13 million records.
	DefaultMaxBytes = 4 << 30
	// A log has up to fileCount files of equal size.
	fileCount = 16
	// maxQueuedCount bounds the records that wait for a stalled disk.
	maxQueuedCount = 1 << 17
	// writeInterval lets the records of a burst share a write.
	writeInterval = 20 * time.Millisecond
	// syncInterval bounds what a power loss takes. Each sync competes with those of the Raft log.
	syncInterval = 5 * time.Second

	fileSuffix     = ".jsonl"
	fileTimeLayout = "20060102T150405.000000000Z"
)

// Log appends records to the files of one directory. It is safe for concurrent use.
type Log struct {
	directory, node string
	maxBytes        int64
	hasSpace        func() bool
	logger          *slog.Logger
	wakeup          chan struct{}

	// queueMutex guards queue and lostCount. It is never held during I/O.
	queueMutex sync.Mutex
	queue      []*Record
	lostCount  uint64

	// fileMutex guards the rest. file is nil before the first write.
	fileMutex  sync.Mutex
	file       *os.File
	fileBytes  int64
	isUnsynced bool
}

// NewLog returns the log of node in directory, which it creates for the first record. Run must follow.
// While hasSpace returns false, the log loses its new records, so that it cannot take the space that the node needs to run.
func NewLog(directory, node string, maxBytes int64, hasSpace func() bool, logger *slog.Logger) *Log {
	return &Log{directory: directory, node: node, maxBytes: maxBytes, hasSpace: hasSpace, logger: logger, wakeup: make(chan struct{}, 1)}
}

// AddRecord takes over record, and sets its time and its node.
func (log *Log) AddRecord(record *Record) {
	record.Time, record.Node = clock.GetWallTime().UTC(), log.node
	log.queueMutex.Lock()
	if len(log.queue) < maxQueuedCount {
		log.queue = append(log.queue, record)
	} else {
		log.lostCount++
	}
	log.queueMutex.Unlock()
	select {
	case log.wakeup <- struct{}{}:
	default:
	}
}

// Run writes the records until ctx ends, and then the remaining ones.
func (log *Log) Run(ctx context.Context) {
	var syncDue <-chan time.Time
	for ctx.Err() == nil {
		select {
		case <-log.wakeup:
			if log.writeQueue(); syncDue == nil {
				syncDue = time.After(syncInterval)
			}
			_ = clock.SleepFor(ctx, writeInterval) // The loop checks ctx.
		case <-syncDue:
			syncDue = nil
			log.syncFile()
		case <-ctx.Done():
		}
	}
	log.writeQueue()
	log.fileMutex.Lock()
	defer log.fileMutex.Unlock()
	log.closeFileLocked()
}

func (log *Log) syncFile() {
	log.fileMutex.Lock()
	defer log.fileMutex.Unlock()
	log.syncFileLocked()
}

func (log *Log) syncFileLocked() {
	if log.isUnsynced {
		if err := log.file.Sync(); err != nil {
			log.logger.Error("cannot sync the audit log", "error", err)
		}
	}
	log.isUnsynced = false
}

func (log *Log) closeFileLocked() {
	if log.file != nil {
		log.syncFileLocked()
		_ = log.file.Close() // The sync has reported any failure.
	}
	log.file = nil
}

func (log *Log) writeQueue() {
	log.fileMutex.Lock()
	defer log.fileMutex.Unlock()
	log.queueMutex.Lock()
	records, lostCount := log.queue, log.lostCount
	log.queue, log.lostCount = nil, 0
	log.queueMutex.Unlock()
	recordCount := uint64(len(records))
	if lostCount > 0 {
		records = append(records, &Record{Time: clock.GetWallTime().UTC(), Action: ActionGap, LostCount: lostCount, Node: log.node})
	}
	if len(records) == 0 {
		return
	}
	if err := log.writeRecordsLocked(records); err != nil {
		if lostCount == 0 {
			log.logger.Error("cannot write the audit log, which loses records until it can", "error", err)
		}
		log.queueMutex.Lock()
		defer log.queueMutex.Unlock()
		log.lostCount += lostCount + recordCount
	}
}

func (log *Log) writeRecordsLocked(records []*Record) error {
	if !log.hasSpace() {
		return syscall.ENOSPC
	}
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	encoder.SetEscapeHTML(false)
	for _, record := range records {
		if err := encoder.Encode(record); err != nil {
			return err
		}
	}
	if log.file == nil || log.fileBytes >= log.maxBytes/fileCount {
		if err := log.startFileLocked(); err != nil {
			return err
		}
	}
	if _, err := log.file.WriteAt(lines.Bytes(), log.fileBytes); err != nil {
		return errors.Join(err, log.file.Truncate(log.fileBytes)) // That removes a part of a line.
	}
	log.fileBytes, log.isUnsynced = log.fileBytes+int64(lines.Len()), true
	return nil
}

// startFileLocked first removes the oldest files that leave no room for a full new one.
func (log *Log) startFileLocked() error {
	log.closeFileLocked()
	if err := os.MkdirAll(log.directory, 0o700); err != nil {
		return err
	}
	files, err := log.listFiles()
	if err != nil {
		return err
	}
	usedBytes := log.maxBytes / fileCount
	for _, file := range slices.Backward(files) {
		if usedBytes += file.Size(); usedBytes > log.maxBytes {
			err = errors.Join(err, os.Remove(filepath.Join(log.directory, file.Name())))
		}
	}
	if err != nil {
		return err
	}
	name := clock.GetWallTime().UTC().Format(fileTimeLayout) + fileSuffix
	log.fileBytes = 0
	log.file, err = os.OpenFile(filepath.Join(log.directory, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	return err
}

// listFiles returns the oldest first.
func (log *Log) listFiles() (files []fs.FileInfo, err error) {
	entries, err := os.ReadDir(log.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if file, err := entry.Info(); err == nil && strings.HasSuffix(entry.Name(), fileSuffix) { // It may just have been removed.
			files = append(files, file)
		}
	}
	return files, err
}
