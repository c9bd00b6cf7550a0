# Bug 611: a dead mount was fenced separately for each fragment

**Found by** the independent tester of the core (a model). After a mount died while unpacking a tree, one `stat` took 18 s and an `ls -l` of six files 21 s.

**Cause.** Each watch counted its unanswered probes from 0, and a watch covers one fragment.

**Fix.** After four unanswered probes, or a fence in a cut, the shard asks all shards to probe that mount (`Probe.silent_site`). Each keeps its own count, which all
its watches use. An answer, a message or a mutation of the mount ends the count, and the time in which its site is suspect does not add to it.
So a fence still needs 3 s of the fencing shard's own unanswered probes, or an unreachable site.

| Option | Why not |
|---|---|
| The time since the mount's last heartbeat | An idle shard gets one only every 10 s, so a short stall of a live mount would look like 3 s of silence. |
| Tell the other shards of the fence | The mount may have resumed meanwhile. |
| Two more probes for each fragment | The wait would still grow with their number. |

**Cost.** Each shard sends a mount that is silent for 1 s one more probe, and four a second for 30 s if it stays silent. A mount that has been paused for
4 s now loses the unsaved writes of each file that is then wanted at once, where it had 3 s more to resume.

**Result.** The `stat` takes 4.1 s and the `ls -l` 0.1 s. In the simulation, reads of ten files take under 5 s, against 30 s after a crash and 7.5 s in a cut.

**Tests.** `TestSilentMountDelaysReadsOfAllItsFilesOnce`, and `test/bugs/history/dead_mount_is_fenced_per_fragment.py`.
`TestEarlierSilenceDoesNotFenceMountThatAnswers` guards against a count that outlives an answer.
