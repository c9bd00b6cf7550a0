package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"
)

// History is the merged records of a run, in Unix time and sorted by start time.
type History struct {
	Operations []*Operation
	Faults     []*Fault
}

// merger collects records.
type merger struct {
	operations map[ID]*Operation
	faults     []*Fault
	// unixOffsets has one offset per boot ID, so that times of one machine keep their order.
	unixOffsets map[string]int64
	clockError  time.Duration
}

// LoadRecords merges the record files at paths. clockError bounds the error of each machine's wall
// clock, and widens every interval; it is 0 for records of one machine.
func LoadRecords(paths []string, clockError time.Duration) (*History, error) {
	m := newMerger(clockError)
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(m.readRecord(file), file.Close()); err != nil {
			return nil, fmt.Errorf("record %q: %w", path, err)
		}
	}
	if len(m.unixOffsets) > 1 && clockError <= 0 {
		return nil, fmt.Errorf("the records use %d different clocks, so the clock error must be positive, not %s", len(m.unixOffsets), clockError)
	}
	slices.SortFunc(m.faults, func(a, b *Fault) int { return cmp.Compare(a.StartNs, b.StartNs) })
	operations := slices.SortedFunc(maps.Values(m.operations), func(a, b *Operation) int {
		return cmp.Or(cmp.Compare(a.CallNs, b.CallNs), cmp.Compare(a.ID, b.ID))
	})
	return &History{Operations: operations, Faults: m.faults}, nil
}

func newMerger(clockError time.Duration) *merger {
	return &merger{operations: map[ID]*Operation{}, unixOffsets: map[string]int64{}, clockError: clockError}
}

// readRecord ignores a last line without a newline, which a killed writer can leave.
func (m *merger) readRecord(input io.Reader) error {
	reader := bufio.NewReader(input)
	var offset int64
	for lineNumber := 1; ; lineNumber++ {
		encoded, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		}
		var content line
		if err == nil {
			err = json.Unmarshal(encoded, &content)
		}
		if err == nil && lineNumber == 1 {
			offset, err = m.getUnixOffset(content.Header)
		} else if err == nil {
			err = m.addLine(content, offset)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}

func (m *merger) getUnixOffset(first *header) (int64, error) {
	if first == nil || first.Version != formatVersion {
		return 0, fmt.Errorf("expected a header with version %d", formatVersion)
	}
	if _, isKnown := m.unixOffsets[first.BootID]; !isKnown {
		m.unixOffsets[first.BootID] = first.UnixOffsetNs
	}
	return m.unixOffsets[first.BootID], nil
}

func (m *merger) addLine(content line, offset int64) error {
	startOffset, endOffset := offset-int64(m.clockError), offset+int64(m.clockError)
	switch operation, fault := content.Operation, content.Fault; {
	case operation != nil:
		if previous := m.operations[operation.ID]; previous != nil && (!previous.IsPending() || previous.Mount != operation.Mount) {
			return fmt.Errorf("operation %s is recorded twice: client numbers must be unique in a run", operation.ID)
		}
		operation.CallNs += startOffset
		if !operation.IsPending() {
			operation.ReturnNs += endOffset
		}
		m.operations[operation.ID] = operation
	case fault != nil:
		fault.StartNs, fault.EndNs = fault.StartNs+startOffset, fault.EndNs+endOffset
		m.faults = append(m.faults, fault)
	default:
		return errors.New("expected an operation or a fault")
	}
	return nil
}
