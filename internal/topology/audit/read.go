package audit

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// A page ends after maxPageBytes of selected lines, or maxScannedBytes of all.
	maxPageBytes, maxScannedBytes = 1 << 20, 16 << 20
	// modificationMargin covers the difference between the clocks of the records and of the files.
	modificationMargin = time.Minute
)

// ReadPage returns the selected records, including those that were added before the call. It skips a damaged line, as a power loss can leave.
func (log *Log) ReadPage(request *pb.ReadAudit) (*pb.AuditPage, error) {
	log.writeQueue()
	files, err := log.listFiles()
	if err != nil {
		return nil, err
	}
	page, since := new(pb.AuditPage), time.Unix(0, request.GetSinceNs())
	for _, file := range files {
		if file.Name() < request.GetFile() || file.ModTime().Add(modificationMargin).Before(since) {
			continue
		}
		if page.File != "" { // One file is enough for a page.
			page.File, page.Offset = file.Name(), 0
			return page, nil
		}
		if page.File = file.Name(); page.File == request.GetFile() {
			page.Offset = request.Offset
		}
		isAtEnd, err := log.readLines(page, func(record *Record) bool {
			return !record.Time.Before(since) && record.affectsTree(string(request.GetPath()))
		})
		if err != nil || !isAtEnd {
			return page, err
		}
	}
	page.File, page.Offset = "", 0
	return page, nil
}

// readLines adds to page from its file and offset on, and advances the offset.
func (log *Log) readLines(page *pb.AuditPage, isSelected func(*Record) bool) (isAtEnd bool, err error) {
	file, err := os.Open(filepath.Join(log.directory, page.File))
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	if _, err := file.Seek(page.Offset, io.SeekStart); err != nil {
		return false, err
	}
	reader, selectedBytes := bufio.NewReader(file), 0
	for end := page.Offset + maxScannedBytes; page.Offset < end && selectedBytes < maxPageBytes; {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		page.Offset += int64(len(line))
		if record := new(Record); json.Unmarshal(line, record) == nil && isSelected(record) {
			page.Lines, selectedBytes = append(page.Lines, line), selectedBytes+len(line)
		}
	}
	return false, nil
}
