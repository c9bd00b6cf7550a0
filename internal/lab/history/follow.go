package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
)

// Follower finds the pending operations in a record that another process on this machine is writing.
// It works when all threads of that process are blocked.
type Follower struct {
	path string
	// offset is the end of the last complete line that was read.
	offset       int64
	unixOffsetNs int64
	pending      map[ID]*Operation
}

// NewFollower follows the record at path, which need not exist yet.
func NewFollower(path string) *Follower { return &Follower{path: path, pending: map[ID]*Operation{}} }

// FindOldestPending returns the first pending operation that was called before beforeNs, on the clock
// of GetTimeNs, or nil. The result's time is Unix time.
func (f *Follower) FindOldestPending(beforeNs int64) (*Operation, error) {
	if err := f.readNewLines(); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("record %q: %w", f.path, err)
	}
	var oldest *Operation
	for _, operation := range f.pending {
		if operation.CallNs < beforeNs {
			converted := *operation
			converted.CallNs += f.unixOffsetNs
			oldest, beforeNs = &converted, operation.CallNs
		}
	}
	return oldest, nil
}

func (f *Follower) readNewLines() error {
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	added, err := io.ReadAll(io.NewSectionReader(file, f.offset, math.MaxInt64-f.offset))
	if err != nil {
		return err
	}
	for encoded := range bytes.Lines(added[:bytes.LastIndexByte(added, '\n')+1]) {
		var content line
		if err := json.Unmarshal(encoded, &content); err != nil {
			return err
		}
		f.offset += int64(len(encoded))
		switch operation := content.Operation; {
		case content.Header != nil:
			f.unixOffsetNs = content.Header.UnixOffsetNs
		case operation == nil:
		case operation.IsPending():
			f.pending[operation.ID] = operation
		default:
			delete(f.pending, operation.ID)
		}
	}
	return nil
}
