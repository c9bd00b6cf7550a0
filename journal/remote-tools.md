# Standard programs on a remote tree

The link has 150 ms and 1 Gbit/s. Figures are from a shared 32-core machine at load averages of 50 to 200,
where one local durable change took 2 to 10 ms. Compare only within a row.

## Any recursive change

### Problem
`chmod -R` of 2,441 remote entries took 375 s. The special case for `rm -r`, described in the next section, copied the bytes that it was about
to delete, and left directories of large files at a round trip each.

### Options

| Option | Result |
|---|---|
| Buffer the changes under a write lease | Not built, for the reason given below for unlinks. |
| Ordinary handoffs ahead of the change | Not built. A `chmod -R` would move a library of terabytes, for good. |
| Handoffs without extents, which follow later | Not built. The bytes still cross, unless the files are removed first. |
| **Loans: handoffs without extents, which return after 20 s** | Chosen. |

A loan also makes a wrong guess cheap, so the guess could become simpler. It needs no order of names and no limit on file sizes. The scope is the
highest directory that the mount has listed and that contains all remote changes of the streak. Each remote change allows 256 more entries ahead, about what
moves in its round trip. The price is that a cut during a loan separates files from their extents; see [loan-backups.md](loan-backups.md).

| `bench tools`, 2,000 files of 240 MB in 441 directories; one run on tmpfs, at a load average of 230 | At the owner's site | Remote | On the link |
|---|---|---|---|
| `chmod` | 11.0 s | 12.9 s | 16 MB |
| `rm-large` | 8.6 s | 16.6 s | 16 MB |
| `rm-read`, 300 files in one directory | 1.2 s | 5.4 s | 1.4 MB |

With `--scale 0.15`, `chmod` took 1.9 and 6.5 s, and `rm` of 15,000 files in 1,111 directories 28 and 51 s. Those are the owner's time and the remote one, not two versions.

In a later trace of that removal, its calls waited 12.2 s for the WAN. The scope widened four times, from the first leaf to the top, and each step cost about ten round trips.
The scope now starts at the highest directory from which the same thread has listed its way down, each time into the first or last subdirectory. That left 5.8 s:
1.5 s before the loan, 1.7 s for the lender's pins, and 2 s for the top directories, whose loan had ended meanwhile. The link still carries the 59 MB of inline content.

On a VM whose host was busy at times, the new code took 43.9, 49.1 and 40.9 s remotely, but 37, 90 and 79 s at the owner's site. To rule out a regression there, it ran
at the same time as `b8319d9`, once, on tmpfs at a load average of 30: 34.8 and 47.0 s, against 36.8 and 68.6 s. `6469395` took 38.2 s beside them, and had not
finished remotely when the run was stopped at 200 s. That was not traced.

The 16 MB are the files of up to 64 KiB, whose content is part of the fragment. In timelines of `chmod`, 16 and 17 calls waited for the WAN, about 4.5 s in all.
Five of them precede the loan. Most others change a directory on which the lender still has a path pin: it takes up to 6 s to drop the pins of three levels.
Releasing a directory without a pin was not built, because the lender may keep fragments below it. One directory of 300 files is bound by the
[release window](release-window.md), at 12 fragments per round trip.

One run stayed at a round trip per small file, while directories and large files were fast. I suspected the walk. The machine's disk had
probably fallen below the tenth that moves leave free: that refuses exactly the fragments with inline content.

## `rm -r`, before loans

### Problem
An unlink is durable when it returns, so it costs a round trip unless the site owns both the directory and the
file. The earlier rule moved a directory at its first unlink, once the removal had lasted 5 s. The removal then
waited for each move in turn. Directories of fewer than 8 entries never moved, and each `rmdir` cost two or three
round trips, because it is a transaction and revokes a path pin. `bench tools rm --scale 0.02` (2,000 files in
1,111 directories) was stopped after about 4 minutes at the remote site, and took 10 s at the owner's.

### Options

| Option | Result |
|---|---|
| Buffer unlinks under a write lease | Not built. A fenced mount has no handle on which to report their loss. |
| Take the directories that the process holds open as the tree | Not built. It is the best evidence, but the Go client opens no directories. |
| Let the owner walk the tree, like a push | Not built. It cannot follow the removal's order or pace. |
| **The mount walks ahead of the removal** | Chosen. |

The mount cannot know the top of the tree, so it widens its guess one level at a time. A directory counts as being
emptied after three unlinks in the order of a listing. Its parent counts as being removed when the same streak has
listed it, has removed a subdirectory, and lists the first or last remaining one. The walk stays at most 512 entries
plus four per removal ahead, and never more than 16,384. That bounds a wrong guess such as `rm -r parent/a*`. What it
moved in vain stays until it is used elsewhere.

| Remote `rm -r`, seconds | Before | After |
|---|---|---|
| 3,000 files in 1,111 directories; 10.3 at the owner's site | not run; 2,000 files took over 200 | 27.6 |
| 2,880 files in 173 directories, fanouts 4, 6, 6 | not run | 14.8 |
| A shotbench shot, if directories with a mean of up to 128 KiB move | stopped at 150, with 613 files left | 118, 92, 97 |
| The same, up to 1 MiB (chosen) | | 35, 34, 30 |

The lower limit saved only a fifth of the bytes, because ordinary placement moves a directory after 5 s of
unlinks anyway. In the second row, 42 calls waited for the WAN, 8 s in all. Each level of the tree costs about 2 s when the
guess widens: a move takes three round trips, and the source keeps its pin on a directory for a second or two, during which
`rmdir` must revoke it. Directories of larger files still cost a round trip per file.

## `move`

A directory's batch held one of the walk's 256 tasks until it had arrived. Only about 2,500 handoffs were in flight, so
the release window stayed at its minimum of 192 per round trip. Batches now merge per shard, and the walk goes on.

| `move --wait` of 10,000 files in 1,111 directories, seconds | Before | After |
|---|---|---|
| Requested at the source | 10.6, 12.0, 11.1 | 6.3, 6.4, 5.7 |
| Requested at the destination | 12.0, 13.8, 11.3 | 8.3, 8.3, 7.8 |

The bytes need 0.3 s, but the [release window](release-window.md) is the roofline. A thirteenth of the remaining
handoffs per round trip, and at least 192, makes 13 ln(N / 2,496) + 13 round trips: 4.9 s for this tree, and 9.2 s
for 100,000 files. A window based on the size of the whole move would need 13, but would put all of its last
3,000 handoffs at risk at once, so it was not built. The destination's walk adds three round trips per directory,
256 at a time.

## `cp -a` and `tar x`

A new directory is created at its creator's site, so only the first level needs the WAN. With 2,000 files in 1,111
directories, `cp -a` took 38.8 s against 31.0 s at the owner's site, and `tar x` 35.2 s against 35.5 s. Nothing was changed.

## 100,000 files

One run, on fanouts of 10, 10, 10 and files of up to 16 KiB. The two programs of a row ran at the same time on different
mounts, and so did all four of `cp` and `tar`. The copies had 100,000 files each, and `fsck` was clean. The load average was 45 to 210.

| Seconds | At the owner's site | Remote |
|---|---|---|
| `find` | 1.3 | 4.1 |
| `ls -lR`, after `find` | 8.4 | 7.9 |
| `tar x` | 352 | 351 |
| `cp -a` | 404 | 415 |
| `rm -r` | 329 | 326 |
| `move --wait`, one after the other | 19.5 | 14.6 |

The changes take as long as at the owner's site, where each waits about 3.5 ms for its log entry on that machine.
`git status` took 2.4 s at the owner's site in another run, and was not run remotely at this size.

## Single calls

I expected an extra round trip for `security.capability` in `chown` and `ftruncate`. There is none while the file is leased.

| Round trips on a leased remote file | Calls |
|---|---|
| 1 | `chown`, `chmod`, `utimes`, `truncate`, `ftruncate`, `unlink`, `rename`, a create, the first `write`, `close` after it |
| 2 | `mkdir`, `rmdir` |
| 3 | `ftruncate` after `ftruncate` and a buffered `write`. The commit and the truncation are two; the third was not traced. |
