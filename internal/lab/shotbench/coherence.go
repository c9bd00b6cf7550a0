package shotbench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	coherenceFileSize = 4 * kibibyte
	pollInterval      = 50 * time.Millisecond
)

// coherenceTest modifies files under writerRoot and checks them under readerRoot.
type coherenceTest struct {
	config      Options
	writerRoot  string
	readerRoot  string
	run         *measurement
	staleCounts map[string]*atomic.Int64
}

// recordCheck counts the result of one check. ENOENT for a file that exists on the
// writer is a stale result.
func (test *coherenceTest) recordCheck(checkName string, err error) {
	if errors.Is(err, syscall.ENOENT) {
		err = fmt.Errorf("%w: %w", errMismatch, err)
	}
	if errors.Is(err, errMismatch) {
		test.staleCounts[checkName].Add(1)
	}
	test.run.recordFailure(err)
}

func (test *coherenceTest) getSceneSpec(directory string, version int) fileSpec {
	return newFileSpec(test.config.Seed, directory+"/scene.usd", coherenceFileSize, version)
}

// waitUntilVisible polls readerRoot until it returns the content of spec.
func (test *coherenceTest) waitUntilVisible(spec fileSpec, buffer []byte) error {
	deadline := time.Now().Add(test.config.VisibilityTimeout)
	for {
		_, err := verifyFile(filepath.Join(test.readerRoot, spec.relativePath), spec, noByteLimit, buffer)
		if err == nil {
			return nil
		}
		if !time.Now().Before(deadline) {
			return fmt.Errorf("initial file is not visible after %s: %w", test.config.VisibilityTimeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// checkOverwrite replaces the content without changing the size, then reads it.
func (test *coherenceTest) checkOverwrite(directory string, version int, buffer []byte) error {
	spec := test.getSceneSpec(directory, version)
	readerPath := filepath.Join(test.readerRoot, spec.relativePath)
	file, err := openFile(readerPath, syscall.O_RDONLY)
	if err != nil {
		return err
	}
	// This read loads the reader's caches. The previous round already checked its content.
	if _, err = file.verifyBlock(buffer, test.getSceneSpec(directory, version-1), 0); errors.Is(err, errMismatch) {
		err = nil
	}
	if !test.config.KeepOpen {
		err = errors.Join(err, file.closeDescriptor())
	}
	if err == nil {
		err = writeFile(filepath.Join(test.writerRoot, spec.relativePath), syscall.O_WRONLY, spec, buffer, false)
	}
	if test.config.KeepOpen {
		if err == nil {
			_, checkErr := file.verifyBlock(buffer, spec, 0)
			test.recordCheck("open_descriptor", checkErr)
		}
		err = errors.Join(err, file.closeDescriptor())
	}
	if err == nil {
		_, checkErr := verifyFile(readerPath, spec, noByteLimit, buffer)
		test.recordCheck("overwrite", checkErr)
	}
	return err
}

// checkNamespace creates and renames a file. The reader calls stat on each name before
// the modification, so that it can cache the previous result.
func (test *coherenceTest) checkNamespace(directory string, version int, buffer []byte) error {
	source := fmt.Sprintf("%s/frame.%d.tmp", directory, version)
	target := fmt.Sprintf("%s/frame.%d.exr", directory, version)
	checkExistence := func(relativePath string, expected bool) error {
		return verifyExistence(filepath.Join(test.readerRoot, relativePath), expected)
	}
	if err := checkExistence(source, false); err != nil {
		return err
	}
	spec := newFileSpec(test.config.Seed, source, coherenceFileSize, 0)
	if err := writeFile(filepath.Join(test.writerRoot, source), createFlags, spec, buffer, false); err != nil {
		return err
	}
	test.recordCheck("create", checkExistence(source, true))
	if err := checkExistence(target, false); err != nil {
		return err
	}
	if err := renameFile(filepath.Join(test.writerRoot, source), filepath.Join(test.writerRoot, target)); err != nil {
		return err
	}
	test.recordCheck("rename_source", checkExistence(source, false))
	test.recordCheck("rename_target", checkExistence(target, true))
	return nil
}

// runCoherence counts stale results. One operation is one round of all checks.
func runCoherence(ctx context.Context, config Options) (Result, error) {
	test := &coherenceTest{
		config: config, writerRoot: config.Directories[0], readerRoot: config.Directories[1],
		staleCounts: map[string]*atomic.Int64{"overwrite": {}, "create": {}, "rename_source": {}, "rename_target": {}},
	}
	if config.KeepOpen {
		test.staleCounts["open_descriptor"] = &atomic.Int64{}
	}
	directories, err := createThreadDirectories(test.writerRoot, "coherence", config.ThreadCount)
	if err != nil {
		return Result{}, err
	}
	setupErrors := make([]error, config.ThreadCount)
	startMeasurement(ctx, config).runWorkers(func(thread *worker) {
		spec := test.getSceneSpec(directories[thread.index], 0)
		err := writeFile(filepath.Join(test.writerRoot, spec.relativePath), createFlags, spec, thread.buffer, true)
		if err == nil {
			err = test.waitUntilVisible(spec, thread.buffer)
		}
		setupErrors[thread.index] = err
	})
	if err := errors.Join(setupErrors...); err != nil {
		return Result{}, err
	}
	test.run = startMeasurement(ctx, config)
	test.run.runWorkers(func(thread *worker) {
		for version := 1; test.run.isWithinDuration(config.Duration); version++ {
			directory, startTime := directories[thread.index], time.Now()
			err := errors.Join(
				test.checkOverwrite(directory, version, thread.buffer),
				test.checkNamespace(directory, version, thread.buffer))
			test.run.recordOperation(thread, startTime, 0, err)
		}
	})
	test.run.stopClock()
	summary := test.run.buildResult(test.run.getDurationFraction(config.Duration))
	summary.Stale = map[string]int64{}
	for checkName, count := range test.staleCounts {
		summary.Stale[checkName] = count.Load()
	}
	return summary, nil
}
