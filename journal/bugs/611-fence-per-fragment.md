# Bug 611: a dead mount is fenced separately for each fragment (fixed in part)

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

## Fixed: the directories of a path

The write lease of a directory permits only buffered creates. They change neither its permissions nor an existing entry, so a path walk now gets those without waiting for the writer, and without fencing it.
The owner still asks for the release, so that later walks get a lease. The `stat` takes 3.1 s instead of 18, whatever the depth (`TestPathWalkDoesNotWaitForWritersOfDirectories`).

**Cost.** A walk through a directory that is being filled gets no lease. Through one whose writer has died, that lasts until a call needs its listing, its times or a missing name.

## Fixed: a killed mount process

Its watchdog has the proof that the other attempts lacked. Once it has dropped the kernel's pages and the last thread of the mount has ended, it executes `roamfs report-mount-exit`, which closes the device and tells each shard of the site.
A shard that knows the mount logs the exit, so it outlasts failovers. A call that needs one of its files or locks then fences it without probes, and the shard answers another site's probe with `CODE_GONE`.
The fence still waits for the read leases, because the dead mount's kernel caches attributes until they expire. That is one wait for all files.

The script's `ls -l` takes 0.0 s instead of 21.4 s (Linux 7.3.0). The end of a TCP connection would have been simpler, but a proxy or firewall can end that of a live mount.

**Cost.** The watchdog outlives a killed mount by up to 2 s. Each shard stores the IDs of its last 1,024 exited mounts.

**Tests.** `TestFilesOfAnExitedMountNeedNoProbes`, `history/dead_mount_is_fenced_per_fragment`. In the random simulation, every second crashed mount reports its exit.

## Earlier attempts: one timeout for each file of a silent mount

`ls -l` is a series of calls, and asks for the second file only when the first has returned. A mount that is paused looks like a dead one until it resumes. So either each file gets its own 3 s, or some file is fenced less than 3 s after its first request.
`history/dead_mount_is_fenced_per_fragment` requires the second and `sealing/short_wait_fences_paused_mount` the first, and only proof of the mount's death could satisfy both. Nothing has that proof after a power loss.

**Second attempt, dropped.** After a listing, the first wait for a silent writer started the probes of its other files in that directory, and a file was fenced only once a call really waited for it. In the simulation, five files then took under 6 s.
The real `ls -l` took 6.5 s, because it first waited for the directory itself. And the same thread's `open` of a second file would have discarded that file's writes at once, which is the loss that undid the first attempt.

A mount that cannot trace its callers also still waits for each directory of a path: the kernel asks for permissions and for `stat` with one request.

## Fixed: a silent mount is fenced once

A farm loses hundreds of machines at once, so the promise changed: a mount that has been fenced once gets no further 3 s for each file. The question was how little of the old promise that has to cost.

| Option | Result |
|---|---|
| Fence at once any mount that a node has not heard for 3 s | Not built. After an outage of the clients' switch, the first mount to reconnect would take the files of all others, although nobody had waited for them. |
| A wait that begins within 1 s of the previous one continues it | Not built. It keeps more of the old promise, but each `ls -l` that a person types pays 3 s again, and other shards need probes to know that the silence lasted. |
| Each shard probes a fenced mount until it answers | The first attempt above. 250 mounts and 256 shards would send 256,000 probes a second. |
| **The fence is announced to the site's nodes, and each remembers it until the mount's next message** | One message per shard and one probe per node, once. |

The two scripts that seemed to contradict each other differ in one thing that a node can see: the kernel of a paused process still acknowledges TCP segments, and a dead or isolated machine does not.
So a paused mount keeps its other files for 3 s after its first fence, and a mount without a connection, or with retransmissions, keeps none. That only chooses between two safe outcomes.
Both scripts pass unchanged. A mount at another site is judged by the shard there that relays the probe.

**Cost.** An isolated mount that was fenced once loses each further file that is requested before a node hears from it again. A mount that uses none of that node's shards may send it nothing for 10 s.

**Tests.** `TestSilentMountIsFencedOnce`, `TestPausedMountKeepsTheFilesThatWereRequestedBriefly`, and the stage `vanish` of `bench farm`. The first two replace `TestEachFileOfASilentMountGetsItsOwnTimeout`, which required the old promise.

## Fixed in part: a failover restarts the wait

**Found by** the history checker with `--overlap` and seed 2, on four loaded cores. Mounts were killed, and nodes 2.95 s later. Many calls took 6 to 7 s, and one rename 10.1 s.

The old leader had almost waited out the dead mount's lease. Its successor cannot know when that was last renewed, and waits 3 s again. By the times in the logs, the rename then met the fence of one more file.
The same run showed bug [626](626-dead-mount-delays-two-leaders.md).

**Fix, for a killed mount.** Its leases end at most 3 s after a replica has applied its exit, so a successor waits no longer than that (`TestFailoverDoesNotRestartTheWaitForAnExitedMount`).

**Open, for a silent one.** It may have answered the old leader just before that failed, and the successor has the same log in both cases. A shorter wait would then give a stale read, or a fence after under 3 s of silence.
A leader could stop its renewals and log that, as it does for a peer, which would limit the restart to the time before that entry. That is left to try.

`history/promises_with_all_methods` accepts a call of up to 13 s that overlaps faults of a mount and of a node.
