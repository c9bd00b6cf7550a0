# `ls -l` of a directory that another site keeps writing

## Problem
While a farm at tokyo wrote frames, `ls -l` at vancouver had a p95 of 0.77 s, against a target of 0.4 s. A trace of the FUSE requests showed three to six
serial round trips: the directory's attributes twice, the listing, and each file that was new or open for writing. No lease helps. The owner
withholds it during a stream of mutations, and otherwise the next recall arrives right behind the grant.

Each call must be linearizable, so it needs a round trip or a lease that writers respect for as long as `ls` runs.

## Options
| Option | Result |
|---|---|
| Send all attributes without leases | Not built. They can answer only calls that began before the request, and `ls` makes its calls one by one. |
| The reading site delays its acknowledgement while `ls` runs | Not built. It adapts to the reader's speed, but the owner must still stop the writers once to grant anything, and a slow mount would decide how long they wait. |
| The owner pauses the writers, leases all files, and resumes after a fixed time (chosen) | See below. |

A pause is advisory: safety rests on the leases alone. It lasts 25 ms plus 0.5 ms per entry after the grant, at most a round trip. The next one waits three times
as long as the last cost its writers, including their recall. The mount asks for one only if the thread that listed the directory has gone on to `stat` its files.

## What each part gains
scenebench `farm` at scale 0.1 on an idle VM of 8 cores, which the job saturates. p95 in seconds, three runs; a run has only about five timed listings.

| | `ls -l` | Writing a frame |
|---|---|---|
| `6469395` | 1.01, 0.64, 0.77 | 0.32, 0.30, 0.27 |
| The first version (`fddac3c`) | 0.40, 0.35, 0.56 | 0.56, 0.43, 0.36 |
| It first waits for stalled writers and open files (`9e4eede`) | 0.97, 0.55, 0.50 | 0.48, 0.29, 0.29 |
| The same with pauses switched off, in alternation | 1.30, 0.98, 0.49 | 0.29, 0.28, 0.30 |
| Cached stats also predict `ls -l` (`bf1d73a`, chosen) | 0.34, 0.43, 0.35 | 0.43, 0.57, 0.25 |

So the frames pay for the listings: a burst that meets a pause waits for it and for one more recall. The tail of the third row was the first listing after
the handoff. The directory had been local until then, so no miss had shown that its listings are followed by stats.

`bench publish large-farm`, two runs at a load average of 40, in milliseconds:

| | `ls -l`, p99 | Writing a frame, p99 |
|---|---|---|
| `6469395` | 1,579, 1,485 | 213, 248 |
| The first version | 560, 399 | 498, 561 |
| It first waits for stalled writers and open files | 565, 332 | 243, 521 |

## Wrong guesses
- Between two pauses, the first version still added leases on all idle files. In the seeded simulation, continuous listings then left the writers 82 of 394
  saves, against 356 without the feature. Without those leases they keep 219.
- Any miss of a file within a second of a listing counted as `ls -l`. A `tail -f` beside it then started a pause every second. Only the listing's thread counts now.

## Not solved
- The first `ls -l` of a busy directory takes four round trips, because nothing predicts it.
- A reader that outlasts its pause pays a round trip per changed file until the next one.
- Directories above 4,096 entries get no pause. A farm on 32 separate machines was not run.

## 12,000 files beside a writer
With 20 creates a second in the directory, `ls -l` took 12 s on another mount of the owner's site, and did not end in 60 s at 150 ms. There were three causes.

1. A site kept no listing above 8,192 entries as guesses, so its path lease proved no name.
2. The owner recalls the first 4,096 files from a site that only lists, and one miss reloaded at most 1,024, once. Misses in the listing's order now load 8,192 and then 16,384 of the next files.
3. Each system call took three requests to the site: one for the kernel's permission check, one for the mount's own, and one for the entry. A mount now leases the path
   of the directory that it has listed last, and a leased child proves its entry.

Seconds on three cores of a shared machine at a load average of about 50, one to three runs each:

| | 150 ms, writer | Same site, writer | 150 ms, no writer | The writer's mount |
|---|---|---|---|---|
| Before | over 60 | 12.1 | 1.4 | 2.9 |
| With 1 and 2 | over 25 | 12.9 to 16.1 | 1.5 to 1.6 | 3.6 |
| With all three | 7.8 to 8.7 | 8.1 | 1.5 | 3.6 |

The first guess was that the WAN was the limit. After 1 and 2, `strace` showed three calls above 50 ms, and 14,000 of about 1.5 ms. The remote time now equals the local one, and 1 MiB crosses the link instead of 23.

What remains is five FUSE requests per file, because a changing directory's attributes and names have no timeout in the kernel, and a read of the caller's stack for each permission check.
Yielding the core before that read, instead of sleeping, gave 7.0 to 9.6 s and was dropped. A mount's path lease on every changing directory would help other walks too; [local ones](farm-directory.md#requests-for-one-frame) now get one. For remote ones it was not
tried, because each `chmod`, rename or removal of a directory would have more holders to recall.

## A farm beside a repeated listing
A script imitated scenebench's `farm` without its loads: 48 processes on two mounts write four frames and two log lines each, 2 s apart, while the first site runs `tail -f`, and `ls -l` every second.
The owners logged each read and mutation with its duration. That showed three kinds of stall.

| Stall | Cause | Change |
|---|---|---|
| A task waited for up to three recalls in turn: the directory, its own log and the shared one. The next pause often began during one of them. | The listing's leases stayed until a writer needed them. | The pause of a repeated listing ends with one recall of what has changed in the last 5 s. |
| All writers stood still for 0.43 s. | The pause began while an append waited for the recall of `tail`'s lease. It waited for that too, and stopped the others meanwhile. | That wait precedes the pause. The listing takes as long as before. |
| The second create of the job took two round trips, and so delayed the directory's move. | Another mount's lookup had crossed the reply to the first create. It got a lease, but its own create left as soon as that reply had arrived, and had to recall the lease. | Such a lookup gets no lease. |

`ls -l` of 240 entries needed 40 ms after the grant, so the pause now allows 0.3 ms per entry instead of 0.5. The 95th percentiles in seconds, on 5 cores of a shared machine, each change on top of the last:

| | Frames | Logs |
|---|---|---|
| Before | 0.74, 0.50 | 0.52, 0.37 |
| One recall at the end of a pause | 0.25, 0.34, 0.40 | 0.42, 0.44, 0.43 |
| The pause follows a recall, and is shorter | 0.29, 0.28, 0.31 | 0.42, 0.19, 0.50 |
| No lease for the crossing lookup | 0.20, 0.20, 0.30, 0.25 | 0.17, 0.31, 0.25, 0.19 |

The first run "before" began 4 s after the directory was made, which delays its move by two round trips. A listing that meets a recall and a backlog takes up to 0.58 s.
I first withheld only the lease on the whole directory from the crossing lookup. It then got one on its missing name, with the same effect.
