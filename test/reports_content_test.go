package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

func (r *scenarioRun) writeAtA(name string, content []byte) error {
	return os.WriteFile(r.getPath(mountA, name), content, 0o644)
}

// createAndOpen writes the file through mountA, and opens it through mountID.
func (r *scenarioRun) createAndOpen(name string, content []byte, mountID string, flags int) (*os.File, error) {
	if err := r.writeAtA(name, content); err != nil {
		return nil, err
	}
	return os.OpenFile(r.getPath(mountID, name), flags, 0)
}

func checkOpenContent(file *os.File, expected []byte) error {
	actual, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err == nil && !bytes.Equal(actual, expected) {
		return fmt.Errorf("the descriptor of %s reads %d bytes that differ from the expected %d", file.Name(), len(actual), len(expected))
	}
	return err
}

func writeAt(file *os.File, content []byte, offset int) error {
	_, err := file.WriteAt(content, int64(offset))
	return err
}

func statPath(path string) error {
	_, err := os.Stat(path)
	return err
}

// https://github.com/juicedata/juicefs/issues/6323
func checkAppendIsVisible(r *scenarioRun) error {
	expected := []byte("first")
	reader, err := r.createAndOpen("f", expected, mountB, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer reader.Close()
	return r.repeatRounds(20, func(round int) error {
		if err := errors.Join(statPath(r.getPath(mountB, "f")), checkOpenContent(reader, expected)); err != nil {
			return err
		}
		r.startFault()
		appended := generateContent(uint64(round), 5000)
		expected = append(expected, appended...)
		writer, err := os.OpenFile(r.getPath(mountA, "f"), os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		_, err = writer.Write(appended)
		if err := errors.Join(err, writer.Close()); err != nil {
			return err
		}
		// Whichever read is first must not rely on the other to refresh the size.
		if round%2 == 0 {
			return r.callAtB(func() error { return checkOpenContent(reader, expected) })
		}
		return r.checkContentAtB("f", expected)
	})
}

// https://github.com/superfly/litefs/pull/206
func checkInvalidationsDoNotBlock(r *scenarioRun) error {
	const size = 256 << 10
	writer, err := r.createAndOpen("f", make([]byte, size), mountA, os.O_RDWR)
	if err != nil {
		return err
	}
	defer writer.Close()
	reader, err := os.Open(r.getPath(mountB, "f"))
	if err != nil {
		return err
	}
	defer reader.Close()
	callAtB := func(call func() error) error { return r.callAtB(func() error { return limitDuration(call) }) }
	readAndStat := func(context.Context) error {
		return errors.Join(
			callAtB(func() error { _, err := reader.ReadAt(make([]byte, size/4), size/2); return err }),
			callAtB(func() error { _, err := reader.Stat(); return err }))
	}
	err = runDuring(func() error {
		r.startFault()
		return r.repeatRounds(50, func(round int) error {
			return errors.Join(limitDuration(func() error { return writeAt(writer, generateContent(uint64(round), 5000), size/2) }), limitDuration(writer.Sync))
		})
	}, slices.Repeat([]func(context.Context) error{readAndStat}, 8)...)
	createAndRename := func(mountID string) func() error {
		return func() error {
			return r.repeatRounds(50, func(round int) error {
				path := r.getPath(mountID, fmt.Sprintf("%s-%d", mountID, round))
				return runInOrder(
					func() error { return limitDuration(func() error { return os.WriteFile(path, []byte("new"), 0o644) }) },
					func() error {
						return limitDuration(func() error { return os.Rename(path, r.getPath(mountID, "renamed")) })
					})
			})
		}
	}
	return errors.Join(err, runConcurrently(createAndRename(mountA), createAndRename(mountB)))
}

// https://github.com/juicedata/juicefs/pull/6545
func checkAppendsAppearOnce(r *scenarioRun) error {
	const recordCount = 1000
	formatRecord := func(mountID string, number int) string { return fmt.Sprintf("%s %d\n", mountID, number) }
	files := map[string]*os.File{}
	for _, mountID := range []string{mountA, mountB} {
		file, err := r.createAndOpen("log", nil, mountID, os.O_WRONLY|os.O_APPEND)
		if err != nil {
			return err
		}
		defer file.Close()
		files[mountID] = file
	}
	appendRecords := func(firstNumber int, mountIDs ...string) func() error {
		return func() error {
			for index := range recordCount * len(mountIDs) {
				mountID := mountIDs[index%len(mountIDs)]
				call := func() error {
					_, err := files[mountID].WriteString(formatRecord(mountID, firstNumber+index/len(mountIDs)))
					return err
				}
				if err := r.callAtB(call); err != nil {
					return err
				}
			}
			return nil
		}
	}
	r.startFault()
	err := runInOrder(appendRecords(0, mountA, mountB), func() error {
		return runConcurrently(appendRecords(recordCount, mountA), appendRecords(recordCount, mountB))
	}, files[mountA].Close, files[mountB].Close)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(r.getPath(mountB, "log"))
	nextNumbers, lineIndex := map[string]int{}, 0
	for record := range strings.Lines(string(content)) {
		mountID, _, _ := strings.Cut(record, " ")
		if lineIndex < 2*recordCount {
			mountID = []string{mountA, mountB}[lineIndex%2]
		}
		if expected := formatRecord(mountID, nextNumbers[mountID]); record != expected {
			return fmt.Errorf("line %d is %q, expected %q", lineIndex, record, expected)
		}
		nextNumbers[mountID]++
		lineIndex++
	}
	if err == nil && (nextNumbers[mountA] != 2*recordCount || nextNumbers[mountB] != 2*recordCount) {
		return fmt.Errorf("the record counts are %v, expected %d each", nextNumbers, 2*recordCount)
	}
	return err
}

// https://github.com/juicedata/juicefs/issues/4678
func checkMappedWrites(r *scenarioRun) error {
	const threadCount, fileCount = 3, 4
	getFile := func(index int) (name string, content []byte) {
		return fmt.Sprint("mapped-", index), generateContent(uint64(index), 1+index*100_000)
	}
	var writers []func() error
	for thread := range threadCount {
		writers = append(writers, func() (err error) {
			for index := thread; index < threadCount*fileCount && err == nil; index += threadCount {
				name, content := getFile(index)
				err = writeThroughMapping(r.getPath(mountA, name), content)
			}
			return err
		})
	}
	statFiles := func(mountID string) func(context.Context) error {
		return func(context.Context) error {
			for index := range threadCount * fileCount {
				if err := r.callAtB(func() error { return statPath(r.getPath(mountID, fmt.Sprint("mapped-", index))) }); err != nil && !errors.Is(err, os.ErrNotExist) {
					return err
				}
			}
			return nil
		}
	}
	err := runDuring(func() error {
		r.startFault()
		return runConcurrently(writers...)
	}, statFiles(mountA), statFiles(mountB))
	for index := range threadCount * fileCount {
		err = errors.Join(err, r.checkContentAtB(getFile(index)))
	}
	return err
}

func writeThroughMapping(path string, content []byte) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Truncate(int64(len(content))); err != nil {
		return err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("a store to the mapping of %s faults: %v", path, fault)
		}
	}()
	copy(mapping, content)
	return errors.Join(os.NewSyscallError("msync", unix.Msync(mapping, unix.MS_SYNC)), unix.Munmap(mapping), file.Close())
}

// https://github.com/seaweedfs/seaweedfs/issues/10982 and https://github.com/gluster/glusterfs/issues/4734
func checkUnlinkedFileCalls(r *scenarioRun) error {
	files := map[string]*os.File{}
	for _, mountID := range []string{mountA, mountB} {
		for _, name := range []string{"unlinked-" + mountID, "replaced-" + mountID} {
			file, err := r.createAndOpen(name, []byte("old content"), mountID, os.O_RDWR)
			if err != nil {
				return err
			}
			defer file.Close()
			files[name] = file
		}
	}
	r.startFault()
	for name := range files {
		var err error
		if strings.HasPrefix(name, "unlinked") {
			err = os.Remove(r.getPath(mountA, name))
		} else {
			err = saveFile(r.getPath(mountA, name), []byte("replacement"))
		}
		if err != nil {
			return err
		}
	}
	for name, file := range files {
		if err := r.callAtB(func() error { return useUnlinkedFile(file) }); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return r.checkContentAtB("replaced-"+mountB, []byte("replacement"))
}

func useUnlinkedFile(file *os.File) error {
	modificationTime := unix.NsecToTimespec(int64(1000 * time.Hour))
	var attributes unix.Stat_t
	err := runInOrder(
		func() error { return writeAt(file, []byte("new"), 0) },
		func() error { return checkOpenContent(file, []byte("new content")) },
		func() error { return file.Truncate(5) },
		func() error { return file.Chmod(0o600) },
		func() error {
			times := []unix.Timespec{modificationTime, modificationTime}
			return os.NewSyscallError("futimens", unix.UtimesNanoAt(int(file.Fd()), "", times, unix.AT_EMPTY_PATH))
		},
		func() error { return os.NewSyscallError("fstat", unix.Fstat(int(file.Fd()), &attributes)) },
		file.Sync)
	if err == nil && (attributes.Nlink != 0 || attributes.Size != 5 || attributes.Mode != unix.S_IFREG|0o600 || attributes.Mtim != modificationTime) {
		return fmt.Errorf("fstat returns %+v, expected no links, 5 bytes, mode 0600 and mtime %v", attributes, modificationTime)
	}
	return err
}

// https://github.com/gluster/glusterfs/issues/4148
//
// Each move back follows at once, so the cleanup of the move before it runs after both.
func checkMoveBackKeepsFile(r *scenarioRun) error {
	content := generateContent(18, 3<<20)
	if err := r.writeAtA("f", content); err != nil {
		return err
	}
	r.durableFiles.Store(r.getPath(mountA, "f"), content)
	read := func(mountID string) func(context.Context) error {
		return func(context.Context) error {
			time.Sleep(50 * time.Millisecond)
			return r.callAtB(func() error { return harness.CheckContent(r.getPath(mountID, "f"), content) })
		}
	}
	return runDuring(func() error {
		for round := range 3 {
			err := r.moveDirectory(r.ctx, "tokyo")
			if round == 1 {
				_, moveErr := harness.Program.RunCommand(r.ctx, "move", r.getPath(mountA), "--to", "vancouver")
				err = errors.Join(err, moveErr)
				r.startFault()
				<-r.healed
				err = errors.Join(err, r.checkContentAtB("f", content), read(mountA)(r.ctx))
			}
			if err := errors.Join(err, r.moveDirectory(r.ctx, "vancouver")); err != nil {
				return err
			}
		}
		return nil
	}, read(mountA), read(mountB))
}
