package shotbench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	zipfExponent     = 1.1
	hotReadSize      = 64 * kibibyte
	missingStatShare = 0.3
	saveNameCount    = 8
	streamFileName   = "stream.bin"
)

// missingSuffixes turn the name of an existing file into a name that does not exist.
var missingSuffixes = []string{".tx", ".meta", ".lock", ".override"}

// runGenerate writes the shot. One operation is create, write and close of one file.
// The wall time includes mkdir.
func runGenerate(ctx context.Context, config Options) (Result, error) {
	root := config.Directories[0]
	directories := buildShot(config.Seed, config.FileCount)
	files := listFiles(directories)
	run := startMeasurement(ctx, config)
	run.runTasks(len(directories), func(_ *worker, index int) {
		run.recordFailure(os.MkdirAll(filepath.Join(root, directories[index].relativePath), 0o755))
	})
	fractionDone := run.runTasks(len(files), func(thread *worker, index int) {
		spec, startTime := files[index], time.Now()
		err := writeFile(filepath.Join(root, spec.relativePath), createFlags, spec, thread.buffer, config.SyncFiles)
		run.recordOperation(thread, startTime, spec.size, err)
	})
	run.stopClock()
	return run.buildResult(fractionDone), nil
}

// runRead reads the shot. One operation is open, read and close of one file.
func runRead(ctx context.Context, config Options) (Result, error) {
	files := buildReadOrder(config.Seed, config.FileCount, config.Fraction)
	run := startMeasurement(ctx, config)
	fractionDone := run.runTasks(len(files), func(thread *worker, index int) {
		spec, startTime := files[index], time.Now()
		byteCount, err := verifyFile(filepath.Join(config.Directories[0], spec.relativePath), spec, noByteLimit, thread.buffer)
		run.recordOperation(thread, startTime, byteCount, err)
	})
	run.stopClock()
	return run.buildResult(fractionDone), nil
}

// sleepUntil uses nanosleep because time.Sleep can overshoot by 1 ms, which an
// open-loop run would count as latency.
func sleepUntil(deadline time.Time) {
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		interval := syscall.NsecToTimespec(int64(remaining))
		_ = syscall.Nanosleep(&interval, nil) // After EINTR the loop sleeps again.
	}
}

// runHot reads popular files. One operation is either open, read and close of one
// file, or stat of one missing name.
func runHot(ctx context.Context, config Options) (Result, error) {
	files := listFiles(buildShot(config.Seed, config.FileCount))
	shuffleSlice(newRandom(config.Seed, popularityStream), files)
	randoms := make([]*rand.Rand, config.ThreadCount)
	distributions := make([]*rand.Zipf, config.ThreadCount)
	for index := range randoms {
		randoms[index] = newRandom(config.Seed, firstThreadStream+index)
		distributions[index] = rand.NewZipf(randoms[index], zipfExponent, 1, uint64(len(files)-1))
	}
	run := startMeasurement(ctx, config)
	runOperation := func(thread *worker, startTime time.Time) {
		random, spec := randoms[thread.index], files[distributions[thread.index].Uint64()]
		path := config.Directories[thread.index%len(config.Directories)] + "/" + spec.relativePath
		if random.Float64() < missingStatShare {
			err := verifyExistence(path+missingSuffixes[random.IntN(len(missingSuffixes))], false)
			run.recordOperation(thread, startTime, 0, err)
			return
		}
		byteCount, err := verifyFile(path, spec, hotReadSize, thread.buffer[:hotReadSize])
		run.recordOperation(thread, startTime, byteCount, err)
	}
	if config.Rate > 0 {
		operationCount := int(math.Ceil(config.Rate * config.Duration.Seconds()))
		fractionDone := run.runTasks(operationCount, func(thread *worker, index int) {
			scheduledTime := run.startTime.Add(time.Duration(float64(index) / config.Rate * float64(time.Second)))
			sleepUntil(scheduledTime)
			runOperation(thread, scheduledTime)
		})
		run.stopClock()
		return run.buildResult(fractionDone), nil
	}
	run.runWorkers(func(thread *worker) {
		for run.isWithinDuration(config.Duration) {
			runOperation(thread, time.Now())
		}
	})
	run.stopClock()
	return run.buildResult(run.getDurationFraction(config.Duration)), nil
}

// createThreadDirectories creates a uniquely named directory under root with one
// subdirectory per thread, and returns the subdirectories relative to root.
func createThreadDirectories(root, prefix string, threadCount int) ([]string, error) {
	parent := fmt.Sprintf("%s-%d-%d", prefix, os.Getpid(), rand.Uint64())
	directories := make([]string, threadCount)
	for index := range directories {
		directories[index] = fmt.Sprintf("%s/thread%03d", parent, index)
		if err := os.MkdirAll(filepath.Join(root, directories[index]), 0o755); err != nil {
			return nil, err
		}
	}
	return directories, nil
}

// runSave saves files atomically. One operation is create, write, fsync, close and
// rename. The last version of each name is verified after the clock stops.
func runSave(ctx context.Context, config Options) (Result, error) {
	root := config.Directories[0]
	directories, err := createThreadDirectories(root, "save", config.ThreadCount)
	if err != nil {
		return Result{}, err
	}
	savedFiles := make([]map[string]fileSpec, config.ThreadCount)
	run := startMeasurement(ctx, config)
	run.runWorkers(func(thread *worker) {
		savedFiles[thread.index] = map[string]fileSpec{}
		for version := 0; run.isWithinDuration(config.Duration); version++ {
			relativePath := fmt.Sprintf("%s/scene%d.usd", directories[thread.index], version%saveNameCount)
			spec := newFileSpec(config.Seed, relativePath, config.Size, version)
			path := filepath.Join(root, relativePath)
			temporaryPath := fmt.Sprintf("%s.%d.tmp", path, version)
			startTime := time.Now()
			err := writeFile(temporaryPath, createFlags, spec, thread.buffer, true)
			if err == nil {
				err = renameFile(temporaryPath, path)
			}
			run.recordOperation(thread, startTime, spec.size, err)
			if err == nil {
				savedFiles[thread.index][path] = spec
			}
		}
	})
	run.stopClock()
	run.runWorkers(func(thread *worker) {
		for path, spec := range savedFiles[thread.index] {
			_, err := verifyFile(path, spec, noByteLimit, thread.buffer)
			run.recordFailure(err)
		}
	})
	return run.buildResult(run.getDurationFraction(config.Duration)), nil
}

// runStream writes or reads one file sequentially on one thread. One operation is one
// block. The wall time includes open, fsync and close.
func runStream(ctx context.Context, config Options) (Result, error) {
	config.ThreadCount = 1
	spec := newFileSpec(config.Seed, streamFileName, config.Size, 0)
	flags := createFlags
	if config.ReadMode {
		flags = syscall.O_RDONLY
	} else if err := os.MkdirAll(config.Directories[0], 0o755); err != nil {
		return Result{}, err
	}
	run := startMeasurement(ctx, config)
	file, err := openFile(filepath.Join(config.Directories[0], streamFileName), flags)
	if err != nil {
		return Result{}, err
	}
	fractionDone := run.runTasks(int((spec.size+blockSize-1)/blockSize), func(thread *worker, index int) {
		offset, startTime := int64(index)*blockSize, time.Now()
		length := min(blockSize, spec.size-offset)
		var err error
		if config.ReadMode {
			_, err = file.verifyBlock(thread.buffer, spec, offset)
		} else {
			err = file.writeBlock(thread.buffer[:length], spec.key, offset)
		}
		run.recordOperation(thread, startTime, length, err)
	})
	if !config.ReadMode {
		run.recordFailure(file.syncData())
	}
	run.recordFailure(file.closeDescriptor())
	run.stopClock()
	return run.buildResult(fractionDone), nil
}
