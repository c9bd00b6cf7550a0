// Command shotbench measures a mounted file system with the access patterns of an
// animation studio. It uses only POSIX calls on the directories it is given.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

const usage = `usage: shotbench COMMAND [flags] DIR...
  generate  DIR          write a shot
  read      DIR          read each file of the shot once
  hot       DIR [DIR...] Zipf-distributed reads and stats of missing names
  save      DIR          create, write, fsync, close, rename
  stream    DIR          write one large file, or read it with --read
  coherence DIR_A DIR_B  modify on DIR_A, then count stale results on DIR_B
Run "shotbench COMMAND --help" for the flags of a command.`

// byteSize is a flag value in bytes that accepts the suffixes KiB, MiB and GiB.
type byteSize int64

func (size *byteSize) String() string { return strconv.FormatInt(int64(*size), 10) }

func (size *byteSize) Set(text string) error {
	digits, multiplier := text, int64(1)
	for suffix, unit := range map[string]int64{"KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30} {
		if prefix, found := strings.CutSuffix(text, suffix); found {
			digits, multiplier = prefix, unit
		}
	}
	count, err := strconv.ParseInt(digits, 10, 64)
	if err != nil || count <= 0 || count > math.MaxInt64/multiplier {
		return fmt.Errorf("size %q is not a positive integer with optional suffix KiB, MiB or GiB", text)
	}
	*size = byteSize(count * multiplier)
	return nil
}

// parseOptions accepts flags before, between and after the directory arguments.
func parseOptions(commandName string, arguments []string) (shotbench.Options, error) {
	config := shotbench.NewOptions(commandName)
	flags := flag.NewFlagSet(commandName, flag.ContinueOnError)
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "seed of the layout, content and access order")
	flags.IntVar(&config.ThreadCount, "threads", config.ThreadCount, "number of concurrent threads")
	flags.DurationVar(&config.MaxTime, "max-time", 0, "stop after this time and report fraction_done (0: no limit)")
	switch commandName {
	case shotbench.Generate, shotbench.Read, shotbench.Hot:
		flags.IntVar(&config.FileCount, "files", config.FileCount, "number of files in the shot")
	}
	switch commandName {
	case shotbench.Hot, shotbench.Save, shotbench.Coherence:
		flags.DurationVar(&config.Duration, "duration", config.Duration, "length of the run")
	}
	switch commandName {
	case shotbench.Generate:
		flags.BoolVar(&config.SyncFiles, "fsync", false, "call fsync on each file before close")
	case shotbench.Read:
		flags.Float64Var(&config.Fraction, "fraction", config.Fraction, "share of the directories to read, in (0, 1]")
	case shotbench.Hot:
		flags.Float64Var(&config.Rate, "rate", 0, "open-loop operations per second over all threads (0: closed loop)")
	case shotbench.Save:
		flags.Var((*byteSize)(&config.Size), "size", "size of each saved file")
	case shotbench.Stream:
		flags.Var((*byteSize)(&config.Size), "size", "size of the file")
		flags.BoolVar(&config.ReadMode, "read", false, "read and verify the file instead of writing it")
	case shotbench.Coherence:
		config.VisibilityTimeout = 30 * time.Second // Other file systems show a new file late.
		flags.BoolVar(&config.KeepOpen, "keep-open", false, "also read through a descriptor opened before the overwrite")
	}
	for {
		if err := flags.Parse(arguments); err != nil {
			return config, err
		}
		if flags.NArg() == 0 {
			return config, config.Validate()
		}
		config.Directories = append(config.Directories, flags.Arg(0))
		arguments = flags.Args()[1:]
	}
}

// runCommandLine returns the exit status: 0 on success, 1 on any error or mismatch,
// 2 on invalid arguments.
func runCommandLine(arguments []string) int {
	if len(arguments) == 0 || !shotbench.IsCommand(arguments[0]) {
		fmt.Fprintln(os.Stderr, usage)
		return 2
	}
	config, err := parseOptions(arguments[0], arguments[1:])
	if errors.Is(err, flag.ErrHelp) {
		return 0
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "shotbench: %v\n%s\n", err, usage)
		return 2
	}
	summary, err := shotbench.Run(context.Background(), config)
	if err != nil {
		fmt.Fprintln(os.Stderr, "shotbench:", err)
	}
	if err := json.NewEncoder(os.Stdout).Encode(summary); err != nil {
		fmt.Fprintln(os.Stderr, "shotbench: encode result:", err)
		return 1
	}
	if err != nil {
		return 1
	}
	return 0
}

func main() {
	os.Exit(runCommandLine(os.Args[1:]))
}
