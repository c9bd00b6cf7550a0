package mount

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

func TestSendfileDuringLocalAndRemoteAppends(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	content := []byte(strings.Repeat("x", 100))
	mount.addFile("file", string(content))
	reader, writer := mount.openFile("file", os.O_RDONLY), mount.openFile("file", os.O_WRONLY|os.O_APPEND)
	runReaders(t, func() error {
		data, err := readWithSendfile(reader, 1<<20, 0)
		if index := bytes.IndexByte(data, 0); err != nil || index >= 0 {
			return fmt.Errorf("sendfile returned %d bytes, a zero at index %d and error %w, expected no zero", len(data), index, err)
		}
		return nil
	}, func(version int) {
		offset := (2*version - 1) * len(content)
		mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Data: content, Offset: offset, Size: offset + len(content)})
		time.Sleep(time.Duration(version%32) * time.Millisecond)
		_, err := writer.Write(content)
		checkError(t, err)
	})
	if count := mount.takeCounts().FailedReads; count != 0 {
		t.Errorf("%d READ requests failed, expected 0", count)
	}
}
