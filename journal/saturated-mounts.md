# A mount on a saturated machine

## Problem

Eight machines of the farm share eight cores, and a real render node has no idle core either. A scene load took a mount and its program 10 to 15 s of CPU time there, against 2 to 3.6 s from a local disk.
The mount's lookahead and its second reader were built for idle machines, where they hide the wake-up of a processor.

## Why the requests reach the mount

| Requests of one load | Cause | What would remove them |
|---|---|---|
| 60,000 failed LOOKUP | OpenUSD probes 100 tile names for each of 600 textures. | Nothing. Only a LOOKUP creates a negative dentry: a node ID of 0 in READDIRPLUS means no attributes, and no notification adds a name. |
| 51,000 READ | libtiff parses each directory of a `.tx` file in reads of 2 to 256 bytes, 144 for each file. | The page cache, which is [not exact](exact-cached-reads.md) outside sealed trees. |
| 8,000 other READ | OpenEXR, and the pages of mapped layers | The same |
| 9,000 GETATTR, and 11,000 LOOKUP of existing names | Attributes last 500 ms, and each phase of the load walks all paths again. | [Longer timeouts](kernel-cache.md#attributes-that-are-valid-before-they-are-stored), which delay each change. |
| 11,000 GETXATTR | The kernel forgets an inode's ACL at each of those requests. | The same, or `-o noacl` |
| 9,000 OPEN, FLUSH and RELEASE | One each for an open | [Nothing](fuse-request-loop.md) |
| 10,000 of any kind | The lookahead fetched attributes that expired before their use. | They are gone on a saturated machine. |

## Choice

A machine is saturated while `/proc/loadavg`, sampled every 5 ms, has as many runnable threads as processors.

- The lookahead starts no prediction and no window of attributes then, and leaves out its own busy workers when it counts. A working set's names wait, because a mount of a cold site is idle while its data arrives.
- After 64 requests of which no two overlapped, the second reader sleeps on a timer instead of on the device, where a request woke it whenever the first was still writing its reply.
- On any machine, a reader calls `runtime.Gosched` after each 128 requests. The runtime takes the processor from a goroutine that it has not scheduled for 10 ms, even in a system call,
  and its monitor thread then wakes 50 times, 20 µs apart. That thread had 5% of the mount's samples.
