# Serving a caller on its own processor

## Problem

With [direct reads](exact-cached-reads.md), a warm scene load sends 82,000 requests, and takes twice the local disk's time. On an idle virtual machine with 32 AMD EPYC cores and Linux 7.3,
tracepoints split the time of a request as follows. Cells are the mean and the median in µs, of one warm load.

| Request | Count | From its sending to its reply | From the reply until the caller runs |
|---|---|---|---|
| READ | 58,781 | 15, 12 | 31, 27 |
| GETATTR | 6,582 | 24, 17 | 39, 35 |
| OPEN | 3,030 | 30, 21 | 44, 39 |
| FLUSH | 3,027 | 16, 9 | 43, 30 |
| LOOKUP | 2,743 | 45, 33 | 44, 38 |

Two thirds of a READ is the wake-up of the caller's idle processor. A C server that polls and answers at once took 30 µs per `pread` there, with one caller and with eight. The mount took 39 to 44 µs.

## The experiment

The kernel wakes a task on the waker's processor only if that runs under `SCHED_IDLE`. [An earlier attempt](warm-loads.md#the-time-of-a-request) served a lone caller that way. This one,
in the commit "Try serving a caller from a thread on its own processor", differs in three points:

- Up to 16 callers each get a thread, which follows its caller through `/proc`. The readers pass requests to it in memory.
- No reader sleeps on the device meanwhile, so that no request wakes one.
- Only the system call of the reply runs under `SCHED_IDLE`, and a supervisor ends any such thread that makes no progress for 1 ms. A starved one therefore holds no request for long, and nothing of the Go runtime.

In a variant, those threads read the device themselves, and no reader polls.

| Mean µs per `pread` of 360 bytes | As built | Colocated | The variant |
|---|---|---|---|
| Five Intel cores of a busy machine, one caller | 94, 93, 110 | 18, 19, 16 | 17, 13 |
| The same, the C server | 20 to 25 | 5, 6 | |
| 32 idle AMD cores, one caller | 44, 44 | 30, 34 | 59, 57 |
| The same, the C server | 30 | 15 | |
| The same, the mount with eight callers | 39, 41 | 39, 44 | 50, 54 |

| Scene on the 32 idle cores, where the local disk takes 0.77 to 0.81 s | Warm load, s | Of that, texture tiles | CPU time of the mount, s |
|---|---|---|---|
| As built | 1.48, 1.56, 1.64 | 0.52, 0.55, 0.56 | 4.8, 5.0, 5.1 |
| Colocated | 1.46, 1.46 | 0.50, 0.50 | 4.8, 4.9 |
| The variant | 1.56, 1.51 | 0.63, 0.60 | 6.2, 6.1 |

First loads took 1.8 to 2.4 s with it, against 1.7 to 2.4 s. Other timeouts, and 8 threads instead of 16, changed nothing.

## Why it failed

I expected the gain of the Intel cores. On the idle machine, a colocated READ had 13 µs from its reply until the caller ran, instead of 31, but 36 µs before that, instead of 15. The threads followed
their callers about 2,000 times a second, or once per 50 requests. That is about once per texture, whose reader sleeps on a pipe in between and wakes elsewhere. By the C server's means and medians,
one such move costs several hundred µs. A processor under `SCHED_IDLE` also looks idle to all other tasks, which then displace the caller.

The next commit reverts it: 6% of one case is not worth threads that the scheduler may starve. Threads that are pinned in advance, one for each processor, would make a move cheap. They are not built.

## Not polling beside other tasks

The commit "Stop polling while other tasks want the reader's processor" suspends all polling for up to 100 ms after a `sched_yield` of over 100 µs. It was meant for many mounts on one machine, and is reverted too.

| 32 cores, with a busy host | As built | With the suspension |
|---|---|---|
| Texture tiles of a warm load, s | 0.60, 0.59, 0.56, 0.57 | 1.12, 0.90, 0.65, 0.60 |
| CPU time of a first load, s | 11.6, 13.4, 11.6, 10.5 | 9.9, 13.6, 10.6, 10.1 |
| 16 first loads at once, each on its own mount: median s, and on the local disk | 13.3, 2.6 | 13.7, 3.4 |

The last row is one run each, on different machines. Polling is not its limit: on five cores, three mounts without any polling still took 4.9 s of CPU time each, against 6.8 s. That is 35 µs for each of 142,000 requests.
In that profile, system calls were about half of the mount's time, the handlers of failed lookups and of reads 16% without their replies, and no function of the mount had over 3% by itself.
A first load in 2 s of CPU time therefore needs fewer requests. The kernel learns a missing name only from a LOOKUP of it, which is 60,000 of them, and 55,000 are direct reads.
