package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const formatVersion = 1

// header is the first line of a record.
type header struct {
	Version int `json:"version"`
	// BootID identifies the clock. Records with the same BootID have exactly comparable times.
	BootID string `json:"boot_id"`
	// UnixOffsetNs converts the record's times to Unix time.
	UnixOffsetNs int64 `json:"unix_offset_ns"`
}

// line is one line of a record, with exactly one field set. An operation's second line replaces
// its first.
type line struct {
	Header    *header    `json:"header,omitempty"`
	Operation *Operation `json:"operation,omitempty"`
	Fault     *Fault     `json:"fault,omitempty"`
}

// Recorder writes one record file of JSON lines, without buffering, so that the record survives
// the process. It is safe for concurrent use.
type Recorder struct {
	mutex sync.Mutex
	file  *os.File
	// firstErr is the first failed write. Close returns it.
	firstErr error
}

// GetTimeNs returns the current time on the clock of this machine's records.
func GetTimeNs() int64 { return int64(clock.Now()) }

// CreateRecorder creates the record at path, which must not exist.
func CreateRecorder(path string) (*Recorder, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	recorder := &Recorder{file: file}
	recorder.writeLine(line{Header: &header{
		Version: formatVersion, BootID: strings.TrimSpace(string(bootID)), UnixOffsetNs: time.Now().UnixNano() - GetTimeNs(),
	}})
	return recorder, nil
}

// RecordOperation records a pending or a completed operation.
func (r *Recorder) RecordOperation(operation *Operation) { r.writeLine(line{Operation: operation}) }

// RecordFault records a fault that has ended.
func (r *Recorder) RecordFault(fault *Fault) { r.writeLine(line{Fault: fault}) }

func (r *Recorder) writeLine(content line) {
	encoded, err := json.Marshal(content)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		_, err = r.file.Write(append(encoded, '\n'))
	}
	r.firstErr = cmp.Or(r.firstErr, err)
}

// Close fails if the record is incomplete.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.firstErr, r.file.Close())
}
