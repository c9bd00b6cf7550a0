package test

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/history/workload"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// TestLargeAppendsOfTwoMountsStayWhole appends records that the kernel splits, with and without a shorter last part.
func TestLargeAppendsOfTwoMountsStayWhole(t *testing.T) {
	const appendCount = 3
	cluster := harness.StartCluster(t, buildTopology(1, 2))
	for name, length := range map[string]int{"whole": 8 << 20, "partial": 8<<20 + 1} {
		var appenders errgroup.Group
		var files []*os.File
		for _, mount := range []string{"vancouver-1", "vancouver-2"} {
			files = append(files, openTestFile(t, cluster.GetPath(mount, name), os.O_CREATE|os.O_WRONLY|os.O_APPEND))
		}
		for index, file := range files {
			appenders.Go(func() (err error) {
				record := bytes.Repeat([]byte{byte(index)}, length)
				for count := 0; count < appendCount && err == nil; count++ {
					_, err = file.Write(record)
				}
				return errors.Join(err, file.Sync())
			})
		}
		harness.RequireNoError(t, appenders.Wait())
		content, err := os.ReadFile(files[0].Name())
		if harness.RequireNoError(t, err); len(content) != len(files)*appendCount*length {
			t.Fatalf("%s has %d bytes, expected %d", name, len(content), len(files)*appendCount*length)
		}
		for offset := 0; offset < len(content); offset += length {
			if count := bytes.Count(content[offset:offset+length], content[offset:offset+1]); count != length {
				t.Errorf("the record of %s at %d has %d bytes of one mount, expected %d", name, offset, count, length)
			}
		}
	}
}

// TestLargeReadsHaveOneVersion overwrites a file while calls that the kernel splits read it.
func TestLargeReadsHaveOneVersion(t *testing.T) {
	const length, versionCount = 6 << 20, 12
	cluster := harness.StartCluster(t, buildTopology(1, 2))
	for _, writerMount := range []string{"vancouver-1", "vancouver-2"} {
		reads := workload.ListAsynchronousTransfers(false, 0)
		reads["pread"] = syscall.Pread
		for method, read := range reads {
			name := writerMount + method
			writer := openTestFile(t, cluster.GetPath(writerMount, name), os.O_CREATE|os.O_WRONLY)
			_, err := writer.Write(make([]byte, length))
			harness.RequireNoError(t, err)
			reader := openTestFile(t, cluster.GetPath("vancouver-1", name), os.O_RDONLY)
			var writes errgroup.Group
			var writtenVersion atomic.Int32
			writes.Go(func() (err error) {
				for version := int32(1); version <= versionCount; version++ {
					_, writeErr := writer.WriteAt(bytes.Repeat([]byte{byte(version)}, length), 0)
					err = errors.Join(err, writeErr)
					writtenVersion.Store(version)
				}
				return err
			})
			for content, minVersion := make([]byte, length), int32(0); minVersion < versionCount; {
				minVersion = writtenVersion.Load()
				count, err := read(int(reader.Fd()), content, 0)
				if method != "pread" && minVersion < versionCount && (errors.Is(err, syscall.EINTR) || errors.Is(err, syscall.EAGAIN)) {
					continue
				}
				if sameCount := bytes.Count(content, content[:1]); err != nil || count != length || sameCount != length || int32(content[0]) < minVersion {
					t.Fatalf("%s beside %s returned %d bytes (error %v), %d of them of version %d, expected %d of one version from %d on",
						method, writerMount, count, err, sameCount, content[0], length, minVersion)
				}
			}
			harness.RequireNoError(t, writes.Wait())
		}
	}
}

// TestLargeWriteFromAMappingOfItsFileIsWhole needs page faults between the parts, while another mount waits for the write lease.
func TestLargeWriteFromAMappingOfItsFileIsWhole(t *testing.T) {
	const length, writeCount = 8 << 20, 3
	cluster := harness.StartCluster(t, buildTopology(1, 2))
	file := openTestFile(t, cluster.GetPath("vancouver-1", "file"), os.O_CREATE|os.O_RDWR)
	_, err := file.Write(make([]byte, length))
	harness.RequireNoError(t, errors.Join(err, file.Sync()))
	var poller errgroup.Group
	var isFinished atomic.Bool
	poller.Go(func() (err error) {
		for ; err == nil && !isFinished.Load(); time.Sleep(10 * time.Millisecond) {
			_, err = os.Stat(cluster.GetPath("vancouver-2", "file"))
		}
		return err
	})
	for range writeCount {
		source, err := syscall.Mmap(int(file.Fd()), 0, length, syscall.PROT_READ, syscall.MAP_SHARED)
		harness.RequireNoError(t, err)
		if count, err := syscall.Pwrite(int(file.Fd()), source, length); count != length {
			t.Errorf("pwrite returned %d (error %v), expected %d", count, err, length)
		}
		harness.RequireNoError(t, syscall.Munmap(source))
	}
	isFinished.Store(true)
	harness.RequireNoError(t, poller.Wait())
}
