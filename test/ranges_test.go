package test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestRangeChanges(t *testing.T) {
	topology := buildTopology(2, 1)
	topology.SetRTT(4 * time.Millisecond)
	cluster := startClusterForUsers(t, topology)
	for _, test := range []struct {
		name  string
		check func(t *testing.T, local, remote string)
	}{
		{"sharing", checkCopySharesExtents}, {"random", checkRandomRangeChanges}, {"mapping", checkRangeChangesBesideMappings},
		{"writer", checkCopyBesideWriter}, {"unnamed", checkUnnamedFile}, {"extension", checkExtensionByZeroing},
		{"unaligned", checkUnalignedCopy}, {"self", checkCopyEndsWithItsSource}, {"page", checkCopyIntoLastPageEndsWithItsSource},
	} {
		t.Run(test.name, func(t *testing.T) {
			local := cluster.GetPath("vancouver-1", test.name)
			harness.RequireNoError(t, os.Mkdir(local, 0o755))
			test.check(t, local, cluster.GetPath("tokyo-1", test.name))
		})
	}
	cluster.RequireCleanAudit("tokyo-1")
}

func openForTest(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

// copyFileRange repeats copy_file_range(2) until it has copied length bytes or reached the end of source.
func copyFileRange(source, target *os.File, sourceOffset, targetOffset int64, length int) (copiedLength int, err error) {
	for stepLength := 1; stepLength > 0 && copiedLength < length; copiedLength += stepLength {
		if stepLength, err = unix.CopyFileRange(int(source.Fd()), &sourceOffset, int(target.Fd()), &targetOffset, length-copiedLength, 0); err != nil {
			return copiedLength, err
		}
	}
	return copiedLength, nil
}

// The file doubles until it has 64 GiB, which no test machine could store within the timeout.
func checkCopySharesExtents(t *testing.T, local, remote string) {
	const unitLength, size = 16 << 20, 64 << 30
	unit := generateContent(1, unitLength)
	harness.RequireNoError(t, os.WriteFile(local+"/v1", unit, 0o644))
	file := openForTest(t, local+"/v1", os.O_RDWR)
	for length := unitLength; length < size; length *= 2 {
		_, err := copyFileRange(file, file, 0, int64(length), length)
		harness.RequireNoError(t, err)
	}
	harness.RequireNoError(t, file.Close())
	requireScript(t, local, `cp v1 v2; : >v1; rm v1; "$0" seal . --as ../sealed; cp ../sealed/v2 v3; rm v2`)
	_, err := copyFileRange(openForTest(t, local+"/v3", os.O_RDONLY), openForTest(t, local+"/part", os.O_WRONLY|os.O_CREATE), size-1<<20, 0, size)
	requireScript(t, local, `"$0" move part --to tokyo --wait`)
	harness.RequireNoError(t, errors.Join(err, harness.CheckContent(remote+"/part", unit[unitLength-1<<20:])))
	copied, actual := openForTest(t, remote+"/v3", os.O_RDONLY), make([]byte, unitLength+1)
	if length, err := copied.ReadAt(actual, size-unitLength); !errors.Is(err, io.EOF) || !bytes.Equal(actual[:length], unit) {
		t.Errorf("the end of the copy has %d bytes and the error %v, expected the %d bytes of the source", length, err, unitLength)
	}
}

// checkRandomRangeChanges compares three files with a model. Each has a descriptor and a read-only mapping at both sites.
func checkRandomRangeChanges(t *testing.T, local, remote string) {
	const fileCount, maxSize, stepCount = 3, 600 << 10, 200
	random := rand.New(rand.NewPCG(1, 2))
	var models [fileCount][]byte
	var files [2][fileCount]*os.File
	var mappings [2][fileCount][]byte
	for site, directory := range []string{local, remote} {
		for index := range fileCount {
			path := fmt.Sprint(directory, "/", index)
			files[site][index] = openForTest(t, path, os.O_WRONLY|os.O_CREATE)
			mapping, err := unix.Mmap(int(openForTest(t, path, os.O_RDONLY).Fd()), 0, 2*maxSize, unix.PROT_READ, unix.MAP_SHARED)
			harness.RequireNoError(t, err)
			mappings[site][index] = mapping
			defer unix.Munmap(mapping) //nolint:errcheck // It fails only for another address.
		}
	}
	drawOffset := func() int {
		offset := random.IntN([]int{20 << 10, 100 << 10, maxSize}[random.IntN(3)])
		return offset &^ []int{0, 4095, 4095}[random.IntN(3)]
	}
	overwrite := func(model *[]byte, offset int, data []byte) {
		if len(data) > 0 {
			*model = append(*model, make([]byte, max(0, offset+len(data)-len(*model)))...)
			copy((*model)[offset:], data)
		}
	}
	for step, site := 0, 0; step < stepCount; step++ {
		if random.IntN(4) == 0 {
			site = 1 - site
		}
		index, offset, length := random.IntN(fileCount), drawOffset(), max(drawOffset(), 1)
		file, model, kind := files[site][index], &models[index], random.IntN(10)
		var err error
		switch kind {
		case 0, 1:
			data := generateContent(uint64(step), length)
			_, err = file.WriteAt(data, int64(offset))
			overwrite(model, offset, data)
		case 2:
			err = file.Truncate(int64(offset))
			*model = append(slices.Clone((*model)[:min(offset, len(*model))]), make([]byte, max(0, offset-len(*model)))...)
		case 3, 4:
			err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(length))
			clear((*model)[min(offset, len(*model)):min(offset+length, len(*model))])
		case 5:
			err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_ZERO_RANGE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(length))
			clear((*model)[min(offset, len(*model)):min(offset+length, len(*model))])
		default:
			sourceIndex, sourceOffset := (index+1+random.IntN(fileCount-1))%fileCount, drawOffset()
			source := openForTest(t, files[site][sourceIndex].Name(), os.O_RDONLY)
			expected := models[sourceIndex][min(sourceOffset, len(models[sourceIndex])):min(sourceOffset+length, len(models[sourceIndex]))]
			copiedLength, copyErr := copyFileRange(source, file, int64(sourceOffset), int64(offset), length)
			if err = errors.Join(copyErr, source.Close()); copiedLength != len(expected) {
				t.Fatalf("step %d has copied %d bytes, expected %d: %v", step, copiedLength, len(expected), err)
			}
			overwrite(model, offset, expected)
		}
		harness.RequireNoError(t, err)
		if reader := random.IntN(4); reader < 2 { // Otherwise the changes add up in the buffer.
			actual, err := os.ReadFile(files[reader][index].Name())
			if err != nil || !bytes.Equal(actual, *model) || !bytes.Equal(mappings[reader][index][:len(*model)], *model) {
				t.Fatalf("after step %d of kind %d on %d bytes at %d, site %d reads or maps other bytes than the model: %v", step, kind, length, offset, reader, err)
			}
		}
	}
}

// checkRangeChangesBesideMappings checks that no store is lost, in the pages at the ends of a change either, and that holes are sparse.
func checkRangeChangesBesideMappings(t *testing.T, local, remote string) {
	const size = 1 << 20
	expected, sourceContent := generateContent(1, size), generateContent(2, size)
	harness.RequireNoError(t, errors.Join(os.WriteFile(local+"/target", expected, 0o644), os.WriteFile(local+"/source", sourceContent, 0o644)))
	mapping, err := unix.Mmap(int(openForTest(t, local+"/target", os.O_RDWR).Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	harness.RequireNoError(t, err)
	for round, directory := range []string{local, remote} {
		source, target := openForTest(t, directory+"/source", os.O_RDONLY), openForTest(t, directory+"/target", os.O_WRONLY)
		for _, content := range [][]byte{mapping, expected} {
			copy(content, bytes.Repeat([]byte{byte(round + 1)}, size))
		}
		_, err := copyFileRange(source, target, 5, 4096, 200_000)
		harness.RequireNoError(t, errors.Join(err, unix.Fallocate(int(target.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 300_000, 500_000)))
		copy(expected[4096:], sourceContent[5:200_005])
		if clear(expected[300_000:800_000]); !bytes.Equal(mapping, expected) {
			t.Errorf("after the changes through %q, the mapping has other bytes than expected", directory)
		}
	}
	harness.RequireNoError(t, errors.Join(unix.Munmap(mapping), harness.CheckContent(remote+"/target", expected)))
	reader := openForTest(t, remote+"/target", os.O_RDONLY)
	if hole, err := reader.Seek(0, unix.SEEK_HOLE); err != nil || hole != 74*4096 {
		t.Errorf("the first hole is at %d (%v), expected the first whole block of the punched range", hole, err)
	}
}

// checkUnalignedCopy checks that a call does not end inside a page of the source for the sake of the target's pages.
func checkUnalignedCopy(t *testing.T, local, remote string) {
	const size, length = 96 << 10, 10_000
	content := generateContent(1, size)
	harness.RequireNoError(t, errors.Join(os.WriteFile(local+"/source", content, 0o644), os.WriteFile(local+"/target", content, 0o644)))
	source, target, sourceOffset := openForTest(t, local+"/source", os.O_RDONLY), openForTest(t, local+"/target", os.O_WRONLY), int64(512)
	if copiedLength, err := unix.CopyFileRange(int(source.Fd()), &sourceOffset, int(target.Fd()), nil, length, 0); err != nil || copiedLength != length {
		t.Fatalf("one call has copied %d bytes (%v), expected %d", copiedLength, err, length)
	}
	harness.RequireNoError(t, harness.CheckContent(remote+"/target", slices.Concat(content[512:512+length], content[length:])))
}

// checkCopyEndsWithItsSource copies within a file whose size in the kernel is the marker, after another mount's append.
func checkCopyEndsWithItsSource(t *testing.T, local, remote string) {
	const length = 1_000_000
	for index, test := range []struct{ size, sourceOffset, targetOffset int64 }{{100_010, 0, 1_281_139}, {5000, 7, 1_281_139}, {128<<10 + 512, 512, 2 << 20}} {
		name, content := fmt.Sprint("/", index), generateContent(1, int(test.size))
		harness.RequireNoError(t, os.WriteFile(local+name, content[:test.size-10], 0o644))
		file, appender := openForTest(t, local+name, os.O_RDWR), openForTest(t, remote+name, os.O_WRONLY|os.O_APPEND)
		_, err := appender.Write(content[test.size-10:])
		harness.RequireNoError(t, errors.Join(err, appender.Close()))
		expected := slices.Concat(content, make([]byte, test.targetOffset-test.size), content[test.sourceOffset:])
		_, err = unix.CopyFileRange(int(file.Fd()), &test.sourceOffset, int(file.Fd()), &test.targetOffset, length, 0)
		harness.RequireNoError(t, errors.Join(err, harness.CheckContent(local+name, expected), harness.CheckContent(remote+name, expected)))
	}
}

func checkCopyIntoLastPageEndsWithItsSource(t *testing.T, local, remote string) {
	const content, targetOffset = "header\nother\n", 2000
	for name, hasPages := range map[string]bool{"/plain": false, "/mapped": true} {
		harness.RequireNoError(t, os.WriteFile(local+name, []byte(content[:7]), 0o644))
		file := openForTest(t, remote+name, os.O_RDWR)
		if hasPages {
			_, err := unix.Sendfile(int(openForTest(t, os.DevNull, os.O_WRONLY).Fd()), int(file.Fd()), new(int64), 1)
			harness.RequireNoError(t, err)
		}
		harness.RequireNoError(t, os.WriteFile(local+name, []byte(content), 0o644))
		copiedLength, err := 0, error(unix.EINTR)
		for attempt := 0; attempt < 5 && errors.Is(err, unix.EINTR); attempt++ {
			copiedLength, err = unix.CopyFileRange(int(file.Fd()), new(int64), int(file.Fd()), new(int64(targetOffset)), 1000, 0)
		}
		if err != nil || copiedLength != len(content) {
			t.Fatalf("the copy within %s has %d bytes (error %v), expected %d", name, copiedLength, err, len(content))
		}
		expected := slices.Concat([]byte(content), make([]byte, targetOffset-len(content)), []byte(content))
		harness.RequireNoError(t, errors.Join(file.Close(), harness.CheckContent(local+name, expected)))
	}
}

func checkExtensionByZeroing(t *testing.T, local, remote string) {
	const size, keptLength = 1 << 20, 100_000
	content := generateContent(1, size)
	harness.RequireNoError(t, os.WriteFile(local+"/target", content, 0o644))
	target := int(openForTest(t, local+"/target", os.O_WRONLY).Fd())
	harness.RequireNoError(t, unix.Fallocate(target, unix.FALLOC_FL_ZERO_RANGE, keptLength, size))
	harness.RequireNoError(t, harness.CheckContent(remote+"/target", slices.Concat(content[:keptLength], make([]byte, size))))
	mapping, err := unix.Mmap(int(openForTest(t, local+"/target", os.O_RDONLY).Fd()), 0, keptLength, unix.PROT_READ, unix.MAP_SHARED)
	harness.RequireNoError(t, err)
	if !bytes.Equal(mapping, content[:keptLength]) {
		t.Errorf("the mapping has other bytes than the %d before the zeroed range", keptLength)
	}
	expectErrno(t, "FALLOC_FL_ZERO_RANGE beside pages", unix.Fallocate(target, unix.FALLOC_FL_ZERO_RANGE, 0, 2*size), unix.EOPNOTSUPP)
	harness.RequireNoError(t, unix.Munmap(mapping))
}

// checkCopyBesideWriter checks that each copy has one whole version of the source, which is at least the last that had been written.
func checkCopyBesideWriter(t *testing.T, local, remote string) {
	const size, copyCount = 128 << 10, 30
	var lastVersion atomic.Uint64
	var isFinished atomic.Bool
	written := openForTest(t, remote+"/source", os.O_WRONLY|os.O_CREATE)
	writeVersion := func() error {
		version := lastVersion.Load() + 1
		_, err := written.WriteAt(bytes.Repeat(binary.BigEndian.AppendUint64(nil, version), size/8), 0)
		lastVersion.Store(version)
		return err
	}
	harness.RequireNoError(t, writeVersion())
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for err == nil && !isFinished.Load() {
			time.Sleep(time.Millisecond)
			err = writeVersion()
		}
		return err
	})
	defer func() {
		isFinished.Store(true)
		harness.RequireNoError(t, writer.Wait())
	}()
	source := openForTest(t, local+"/source", os.O_RDONLY)
	for index := range copyCount {
		target, minVersion := openForTest(t, fmt.Sprint(local, "/", index), os.O_WRONLY|os.O_CREATE), lastVersion.Load()
		_, err := copyFileRange(source, target, 0, 0, size)
		harness.RequireNoError(t, errors.Join(err, target.Close()))
		content, err := os.ReadFile(fmt.Sprint(remote, "/", index))
		if err != nil || len(content) != size || !bytes.Equal(content, bytes.Repeat(content[:8], size/8)) || binary.BigEndian.Uint64(content) < minVersion {
			t.Fatalf("copy %d has %d bytes from %x on (%v), expected one whole version from %d on", index, len(content), content[:min(8, len(content))], err, minVersion)
		}
	}
}

func checkUnnamedFile(t *testing.T, local, remote string) {
	link := func(file *os.File, path string) error {
		return unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", file.Fd()), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
	}
	for index, directory := range []string{local, remote} {
		file, content, name := openForTest(t, directory, unix.O_TMPFILE|os.O_RDWR), generateContent(1, 100+index<<20), fmt.Sprint("/", index)
		_, err := file.Write(content)
		harness.RequireNoError(t, err)
		if entries, err := os.ReadDir(remote); err != nil || len(entries) != index {
			t.Errorf("before the link, the directory has %v (%v), expected %d entries", entries, err, index)
		}
		harness.RequireNoError(t, link(file, directory+name))
		harness.RequireNoError(t, errors.Join(harness.CheckContent(local+name, content), harness.CheckContent(remote+name, content)))
		expectErrno(t, "a link to an existing name", link(file, directory+name), unix.EEXIST)
	}
	requireScript(t, local, `python3 -c 'import os; assert os.fstat(os.open(".", os.O_TMPFILE | os.O_WRONLY, 0o777)).st_mode == 0o100755'`)
	expectErrno(t, "a link after O_EXCL", link(openForTest(t, local, unix.O_TMPFILE|unix.O_EXCL|os.O_WRONLY), local+"/excluded"), unix.ENOENT)
}
