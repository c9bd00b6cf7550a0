# Bug 610: calls on contended files take over 10 s (partly fixed)

**Found by** the history checker, in several runs with and without faults ([contended-writes.md](../contended-writes.md), [promise-check.md](../promise-check.md)).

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

**Fixed: a call no longer takes a turn for each piece.** A trace of the script showed three causes.

| Cause | Fix |
|---|---|
| The release followed the first write under a lease. | The writes that follow within 25 ms share its turn, for an eighth of the wait for the lease, and at most 250 ms and 8 MiB. That also serves the mount's other threads. |
| The site's leader withheld read leases while it forwarded any request for the write lease, also one that was queued at the owner. The holder then had to commit each write, at 0.3 to 0.5 s. | Only the site's first such request freezes the file there. For the others the owner recalls the site's lease itself. |
| The owner executed the first four pieces, each after a round. | Only up to 64 KiB of consecutive writes. |

The script's `sendfile` took 24.2 and 23.7 s without these, and 6.1 and 2.1 s with them (Linux 7.3.0, 4 cores). A first attempt kept the lease while `/proc` showed the `sendfile`. It changed nothing, because another thread's writes ended the turn, and each piece was committed.

**Cost.** A mount that asks for the lease waits up to an eighth longer, and a site's second writer can need one more round trip. Not measured.

**Shorter turns.** A log of the owner's mutations showed five round trips in the turn of a remote writer. The table has the script with `--many`, from single runs on 4 busy cores.

| Change, each on top of the last | Turn, s | Longest `pwrite`, s |
|---|---|---|
| The liveness probe of the next writer overlaps the previous turn | 0.72 | 12.7 |
| The release waits for a split write to report its end (not kept: only `WaitForEnd` finds that out) | 0.93 | 16.8 |
| The release starts that wait itself, for up to 50 ms, and so goes with the commit. The next writer's recall overlaps the copy of the extents. | 0.42 | 9.0 |

In the seeded simulation, the two changes at the owner shorten a turn from 0.56 to 0.32 s (`TestTurnOfARemoteWriterInACrowdTakesTwoRoundTrips`).

**Still open.** A round takes about 0.45 s for each remote mount with writes above 64 KiB at 150 ms, so about 18 of them exceed 10 s. Executing such writes at the owner would end that, but
a write above 1 MiB reaches the mount in parts, which only the lease keeps together. A write lease for a whole site, which its leader passes on at LAN speed, was not built.

Four more were rejected on paper. Sending the bytes with the commit would save the round trip of their copy, which raises the limit to about 35 mounts and removes none. Committing before that copy would leave the owner's file without its bytes in a cut.
Several leases for writers that only overwrite would let a later write be committed first. Moving the file to each site in turn is the bouncing that placement prevents, and a hold forbids it.
With 24 mounts the script is near the limit, and has passed once on 5 cores.

Renames of one name are serial, and each needs at least one round trip between the sites that own its directories, so enough mounts exceed any limit. [path-pins.md](../path-pins.md#the-probe-and-contended-renames) has the attempts to shorten them.

**Not reproduced.** The slow `copy_file_range` beside appenders. The single stalls of a save during a wipe, of `rsync` after a refusal and of a scene load left no trace, and were not tried again. Neither were contended renames on links of 300 ms or more.

**A false lead.** `TestCallOfManyReadsDoesNotQueueBehindWritersForEach` took 60 s. The stacks showed that its `sendfile` had returned long before. The test's daemon had stopped serving while a read-ahead waited for the daemon's own lookup.
It now finishes its reads first, and the test takes 1.2 s.

**Tests.** `TestWriterHasAReadLeaseWhileAnotherMountOfItsSiteWaits` and `history/write_waits_for_all_contending_mounts`. With `--many`, that script is an expected failure.

## The history check (002)

Its script accepts a call over 10 s only if other mounts finished at least three changes of that file meanwhile. It cannot be required to pass yet: with `--overlap`, slow calls have a second cause. On 4 busy cores, seed 1 passed, and
seed 2 had a rename of 10.1 s and three refusals of up to 5.4 s. Calls on many files waited about 7.5 s whenever nodes were wiped while mounts were dead or paused, and the refusals met a paused node under a flapping partition. Neither was examined further.
