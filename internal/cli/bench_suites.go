package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
)

func newBenchShapesCommand() *cobra.Command {
	return newSuiteCommand("shapes", "Measure cold reads of other trees and access patterns", `Write trees at vancouver and read each once at tokyo, verifying every byte.

  scatter    one thread reads 5,000 of 100,000 tiny files, with failed lookups between them
  deep, wide, flat
             16 threads read a whole tree: 10 levels, 256 small directories, or one directory
  frames     one thread reads 100 frames in order
  huge       one thread reads one file of 1 GiB
  mmap       16 threads read a whole tree through mmap
  tenth      16 threads read a tenth of the directories
  heads, tiles-unseen
             16 threads read 3% of each large file: its start, or random tiles of 64 KiB
  tiles      the same tiles, after they have been read at the writing site
  published  every site reads a library that vancouver publishes to five times a second`,
		bench.ListShapeNames(), bench.Launcher.RunShapes)
}

func newBenchToolsCommand() *cobra.Command {
	return newSuiteCommand("tools", "Time standard programs and saves at the owner and from another site",
		`Write a tree of 100,000 small files at vancouver, and run each program on it at vancouver and
at tokyo. The programs must be installed. These cases use small trees of their own:

  chmod, rm-large
             chmod -R and rm -r of 2,441 entries
  rm-read    rm -r of 300 files that the other site has read
  save       four saves by temporary file and rename
  tiles      two mounts write alternate blocks of one file
  own-tree   tar x, chmod -R and rm -r of 3,000 files that the running site creates; the roofline
             is one replicated fdatasync per file in $TMPDIR, measured after each program
  fsync      overwrites with fsync, in files of 100 and of 100,000 ranges
  locks      32 callers take one flock, one after another and then all at once`,
		bench.ListToolNames(), bench.Launcher.RunTools)
}

func newBenchTakeoverCommand() *cobra.Command {
	return newSuiteCommand("takeover", "Compare work on a shot at its first site and at a site that takes it over",
		`Write shots of 2,000 files at vancouver. Change one at vancouver and one at tokyo, with default
settings and no command, and verify both. The report has each target's limit. A missed target is
only reported. The programs must be installed.

  chmod, touch, link, rename, rsync, rm
             chmod -R, find with touch, cp -al, find with perl, rsync of a new version, and rm -r
  artist     three saves of one file by temporary file and rename, 6 s apart
  saves      such saves of random files for 20 s
  frames     24 processes on 4 mounts write frames and logs for 20 s, while vancouver runs
             ls -l and tail -f
  import     tar x, cp -a and rsync -a of 3,010 small entries at vancouver, beside a copy on the
             local disk with one fsync for each

All cases together take about five minutes, most of it in pauses and workloads of fixed length.`,
		bench.ListTakeoverCases(), bench.Launcher.RunTakeover)
}

func newBenchLargeDirectoryCommand() *cobra.Command {
	return newSuiteCommand("large-directory", "Measure how a directory of a million files delays the rest of its shard",
		`Create a million empty files in one directory at vancouver, in a cluster with one shard. List them at
vancouver and at tokyo, and move them to tokyo. Meanwhile each site writes and syncs a file of its own
every 2 ms. The longest of these calls is the stall.`, bench.LargeDirectoryCases, bench.Launcher.RunLargeDirectory)
}

func newSuiteCommand[Report interface{ PrintTable(io.Writer) error }](
	name, short, long string, caseNames []string, run func(bench.Launcher, context.Context, bench.SuiteOptions) (Report, error),
) *cobra.Command {
	var options bench.SuiteOptions
	command := &cobra.Command{
		Use: fmt.Sprintf("%s [%s]...", name, strings.Join(caseNames, "|")), Short: short, Long: long, ValidArgs: caseNames,
		Example: fmt.Sprintf("  roamfs bench %s --json\n  roamfs bench %[1]s %s --scale 0.1 --seed 7", name, caseNames[0]),
		RunE: runWithLauncher(func(command *cobra.Command, launcher bench.Launcher) error {
			options.Names = command.Flags().Args()
			report, err := run(launcher, command.Context(), options)
			if err != nil {
				return err
			}
			return printOutput(command, report, report.PrintTable)
		}),
	}
	addLinkFlags(command, &options.ShotOptions)
	command.Flags().Float64Var(&options.Scale, "scale", 1, "factor for the number of files")
	addJSONFlag(command)
	return command
}
