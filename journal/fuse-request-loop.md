# The FUSE request loop

## Problem

`shotbench hot` must reach 250,000 operations/s on one mount. With every name, attribute and page
cached, 70% of its operations still cost two requests, OPEN and RELEASE: 350,000 requests a second.

## Options

Measured with a prototype that serves the shot from memory with 2.5 s timeouts and no invalidation:
16 threads, 3 s, Linux 7.3, a 32-core virtual machine shared with other jobs (load average 5 to 11).
Each cell lists every run, in thousands of operations/s.

| Loop | Result |
|---|---|
| go-fuse's `Server` | 17, 78, 41 |
| own loop, 16 blocking readers | 34 |
| the same with cloned descriptors | 37 |
| own loop, 1 / 2 / 3 blocking readers | 77, 73 / 146, 129 / 198, 185 |
| own loop, 4 blocking readers | 155, 196, 247 |
| 2 polling readers and 6 blocking ones | 97 |
| 4 polling readers | 208, 275, 303 |
| 6 polling readers | 282, 316 |
| 4 polling readers into go-fuse's `ProtocolServer` | 233, 260 |
| 4 polling readers, no OPEN (one FLUSH per close) | 423, 425 |
| no OPEN and no FLUSH | 846 |

The first guess, that more readers and cloned descriptors would help, was wrong for readers that sleep. A reader that never
sleeps serves about 100,000 requests a second. Each one that sleeps on the device is woken by the
next request even if a running reader takes it, and on this machine that wake-up costs more than
the request.

The no-OPEN modes are the fastest, and were rejected. The mode applies to the whole mount. It has no
direct handles, so the kernel would pick append offsets and keep rejected writes in its pages. It
sends no RELEASE, so the mount cannot know which unlinked files are open, release `flock` locks or
count opens for placement. Without FLUSH, `close` cannot save anything, so each `write` would have
to be durable by itself.

## Choice

`internal/mount/fusedev` has its own loop and uses go-fuse for the message layouts. Two readers sleep when
the mount is idle. A backlog adds readers, up to one for every four cores. They poll for 50 µs, and
only while requests come less than 200 µs apart. The loop also provides what coherence needs and
go-fuse's server lacks: `NOTIFY_INC_EPOCH`, `EXPIRE_ONLY`, and the time at which a reply was written.

The real mount on a real cluster could be measured only while other jobs overloaded the machine
(thousands of operations/s, alternating runs, at most 6 readers unless stated):

| Variant | Load average 43 to 48 | Load average 63 to 67 |
|---|---|---|
| as built | 125, 90 | 135, 137, 107 |
| no polling | 93, 53 | 108, 104, 73 |
| polling without `sched_yield` | 135, 74 | 157, 107, 103, with a p99 1.2 to 2.4 times as high |
| at most 4 readers | 107 | 141, 102, 90 |
| at most 8 readers (now the limit) | 147 | 136, 135, 112 |

The best run was 171,000, at load average 44. At load average 100, the mount gave 86, 83 and 81, the
6-reader prototype 147, 103 and 100, and the go-fuse prototype 50, 51 and 55. [read-path.md](read-path.md)
has the figures of an idle machine. In a profile, system calls take 67% of
its CPU time, the lease cache lookup of OPEN 8% and the usage counter 3%.

Not tried: FUSE over io_uring, which this kernel has but leaves off by default.

[warm-loads.md](warm-loads.md) has the later work on one thread's latency.
