package test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// In a directory without a lease, the LOOKUP of a file gets its committed attributes if the writer is slow.
func TestStatAndAppendWaitForAPausedWriterAlthoughTheLookupDoesNot(t *testing.T) {
	first, second := startTwoMounts(t)
	harness.RequireNoError(t, os.Mkdir(first.getPath("renders"), 0o755))
	for name, getSize := range map[string]func(path string) (int64, error){
		"stat": func(path string) (int64, error) {
			var status syscall.Stat_t
			err := syscall.Stat(path, &status)
			return status.Size, err
		},
		"append": func(path string) (int64, error) {
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
			if err != nil {
				return 0, err
			}
			_, writeErr := file.WriteString("!")
			position, seekErr := file.Seek(0, io.SeekCurrent)
			return position - 1, errors.Join(writeErr, seekErr, file.Close())
		},
	} {
		log := openTestFile(t, first.getPath("renders/"+name), os.O_WRONLY|os.O_CREATE)
		for index := range 10 {
			harness.RequireNoError(t, os.Mkdir(first.getPath(fmt.Sprint("renders/first-", name, index)), 0o755))
			harness.RequireNoError(t, os.Mkdir(second.getPath(fmt.Sprint("renders/second-", name, index)), 0o755))
		}
		_, err := log.WriteString("buffered")
		harness.RequireNoError(t, errors.Join(err, first.process.Process.Signal(syscall.SIGSTOP)))
		time.AfterFunc(time.Second, func() { _ = first.process.Process.Signal(syscall.SIGCONT) })
		size, err := getSize(second.getPath("renders/" + name))
		harness.RequireNoError(t, err)
		if closeErr := log.Close(); closeErr == nil && size != int64(len("buffered")) { // A pause of 3 s is a fence, which the close reports.
			t.Errorf("%s found the size %d, expected %d", name, size, len("buffered"))
		}
	}
}
