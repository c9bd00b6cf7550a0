package history

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestDecodeBlocksDetectsEveryChangedByte(t *testing.T) {
	stamp := NewID(3, 7)
	data := make([]byte, 4*BlockSize)
	FillBlocks(data[:2*BlockSize], stamp, 5)
	if actual, expected := DecodeBlocks(data), (Runs{{stamp, 5, 2}, {StampHole, 0, 2}}); !slices.Equal(actual, expected) {
		t.Fatalf("got %v, expected %v", actual, expected)
	}
	isCorrupt := func(run Run) bool { return run.Stamp == StampCorrupt }
	for offset := range data {
		changed := bytes.Clone(data)
		changed[offset] ^= 0x80
		if !slices.ContainsFunc(DecodeBlocks(changed), isCorrupt) {
			t.Fatalf("a change at offset %d is not detected", offset)
		}
	}
	if !slices.ContainsFunc(DecodeBlocks(data[:BlockSize+1]), isCorrupt) {
		t.Fatal("an incomplete block is not detected")
	}
}

func TestRecordsAreMerged(t *testing.T) {
	ownPath, operatorPath := filepath.Join(t.TempDir(), "own"), filepath.Join(t.TempDir(), "operator")
	recorder, err := CreateRecorder(ownPath)
	if err != nil {
		t.Fatal(err)
	}
	recorder.RecordOperation(&Operation{ID: 2, CallNs: 15})
	recorder.RecordOperation(&Operation{ID: 1, CallNs: 10})
	recorder.RecordOperation(&Operation{ID: 1, CallNs: 10, ReturnNs: 20})
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	operatorRecord := `{"header": {"version": 1, "boot_id": "operator"}}` + "\n" + `{"fault": {"start_ns": 500, "end_ns": 600}}` + "\n" + `{"fau`
	if err := os.WriteFile(operatorPath, []byte(operatorRecord), 0o644); err != nil {
		t.Fatal(err)
	}
	merged, err := LoadRecords([]string{ownPath, operatorPath}, 100*time.Nanosecond)
	if err != nil {
		t.Fatal(err)
	}
	if first := merged.Operations[0]; len(merged.Operations) != 2 || first.ReturnNs-first.CallNs != 210 || !merged.Operations[1].IsPending() {
		t.Errorf("got operations %v, expected one widened by the clock error and one pending", merged.Operations)
	}
	if len(merged.Faults) != 1 || merged.Faults[0].StartNs != 400 || merged.Faults[0].EndNs != 700 {
		t.Errorf("got faults %+v, expected one from 400 to 700", merged.Faults)
	}
	for expected, paths := range map[string][]string{"different clocks": {ownPath, operatorPath}, "recorded twice": {ownPath, ownPath}} {
		if _, err := LoadRecords(paths, 0); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

func FuzzReadRecord(f *testing.F) {
	f.Add(`{"header":{"version":1}}` + "\n" + `{"operation":{"id":1,"runs":[{"stamp":1,"count":2}]}}` + "\n" + `{"fault":{}}` + "\n")
	f.Add("{}\n")
	f.Fuzz(func(t *testing.T, record string) {
		m := newMerger(0)
		if m.readRecord(strings.NewReader(record)) == nil && len(m.operations) > 0 && len(m.unixOffsets) != 1 {
			t.Fatal("a record without a header is accepted")
		}
	})
}
