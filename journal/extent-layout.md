# Extent layout on disk

## Problem

A node stores millions of immutable extents, mostly of 64 KiB to 2 MiB, and streams of 16 MiB ones.
`close` waits for the put, so the number of serial fsyncs sets the latency of a save. Memory and
restart time must not follow the extent count, and freed space must return to the file system.

All figures: a 32-core VM with ext4 on a virtual disk, shared with other builds and tests (load
average 10 to 45). Variants ran alternately, three times each; cells list all three runs in MB/s.
Compare within a table only. "Reference" is `BenchmarkAppendAndSync`: each writer appends to its own
file and calls fdatasync, with no checksum and no index.

    go test -run '^$' -bench 'Put|AppendAndSync|Free|Open' ./internal/server/extent/store

## Option 1: one file per extent (commit 7274337, reverted by 19e4ad9)

The file and its directory are fsynced in parallel, then the index: two serial fsyncs, three in all,
of which only the last is shared. The commit keeps all files in one directory, and a crash between
the two steps leaks a file. Spreading the files over directories was not tried.

## Option 2: packed segments (kept)

Self-describing records are appended to 1 GiB segment files. The segment is the write-ahead log of
the index, so a put needs one fdatasync, shared with the puts that arrived during the previous one.
Freed records are hole-punched, and a segment without replicas is unlinked. Compaction was not built:
records are 4 KiB-aligned, so punching returns all of their space without copying.

| Extent, writers | Reference | File per extent | Packed |
|---|---|---|---|
| 128 KiB, 1 | 178, 191, 217 | 60, 85, 85 | 221, 228, 254 |
| 128 KiB, 16 | 793, 983, 1047 | 105, 110, 134 | 623, 688, 764 |
| 1 MiB, 1 | 528, 864, 865 | 314, 333, 373 | 572, 757, 805 |
| 1 MiB, 16 | 1779, 1909, 1973 | 653, 674, 779 | 1230, 1344, 1583 |
| 16 MiB, 1 | 231, 704, 1126 | 369, 868, 976 | 496, 902, 940 |
| 16 MiB, 16 | 1592, 2007, 2087 | 1956, 2169, 2176 | 1914, 2256, 2310 |

Freeing and reclaiming every second extent of 128 KiB took 302, 384 and 430 µs each when packed, and
606, 971 and 1,052 µs with files. Unlinking had been expected to win this case.

## Lanes and early writeback

An fsync waits for every dirty byte of its file, so small, large and background puts go to separate
segments, called lanes. "Packed" above has one lane for extents up to 1 MiB and four for larger ones.
From the same run:

| Change | Case | Before | After | Kept |
|---|---|---|---|---|
| Four lanes for small extents | 128 KiB, 16 | 623, 688, 764 | 580, 657, 838 | No: no gain, and more fsyncs |
| Small ends at 512 KiB; eight large lanes | 1 MiB, 16 | 1230, 1344, 1583 | 1539, 1633, 1753 | Yes |
| `sync_file_range` after each 2 MiB | 16 MiB, 1 | 496, 902, 940 | 1271, 1550, 1570 | Yes |

The final code, in a later run at a higher load:

| Extent, writers | Reference | Store |
|---|---|---|
| 128 KiB, 1 | 167, 181, 217 | 106, 152, 160 |
| 128 KiB, 16 | 909, 921, 1014 | 511, 698, 798 |
| 1 MiB, 1 | 243, 254, 590 | 425, 482, 496 |
| 1 MiB, 16 | 1170, 1418, 1605 | 1433, 1466, 1534 |
| 16 MiB, 1 | 954, 961, 980 | 1100, 1104, 1165 |
| 16 MiB, 16 | 1326, 1762, 1881 | 2005, 2032, 2092 |

O_DIRECT and overwriting preallocated segments were not tried.

## Restart

Open replays only the records after the last index sync, which happens once a second, and reads no
other extent row. It took 14 ms with 1,000 extents and 350 ms with 1,000,000. The same time had been
expected for both. The profile shows a Pebble compaction at each reopening of the larger store; its
size should be limited by Pebble's base level, but no larger store was measured. The process that
wrote the million extents peaked at 76 MB.

## Do the crash tests detect a missing fsync?

Each of four fsyncs was removed in turn. The random power-loss test caught the one for a put and the
one before hole punching. It missed the one after promoting a demoted replica, and the one before
indexing replayed records. Each now has a test that fails without it.

## The site cache

The cache has its own segments and index: see site-cache.md.
