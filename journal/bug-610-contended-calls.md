# Bug 610: calls on contended files take over 10 s (open)

**Found by** the history checker, in several runs with and without faults ([contended-writes.md](contended-writes.md), [promise-check.md](promise-check.md)).

**Reproduced** without a fault, with three sites 150 ms apart and two mounts at each, on 4 cores and Linux 7.3. The table has the longest call in 20 s, from one run each.

| Load on one file, from all six mounts | Call | Longest, s | With write-through up to 1 MiB |
|---|---|---|---|
| Appends of 3 KB | `copy_file_range`, `sendfile` and page faults of 512 KiB | 1.8 | not run |
| Writes of 200 KB | Those writes | 6.7 | 5.2 |
| | Stores into a mapping | 6.6 | 2.0 |
| | `sendfile` of 200 KB into the file | 14.2 | 8.3 |
| Writes of 2 MiB | `sendfile` of 512 KiB into the file | 23.8 | 23.4 |

**Cause.** Nothing hangs, and nobody is starved. A write above 64 KiB takes a turn for the write lease, which lasts several round trips, so a round of all writers takes about 3 s here. The kernel passes a `sendfile` on in pieces
of 64 KiB, and each piece waits for a whole round. The time is the product of the writers, the pieces and the round trip.

**Attempt, not kept.** The owner executed writes of up to 1 MiB itself, as it does small ones. That halved the waits of writers of 200 KB, and changed nothing beside streams, which still take the lease. It would also repeat
requests of 1 MiB every 0.8 s while they wait, which a link of 20 Mbit/s does not carry. Without leases for streams, each write of a stream would cost a round trip.

**Left to try.** A turn that lasts until the system call has returned. The mount does not learn where a call ends.

**Not reproduced.** The slow `copy_file_range` beside appenders. The single stalls of a save during a wipe, of `rsync` after a refusal and of a scene load left no trace, and were not tried again. Neither were contended renames on links of 300 ms or more.

**A false lead.** `TestCallOfManyReadsDoesNotQueueBehindWritersForEach` took 60 s. The stacks showed that its `sendfile` had returned long before. The test's daemon had stopped serving while a read-ahead waited for the daemon's own lookup.
It now finishes its reads first, and the test takes 1.2 s.

**Test.** `history/write_waits_for_all_contending_mounts` is an expected failure.
