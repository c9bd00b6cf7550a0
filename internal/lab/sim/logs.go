package sim

import (
	"fmt"
	"io"
	"os"
	"strings"
)

const logTailLength = 4 << 10

func openLog(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

// DescribeLog returns the name and the last lines of a log file, for an error report.
func DescribeLog(path string) string {
	tail, err := readTail(path)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("end of %q:\n%s", path, strings.TrimSpace(tail))
}

func readTail(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return "", err
	}
	content, err := io.ReadAll(io.NewSectionReader(file, max(0, size-logTailLength), logTailLength))
	if size <= logTailLength {
		return string(content), err
	}
	_, wholeLines, _ := strings.Cut(string(content), "\n")
	return wholeLines, err
}
