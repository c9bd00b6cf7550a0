// Package shotbench measures a mounted file system with the access patterns of an animation studio.
//
// It uses only POSIX calls on the directories it is given, and imports nothing from roamfs, so the
// same workloads run on any file system. Every byte read is verified against content derived from
// the seed and the path. Published figures depend on the workloads: add new ones, and change none.
package shotbench

import (
	"context"
	"fmt"
	"math"
	"time"
)

// The workloads. cmd/shotbench/README.md defines one operation of each.
const (
	Generate  = "generate"
	Read      = "read"
	Hot       = "hot"
	Save      = "save"
	Stream    = "stream"
	Coherence = "coherence"
)

// Options selects a workload and its parameters. The fields correspond to cmd/shotbench's flags.
type Options struct {
	Command     string
	Directories []string
	Seed        uint64
	ThreadCount int
	MaxTime     time.Duration
	FileCount   int
	Fraction    float64
	Duration    time.Duration
	Rate        float64
	Size        int64
	SyncFiles   bool
	ReadMode    bool
	KeepOpen    bool
	// VisibilityTimeout is how long Coherence polls for its initial files. With 0, the first read must return them.
	VisibilityTimeout time.Duration
}

type command struct {
	run            func(context.Context, Options) (Result, error)
	minDirectories int
	maxDirectories int
}

var commands = map[string]command{
	Generate:  {runGenerate, 1, 1},
	Read:      {runRead, 1, 1},
	Hot:       {runHot, 1, math.MaxInt},
	Save:      {runSave, 1, 1},
	Stream:    {runStream, 1, 1},
	Coherence: {runCoherence, 2, 2},
}

// IsCommand reports whether name is one of the workloads.
func IsCommand(name string) bool { return commands[name].run != nil }

// NewOptions returns the default options of a workload.
func NewOptions(commandName string, directories ...string) Options {
	config := Options{
		Command: commandName, Directories: directories, Seed: 1, ThreadCount: 16,
		FileCount: 5000, Fraction: 1, Duration: 20 * time.Second, Size: 64 * kibibyte,
	}
	if commandName == Stream {
		config.Size = gibibyte
	}
	return config
}

// Validate returns an error that names the flag of the first invalid option.
func (config Options) Validate() error {
	directoryCount := len(config.Directories)
	switch {
	case !IsCommand(config.Command):
		return fmt.Errorf("unknown command %q", config.Command)
	case directoryCount < commands[config.Command].minDirectories || directoryCount > commands[config.Command].maxDirectories:
		return fmt.Errorf("invalid number of directory arguments for %s: %d", config.Command, directoryCount)
	case config.ThreadCount < directoryCount && config.Command == Hot:
		return fmt.Errorf("--threads %d is less than the directory count %d", config.ThreadCount, directoryCount)
	case config.ThreadCount < 1:
		return fmt.Errorf("--threads must be at least 1, got %d", config.ThreadCount)
	case config.FileCount < 1:
		return fmt.Errorf("--files must be at least 1, got %d", config.FileCount)
	case !(config.Fraction > 0 && config.Fraction <= 1):
		return fmt.Errorf("--fraction must be in (0, 1], got %g", config.Fraction)
	case config.Duration <= 0:
		return fmt.Errorf("--duration must be positive, got %s", config.Duration)
	case config.MaxTime < 0:
		return fmt.Errorf("--max-time must not be negative, got %s", config.MaxTime)
	case !(config.Rate >= 0):
		return fmt.Errorf("--rate must not be negative, got %g", config.Rate)
	}
	return nil
}

// Run runs a workload. When ctx ends, it starts no more operations, as at Options.MaxTime. It
// returns an error if the workload could not start or if any operation failed or mismatched; the
// first failures are also printed to standard error.
func Run(ctx context.Context, config Options) (Result, error) {
	if err := config.Validate(); err != nil {
		return Result{}, err
	}
	summary, err := commands[config.Command].run(ctx, config)
	summary.Command = config.Command
	if err != nil {
		summary.Errors++
	} else if summary.Errors > 0 || summary.Mismatches > 0 {
		err = fmt.Errorf("%s: %d errors and %d mismatches in %d operations", config.Command, summary.Errors, summary.Mismatches, summary.Operations)
	}
	return summary, err
}

// ListShotFiles returns the paths, relative to the shot's directory, of the files that Generate writes.
func ListShotFiles(seed uint64, fileCount int) []string {
	var paths []string
	for _, spec := range listFiles(buildShot(seed, fileCount)) {
		paths = append(paths, spec.relativePath)
	}
	return paths
}
