package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
)

func (log *Log) recoverDirectory(path string, replay func(core.Batch, core.Placement)) error {
	err := createDirectory(path)
	if err != nil {
		return err
	}
	if log.directory, err = os.Open(path); err != nil {
		return err
	}
	if err := log.listFiles(); err != nil {
		return err
	}
	if len(log.segments) == 0 {
		if err := log.createSpare(minSegmentSize); err != nil {
			return err
		}
		return log.startSegment()
	}
	reader := frameReader{replay: replay}
	for _, source := range log.segments {
		data, err := os.ReadFile(log.getPath(source.getName()))
		if err != nil {
			return err
		}
		if err := reader.readSegment(source, data); err != nil {
			return fmt.Errorf("segment %q: %w", source.getName(), err)
		}
	}
	if err := log.activateSegment(log.segments[len(log.segments)-1], reader.endOffset); err != nil {
		return err
	}
	// After a crash of the process alone, or a failed sync, the last frame may be only in the page cache.
	if err := diskio.RewriteRange(log.active.file, reader.startOffset, reader.endOffset-reader.startOffset); err != nil {
		return err
	}
	return errors.Join(syncData(log.active.file), log.directory.Sync())
}

func createDirectory(path string) error {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	return parent.Sync()
}

func (log *Log) listFiles() error {
	entries, err := os.ReadDir(log.directory.Name()) // sorted by name, and so by number
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name, source := entry.Name(), &segment{}
		if strings.HasSuffix(name, spareSuffix) {
			log.sparePaths = append(log.sparePaths, log.getPath(name))
			continue
		}
		if _, err := fmt.Sscanf(name, segmentNameFormat, &source.number, &source.salt); err != nil || source.getName() != name {
			return fmt.Errorf("unexpected file %q", name)
		}
		if count := len(log.segments); count > 0 && source.number != log.segments[count-1].number+1 {
			return fmt.Errorf("segment %q follows segment %d: %w", name, log.segments[count-1].number, diskio.ErrDamaged)
		}
		log.segments = append(log.segments, source)
	}
	return nil
}

// frameReader replays the segments in order.
type frameReader struct {
	replay     func(core.Batch, core.Placement)
	generation uint64 // of the last valid frame; 0 if none
	hasSkipped bool   // a block without a valid frame has been seen
	// startOffset and endOffset are those of the last valid frame in the last segment read; 0 if none.
	startOffset, endOffset int64
}

// readSegment looks for a frame in every block, so that damage cannot hide the frames after it.
func (reader *frameReader) readSegment(source *segment, data []byte) error {
	reader.startOffset, reader.endOffset = 0, 0
	for offset := int64(0); offset < int64(len(data)); {
		size, err := reader.readFrame(source, data, offset)
		if err != nil {
			return fmt.Errorf("offset %d: %w", offset, err)
		}
		if size == 0 {
			reader.hasSkipped, size = true, blockSize
		} else {
			reader.startOffset, reader.endOffset = offset, offset+size
		}
		offset += size
	}
	return nil
}

// readFrame returns the size of the frame at offset, or 0 if there is no complete one.
func (reader *frameReader) readFrame(source *segment, data []byte, offset int64) (int64, error) {
	header, isValid := decodeFrameHeader(data[offset:], source.salt)
	if !isValid {
		return 0, nil
	}
	if header.version != formatVersion {
		return 0, fmt.Errorf("format version is %d, and this program reads version %d", header.version, formatVersion)
	}
	isOldest := reader.generation == 0 && !reader.hasSkipped
	if !isOldest && header.generation != reader.generation+1 {
		return 0, fmt.Errorf("generation %d follows generation %d: %w", header.generation, reader.generation, diskio.ErrDamaged)
	}
	batch, placement, err := decodeFrame(data, header, source, offset)
	if errors.Is(err, errChecksum) {
		return 0, nil
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %w", err, diskio.ErrDamaged)
	}
	reader.generation = header.generation
	reader.replay(batch, placement)
	return getFrameSize(int64(header.bodyLength)), nil
}
