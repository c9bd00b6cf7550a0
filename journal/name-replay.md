# Replaying missing names into the kernel

## Problem

The first load on a mount sends 60,000 failed lookups, one at a time, and [keeping them](kept-missing-names.md) helps only the next load. Looking a series up [ahead of its thread](warm-loads.md)
starts anew for each of 600 series, so the application still makes 30% of them, and waits behind the workers.

## Options

| Option | Result |
|---|---|
| Store the names in the working set | Not built. They are 1.2 MB before compression, and the set is on the critical path of a handover. |
| Store a range for each series | Not built. Two distant numbers would cost hundreds of lookups. |
| **Store a bitmap of 64 numbers for each part of a series** | Chosen. It is exact, and a name without a number is a series of one. |
| Record the names by process, like all else in a set | Not possible: after a replay, the application's lookups never reach the mount, so the next recording would lose them. The mount records all failed lookups by directory, its workers' too. |
| Replay existing names and pages too | Attributes last only 500 ms, so they are [fetched just ahead of the application](attribute-lookahead.md). Pages would gain nothing: `read` is direct, and `mmap` drops a file's pages. |

A directory's names are replayed once the mount has its listing and all its ancestors, so no lookup leaves the machine. The prefetcher ignores the workers' lookups:
they would count as uses of the set, and let a replay that nobody needs run to its end. The lookups are ordinary system calls, so they cannot change an answer.
Any mount can store a set, so names with a slash are dropped, and the walk stays below the mount point.

**A wrong guess.** The first run gained nothing. A recording is stored only if it has enough that the stored set lacks, and names did not count.

## Measurements

First load on a second mount, five cores of a busy machine, which give the mount two workers. The sum of all phases is limited by the processors there.

| | Texture paths, s | Whole load, s |
|---|---|---|
| Without the replay | 1.61, 1.19, 1.10, 1.20 | 4.41, 3.60, 3.21, 3.39 |
| With it | 0.51, 0.64 | 2.85, 3.02 |
