# Bug 611: a dead mount is fenced separately for each fragment (open)

**Found by** the independent tester of the core (a model). After a mount died while unpacking a tree, one `stat` took 18 s and an `ls -l` of six files 21 s.

**Cause.** Each watch counted its unanswered probes from 0, and a watch covers one fragment.

**Attempt, undone.** After four unanswered probes, or a fence in a cut, the shard asks all shards to probe that mount (`Probe.silent_site`). Each keeps its own count, which all
its watches use. An answer, a message or a mutation of the mount ends the count, and the time in which its site is suspect does not add to it.
So a fence still needs 3 s of the fencing shard's own unanswered probes, or an unreachable site.

| Option | Why not |
|---|---|
| The time since the mount's last heartbeat | An idle shard gets one only every 10 s, so a short stall of a live mount would look like 3 s of silence. |
| Tell the other shards of the fence | The mount may have resumed meanwhile. |
| Two more probes for each fragment | The wait would still grow with their number. |

With it, the `stat` took 4.1 s and the `ls -l` 0.1 s.

**Why it was undone.** The independent tester of the fix (a model) showed that a mount which paused for 5.5 s lost the returned writes of a file that was requested for only 0.7 s
(`sealing/short_wait_fences_paused_mount`). The guarantees give each file 3 s, and a wait is better than discarded writes. Any bound on the total wait takes those 3 s from the later files.

**Left to try.** A fence that loses nothing needs no wait, but the owner does not know which leases have buffered changes. Fencing the leases of one *call* together, such as those of a path, would shorten the `stat` only.

**Test.** `history/dead_mount_is_fenced_per_fragment` is an expected failure.
