package fusefs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var stressDuration = flag.Duration("stress-duration", 2*time.Second, "duration of each stress case")

const (
	readerCount = 4
	// recordSize does not divide the page size, so that most changes end inside a page.
	recordSize = 24
	// shrinkStartCount is the number of records of a shrinking file. It limits the versions of each case.
	shrinkStartCount = 1 << 20
	// A cached read may return zeros only after a stall of this length (docs/posix.md).
	minStallDuration            = 20 * time.Millisecond
	minLocalAppendStallDuration = time.Millisecond
)

var errZeroFilled = errors.New("zero-filled")

// callInterval is the time that one call took.
type callInterval struct{ start, end time.Time }

func (call callInterval) getDuration() time.Duration { return call.end.Sub(call.start) }

func (call callInterval) hasOverlap(other callInterval) bool {
	return call.start.Before(other.end) && other.start.Before(call.end)
}

// zerosExcuse reports whether docs/posix.md permits the zeros that a cached read returned during changes.
type zerosExcuse func(read callInterval, changes []callInterval) bool

func isReadStalled(read callInterval, _ []callInterval) bool {
	return read.getDuration() >= minStallDuration
}

func isReadStalledDuringAppend(read callInterval, _ []callInterval) bool {
	return read.getDuration() >= minLocalAppendStallDuration
}

func isReadOrTruncationStalled(read callInterval, truncations []callInterval) bool {
	return isReadStalled(read, nil) || slices.ContainsFunc(truncations, func(truncation callInterval) bool {
		return truncation.getDuration() >= minStallDuration && truncation.hasOverlap(read)
	})
}

// stressCase changes one file through consecutive versions, from 0.
type stressCase struct {
	getWrite func(version int) RemoteWrite
	// checkRead returns an error unless file shows oldestVersion or a later one.
	checkRead func(file *os.File, oldestVersion int) error
}

func encodeVersion(version, count int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, uint64(version)+1), count)
}

// readOnce makes one system call, unlike os.File.ReadAt.
func readOnce(file *os.File, length, offset int) ([]byte, error) {
	for buffer := make([]byte, length); ; {
		if length, err := unix.Pread(int(file.Fd()), buffer, int64(offset)); !errors.Is(err, unix.EINTR) {
			return buffer[:max(length, 0)], err
		}
	}
}

var stressCases = map[string]stressCase{
	"overwrite": {
		func(version int) RemoteWrite { return RemoteWrite{Data: encodeVersion(version, 512), Size: 4096} },
		func(file *os.File, oldestVersion int) error {
			data, err := readOnce(file, 8, 0)
			if err == nil && bytes.Compare(data, encodeVersion(oldestVersion, 1)) < 0 {
				return errors.New("stale bytes")
			}
			return err
		},
	},
	"grow": {
		func(version int) RemoteWrite {
			return RemoteWrite{Data: bytes.Repeat([]byte{1}, recordSize), Offset: version * recordSize, Size: (version + 1) * recordSize}
		},
		func(file *os.File, oldestVersion int) error {
			data, err := readOnce(file, 4*recordSize, oldestVersion*recordSize)
			size, seekErr := file.Seek(0, io.SeekEnd)
			switch {
			case err != nil || seekErr != nil:
				return errors.Join(err, seekErr)
			case len(data) < recordSize:
				return errors.New("false end of file")
			case int(size) <= oldestVersion*recordSize:
				return errors.New("stale SEEK_END")
			case bytes.IndexByte(data, 0) >= 0:
				return errZeroFilled
			}
			return nil
		},
	},
	"shrink": {
		func(version int) RemoteWrite {
			if version == 0 {
				return RemoteWrite{Data: bytes.Repeat([]byte{1}, shrinkStartCount*recordSize), Size: shrinkStartCount * recordSize}
			}
			return RemoteWrite{Size: (shrinkStartCount - version) * recordSize}
		},
		func(file *os.File, oldestVersion int) error {
			data, err := readOnce(file, 8*recordSize, (shrinkStartCount-oldestVersion-4)*recordSize)
			switch {
			case bytes.IndexByte(data[min(len(data), 4*recordSize):], 1) >= 0:
				return errors.New("stale bytes past the end")
			case bytes.IndexByte(data, 0) >= 0:
				return errZeroFilled
			}
			return err
		},
	},
}

// runStress checks reads through descriptors that were opened before the first change, with and without
// the page cache. newWriter returns the function that makes each change.
func runStress(t *testing.T, test stressCase, isExcused zerosExcuse, newWriter func(*testMount) func(RemoteWrite)) {
	t.Run("direct", func(t *testing.T) {
		mount := startMount(t, directReadsVariable+"=1")
		checkConcurrentReads(t, mount, test, newWriter(mount), nil)
	})
	t.Run("cached", func(t *testing.T) {
		mount := startMount(t)
		checkConcurrentReads(t, mount, test, newWriter(mount), isExcused)
	})
}

// checkConcurrentReads excuses nothing if isExcused is nil.
func checkConcurrentReads(t *testing.T, mount *testMount, test stressCase, applyWrite func(RemoteWrite), isExcused zerosExcuse) {
	initial := test.getWrite(0)
	initial.Name, initial.IsExpired = "file", true
	mount.callDaemon("WriteFile", initial)
	var acknowledgedVersion, readCount atomic.Int64
	var readers sync.WaitGroup
	var failureMutex sync.Mutex
	failureCounts := map[string]int{}
	var zeroFilledReads, changes []callInterval
	deadline := time.Now().Add(*stressDuration)
	for range readerCount {
		file := mount.openFile("file", os.O_RDONLY)
		readers.Go(func() {
			for ; time.Now().Before(deadline); readCount.Add(1) {
				startTime := time.Now()
				err := test.checkRead(file, int(acknowledgedVersion.Load()))
				if err == nil {
					continue
				}
				read := callInterval{startTime, time.Now()}
				failureMutex.Lock()
				if isExcused != nil && errors.Is(err, errZeroFilled) {
					zeroFilledReads = append(zeroFilledReads, read)
				} else {
					failureCounts[err.Error()]++
				}
				failureMutex.Unlock()
			}
		})
	}
	for version := 1; time.Now().Before(deadline); version++ {
		write := test.getWrite(version)
		write.Name = "file"
		startTime := time.Now()
		applyWrite(write)
		acknowledgedVersion.Store(int64(version))
		changes = append(changes, callInterval{startTime, time.Now()})
	}
	readers.Wait()
	for _, read := range zeroFilledReads {
		if !isExcused(read, changes) {
			failureCounts[errZeroFilled.Error()]++
		}
	}
	summary := fmt.Sprintf("%d reads of %d versions", readCount.Load(), acknowledgedVersion.Load())
	if t.Log(summary); len(failureCounts) > 0 {
		t.Errorf("incorrect reads: %v", failureCounts)
	}
}

func TestOpenDescriptorsSeeRemoteChanges(t *testing.T) {
	for name, test := range stressCases {
		t.Run(name, func(t *testing.T) {
			runStress(t, test, isReadStalled, func(mount *testMount) func(RemoteWrite) {
				return func(write RemoteWrite) { mount.callDaemon("WriteFile", write) }
			})
		})
	}
}

func TestOpenDescriptorsSeeLocalWrites(t *testing.T) {
	for _, name := range []string{"overwrite", "grow"} {
		t.Run(name, func(t *testing.T) {
			runStress(t, stressCases[name], isReadStalledDuringAppend, func(mount *testMount) func(RemoteWrite) {
				getWriter := sync.OnceValue(func() *os.File { return mount.openFile("file", os.O_WRONLY) })
				return func(write RemoteWrite) {
					_, err := getWriter().WriteAt(write.Data, int64(write.Offset))
					checkError(mount.t, err)
				}
			})
		})
	}
}

func TestOpenDescriptorsSeeLocalTruncations(t *testing.T) {
	runStress(t, stressCases["shrink"], isReadOrTruncationStalled, func(mount *testMount) func(RemoteWrite) {
		return func(write RemoteWrite) { checkError(mount.t, os.Truncate(mount.getPath("file"), int64(write.Size))) }
	})
}

func TestOpenDescriptorsSeeLocalRewrites(t *testing.T) {
	content := bytes.Repeat([]byte{1}, 1000*recordSize)
	runStress(t, stressCase{
		func(int) RemoteWrite { return RemoteWrite{Data: content, Size: len(content)} },
		func(file *os.File, _ int) error {
			data, err := readOnce(file, len(content), 0)
			if bytes.IndexByte(data, 0) >= 0 {
				return errZeroFilled
			}
			return err
		},
	}, isReadStalledDuringAppend, func(mount *testMount) func(RemoteWrite) {
		return func(write RemoteWrite) { checkError(mount.t, os.WriteFile(mount.getPath("file"), write.Data, 0o666)) }
	})
}
