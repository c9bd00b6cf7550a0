# A model of the kernel for the size and the pages

## Problem

The protocol has a seeded simulation, and the mount had none. Its races were found by scripts on real mounts, one in tens of runs, and only where this machine's kernel can stall
a thread: with `preempt=none`, that is at the end of a sleep. The fix of 346 caused a deadlock ([628](bugs/628-change-in-root-blocks-size-lookup.md)) that no test noticed.

## Options

| Option | Judgement |
|---|---|
| A Spin model | Not built. It would check a description of 3,000 lines of Go, and the bugs were in the details of those. |
| Rewrite the cache as one state machine first, and simulate that | Not built. The rewrite would have had no check but the scripts. |
| **Run the real `kernelcache.Cache` on the virtual time of `testing/synctest`** | Built. It needed one interface for clocks, timers and `/proc` (`kernelcache/system.go`), and a mutex whose waiters block on a channel. |

`coherence/kernelmodel` has the kernel's size, attribute version, link count, page locks and inode lock, and each system call as the steps of Linux 6.12. `coherence/mountsim` adds an owner with
read and write leases, the order in which `fusefs` calls the cache, and a linearizability check. A run has 2 s of load and takes about 25 ms.

It leaves out names, asynchronous I/O, lease expiry, the watchdog, `writeback` and the handlers themselves. The tests of `fusefs` remain the check of those, and of the model.

**A seed does not fix a run entirely.** `synctest` fires timers of one instant in a random order, so the simulation gives each its own instant. Go's runtime still preempts a goroutine every 10 ms of real time.
Two runs of 28 groups of 20 seeds differed in 10 groups.

## What it found

| Violation | Seeds | Cause | State |
|---|---|---|---|
| A store is lost, or zeros are saved | 2 of 600, with preemption | [332](bugs/332-late-size-zeroes-page.md) | Fixed, except for untraceable threads and within an own extension in progress |
| `link` gives `ENOENT` | 5 of 600, no stall | [346](bugs/346-link-misses-mapped-file.md) | Fixed, except for untraceable threads |
| The position under a lock is the marker | 64 of 200, no stall | [310](bugs/310-size-marker.md) | 0 of 2,000 now |
| A page is dirty without the write lease, after a fault of 250 ms and a recall of 1 s | 3 of 200, no stall | New. A recall waited for the end of a `fallocate` that had long ended, because the hold of appends had the lock that would have shown it. | Fixed: each request under the lock ends that wait. That first missed a `link` and an `unlink` that wait for the recall (2 of 200). |
| `splice` returns zeros past the end | 1 of 300, stalls below 100 ms | New. During a slow truncation, the mount recorded the size of lookups that the kernel ignored. A revocation then answered the READ requests above that size as empty. | Fixed. No lookup begins during a truncation, which also ends a loop of about 8,000 a second. |
| `SEEK_END` returns the marker without a stall of its own | 3 of 700, stalls below 100 ms | New. A `link` stalled before it stored the marker, and a LOOKUP's record replaced that of the `link`. The mount then lowered the size too early. | Fixed |
| `splice` returns zeros past the end, until the next drop | 749 calls in 400 runs, with a tenth of all wake-ups delayed by up to 400 ms | New. A lookup that had not returned after 250 ms counted as blocked behind the READ, and so as stored. It can also be waiting for a processor. | Fixed: its thread must be seen in an uninterruptible sleep. 0 calls now. |
| `fstat` returns a link count that is too high, or the size of a truncation in progress | 1 of 700 and of 2,800, with a stall inside the call | New. It reads the cached attributes late, after a lookup's additional link or an early raise. | Listed under 313 |
| A READ spins without a pause | 1 of 30, no stall | New. It woke all READ requests, and so itself, while another one lacked the write lease. Virtual time then stands still, so the run hangs. | Fixed |
| `EINTR` or `SIGBUS` after `chmod`, with no stall | 1 of 200 | The thread's next append had the lock and waited for the READ, so nothing proved that the `chmod` had ended. | Narrowed: any sleep proves it if the size was unchanged. 336 stays open. |

The first checker reported an early end of file in 10 of 200 runs. That was its own error: a call may miss an extension of its own mount until that has returned or another call has seen it.

Twelve mutants are caught, most by their first 30 seeds. One had seemed caught by a violation that the unchanged code has too, so the seed of a catch must also be run without the mutant. One that keeps the padded page through an own append gave no zeros in 342 seeds without stalls, because the kernel and `Write.Finish` drop that page too, so it seemed harmless.
It loses data or returns zeros in 2 to 4 of 2,000 seeds on each of `idle` and `busy`, where the unchanged code has no violation.

The unchanged code fails seed 1524 of `appends/starved`: a late store lowers the kernel's size, and a page fault finds the end of the file early. `imposed-size-ignored` once accepted that violation, and so could pass without showing anything. It now needs lost bytes or zeros in `modes/starved`: 2 of 200 seeds show that, and none of 300 without the mutant.

## What has no fix

| Issue | The schedule | Why no reply prevents it |
|---|---|---|
| 313, the marker | `SEEK_END` or `stat` stalls between its check and its read of the size, beyond the lease. | Another mount may then extend the file. With any true size, `splice` finds a false end, and it reads the same variable. The mutant `no-marker` shows that with its first seed. |
| 313, zeros | `splice` stalls between its page and the size. | The kernel does not report who holds a page. The mount waits for the threads of the latest openers, so the model needs untraceable ones. |
| 336 | A lookup has stored a size and waits for a page. Its READ needs the write lease, and the file grows before it gets that. | A success would be zeroed. A failure frees the page, but the faulting thread locks it again before the woken lookup does, and the third failure is `SIGBUS`. |

These are arguments from traces, and no exhaustive search. `TestKnownIssuesAreReproduced` keeps each of them.

## The state machine

`coherence.File` now has all that the mount knows of the kernel's size and pages: the bounds, the marker, the readable and former sizes, the truncation in progress, the version of the pages and the padded page.
Those fields are private, and `HandleEvent` is the only function that changes them. It takes the time as an argument, returns a set of actions, and allocates nothing for an unchanged file.

The waits are not in it. `kernelcache` still polls, and keeps the calls in progress with their threads, the leases and the queued READ requests. A design with one state per file and no polling would also move those.
That was not built: it changes the order of steps, where this step changed none, and so could be checked by the existing tests alone.

**Cost.** The cache's part of an `open` and a `close` took 0.55 to 0.61 µs instead of 0.28, and that of an append 0.9 to 1.0 µs instead of 0.57, in two alternating runs on one loaded core. Each event reads the clock.
