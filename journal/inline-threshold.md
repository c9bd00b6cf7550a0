# The inline threshold

Inline content is written twice on each replica, to the log and to the row store. An extent is written once,
but its fsync precedes that of the log entry. Commit 89e4b70 stores only 16 KiB inline, and b7dbaf3 reverts
it. It changes only the writer's choice, so longer stored content stays readable. 32 KiB is the same with
another constant.

An idle 32-core VM, three sites, `shotbench` with 1,500 files, variants in turn, three runs at edf8839:

| Threshold | 16 KiB | 32 KiB | **64 KiB** |
|---|---|---|---|
| `save` of 64 KiB for 1.5 s, per second | 1,767, 1,771, 1,784 | 1,730, 1,806, 1,781 | 1,908, 1,933, 1,966 |
| Its p50, ms | 8.9, 8.9, 8.8 | 9.1, 8.7, 8.8 | 7.8, 7.5, 7.4 |
| `generate`, s | 1.37, 1.51, 1.35 | 1.54, 1.38, 1.24 | 1.38, 1.32, 1.40 |
| Cold `read` at another site, s | 2.93, 2.92, 2.92 | 2.95, 2.92, 2.94 | 3.07, 2.93, 2.92 |
| `move` to a third site, s | 6.1, 6.0, 4.9 | 5.7, 6.3, 5.3 | 4.8, 5.8, 6.3 |

An earlier run at 87ffa30, 16 KiB against 64 KiB: one thread saved 152, 170 and 156 times a second against
200, 200 and 215. Sixteen threads wrote about 235 KiB to the disk per save against 300 KiB, with 3.0 device
flushes against 2.0. Their p99 was 15 to 16 ms against 16 to 23 ms.

64 KiB stays: saves are 9% faster with 16 threads and 25% with one, for 28% more disk bytes. I expected small
extents to slow the cold read; neither it nor the move shows a difference. Few of the shot's files are between
16 and 64 KiB, and a tree of only such files was not measured.
