package audit

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func addRename(log *Log, path, newPath string) {
	record := &Record{Action: ActionRename}
	record.SetPaths([]byte(path), []byte(newPath))
	log.AddRecord(record)
}

func readRecords(t *testing.T, log *Log, root string) (records []Record) {
	for request := (&pb.ReadAudit{Path: []byte(root)}); ; {
		page, err := log.ReadPage(request)
		if err != nil {
			t.Fatal(err)
		}
		for _, line := range page.Lines {
			var record Record
			if err := json.Unmarshal(line, &record); err != nil {
				t.Fatal(err)
			}
			records = append(records, record)
		}
		if request.File, request.Offset = page.File, page.Offset; page.File == "" {
			return records
		}
	}
}

func TestTreeSelectsItsRecordsAndKeepsAnyName(t *testing.T) {
	log := NewLog(t.TempDir(), "node", DefaultMaxBytes, func() bool { return true }, slog.Default())
	expected := []string{"/a/shot/\"x\"\n{}", "/a/shot/\xff", "/other", "/a"}
	for index, newPath := range []string{"/b", "/b", "/a/shot/moved", "/c"} {
		addRename(log, expected[index], newPath)
		addRename(log, "/a/shots", "/a/sho")
	}
	var actual []string
	for _, record := range readRecords(t, log, "/a/shot") {
		path, _ := record.GetPaths()
		actual = append(actual, path)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the paths are %q, expected %q", actual, expected)
	}
}

func TestLogKeepsTheNewestRecordsWithinItsLimit(t *testing.T) {
	const maxBytes, recordCount = 24 << 20, 8000
	log := NewLog(t.TempDir(), "node", maxBytes, func() bool { return true }, slog.Default())
	for index := range recordCount {
		addRename(log, fmt.Sprint("/", index), strings.Repeat("x", 4000))
		log.writeQueue()
	}
	records := readRecords(t, log, "")
	if byteCount := len(records) * 4100; byteCount < maxBytes*3/4 || byteCount > maxBytes {
		t.Fatalf("%d records remain, expected nearly %d bytes", len(records), maxBytes)
	}
	for index, record := range records {
		if expected := fmt.Sprint("/", recordCount-len(records)+index); record.Path != expected {
			t.Fatalf("record %d has the path %q, expected %q", index, record.Path, expected)
		}
	}
}

func TestUnwrittenRecordsAreCounted(t *testing.T) {
	hasSpace := false
	log := NewLog(t.TempDir(), "node", DefaultMaxBytes, func() bool { return hasSpace }, slog.New(slog.DiscardHandler))
	for range 3 {
		addRename(log, "/a", "/b")
		log.writeQueue()
	}
	hasSpace = true
	if records := readRecords(t, log, "/shot"); len(records) != 1 || records[0].Action != ActionGap || records[0].LostCount != 3 {
		t.Errorf("the records are %+v, expected a gap of 3", records)
	}
}
