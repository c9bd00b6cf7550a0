# The shared Raft log and the row store

A save is two or three serial commits, so commit latency is write latency. The target is 2,000 saves a
second with 64 KiB commands, on three nodes that share one disk.

All figures are from a 32-core VM with ext4, which other work kept at a load average of 8 to 45. Variants
ran alternately, three times each. Trust the ratios, not the absolute times.

## Layout

One directory of segments for all groups. The core keeps one batch in flight, and the next takes whatever
has queued: one `pwrite` and one `fdatasync`, with no timer. A batch is padded to 4 KiB, so a torn write
cannot damage an earlier one. Each record repeats its replica's hard state and truncation point, so a
checkpoint is one ordinary record per replica, and a change of the commit index alone is never written.

`go test -bench Append ./internal/server/multiraft/wal`, microseconds per synced batch:

| Variant | 200 B | 64 KiB | 1 MiB |
|---|---|---|---|
| Append to new files | 535, 328, 339 | 628, 466, 524 | 2170, 1850, 1832 |
| **Prewritten and reused segments** | 338, 254, 184 | 353, 301, 338 | 1762, 1158, 1435 |
| The same with `O_DIRECT` | 196, 180, 178 | 272, 319, 228 | 1206, 1449, 1049 |

Reuse alone gains 1.2 to 1.8 times. `O_DIRECT` won seven of nine pairs here, but only one of three end to
end (below). It would also send every catch-up read to the device, so it is not used.

Segments start at 1 MiB and double to 16 MiB. Forty new nodes with 256 shards took 222 MB of disk in all.

Checksums are seeded with a random salt from the file name. That invalidates the old frames of a reused
file without erasing them, and file content inside an entry cannot imitate a frame. Recovery looks for a
frame in every block: damage with a later valid frame is corruption, and stops the start. Damage to the very
last frame looks like a torn write; if that frame was acknowledged, the peers notice the lower generation
(see raft-lease-and-identity.md).

## Entries in memory

Only entries that are not applied. The library reads entries synchronously, and a disk read under the
core's lock would delay heartbeats. So a miss returns `ErrCompacted`, upon which the library sends nothing,
and the core reads in the background and then prompts it again. Keeping all entries in memory instead was
rejected without a trial: at 130 MB/s, any affordable limit turns a two-second restart into snapshots.

Every 8 segments the node flushes Pebble, truncates and writes a checkpoint, so restart time depends on
the log's length and not on the row count. A lagging follower holds back 48 segments, or 256 while it is
catching up. Entries that stay uncommitted are rewritten, so a group without a majority pins nothing.

## Large values

I expected the log to limit throughput. With 64 KiB values the profile showed otherwise: the log's writer had
5% of the CPU time, Pebble's table writer 43% and its flush and compaction loops 21%.

`go test -bench Commit ./internal/server/multiraft`: three hosts in one process with an in-memory network, 16 groups
with Zipf load, incompressible values under new keys that are never deleted. 16 clients, 20,000 commits:

| Variant | Commits/s | p99, ms |
|---|---|---|
| Values in the LSM tree | 1132, 1857, 1516 | 150, 28, 32 |
| **Values of 4 KiB and more in blob files** | 1912, 2689, 2475 | 26, 21, 22 |
| The same, log with `O_DIRECT` | 2404, 2239, 2248 | 18, 24, 25 |

Value separation gains 1.4 to 1.7 times. Pebble 2.1 marks it experimental, so
`TestCrashKeepsDurablePrefix` runs it with ingestion, excision and blob rewrites on a file system that
forgets unsynced data. It passed 100 seeds. The same test fails if ingestions may be queued as memtables,
which is Pebble's default and is not durable without its write-ahead log.

One run with 200-byte commands:

| Clients | Commits/s | p50, ms | p99, ms |
|---|---|---|---|
| 1 | 1,605 | 0.50 | 2.3 |
| 16 | 11,152 | 1.1 | 5.5 |
| 128 | 31,958 | 2.9 | 21 |

## Not done

- A leader copies a command three times under the core's lock: the library clones it, and each follower's
  envelope is marshalled. A vectored send would remove two copies. It matters mostly for commands of many MiB.
- A leader applies only what its own disk has synced, even if both followers were faster.
