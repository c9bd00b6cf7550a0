# Bug 414: one user could stall a shard or the shared mount

**Found by** the independent tester of the guards (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `where -r` on 3,000 links to one file never returned, and the node grew to 4 GiB. | The walk asked for one inode per entry, and the reply had no limit. | Each file is asked for once. A reply ends at 1 MiB. |
| 23 s after `seal` of 16,384 links, other users were refused. | One command removed all links, and each operation decoded its whole inode. | A command removes at most 256 links. |
| `unseal` of 3,000 levels took 2.2 GiB. | Each entry kept its whole path. | A path is built only for an error. |
| A rename from level 3,000 gave `ENAMETOOLONG`. | An unlisted limit of 2,048 ancestors. | The limit is 4,096, and is listed. A rename locks each ancestor's link, so some limit must stay. |
| A path of 2 MB kept the mount busy after its command had ended. | Each step copied the rest of the path. | Paths end at 8 KiB, and the walk checks its context. |
| One user's 256 waiting commands blocked all others. | The limit was that of the mount. | It is that of each user, with a refusal. |

## A file with 524,288 slices

`clients/many_slices_delay_local_saves` makes 16 concurrent calls on such a file, and measures the longest save of another file in its shard. Nodes and mounts shared 3 cores.

| Calls | Before, two runs | After | Change |
|---|---|---|---|
| `flock` | 1.7 and 2.1 s | 0.03 s | The replies to a lock and to its test have no slices. |
| `chmod` | 1.4 and 2.7 s | 0.04 s | Nor does the reply to any other mutation that writes no data. Without a patch, it then has no lease. |
| `where` | 2.3 and 4.4 s | 0.05 s | The owner sums the slices by site, in steps, and keeps the result for that version. |
| The first open and write of a new client | 9.0 s (one run) | 0.41, 0.54 and 0.63 s | The stored pages are copied into the reply without decoding, which alone gave 1.17 s. Such reads then get a third of the shard's time. |

A compaction delayed a save by 0.3 to 0.4 s, and a handoff by 0.7 s.

Walks (`where -r`, `move`, `hold`) and the poll of an open file's owner get those sums too. Only `prefetch` asks for the slices.

**What failed.** Decoding the slices in steps of 32 pages, between which other requests ran, halved the delay of a compaction, but left 3.0 s for `where`. With one such load at a time as well, it was 9.9 s for `where`
and 7.0 s for new clients (one run each). Each reply is still one message of all slices, which the shard encodes in one step and the mount decodes before it reads its next reply. Both attempts were removed.
The guess that only paged replies could help was wrong. A holder still gets all slices, so concurrent first opens wait for each other.

The end of a session with 524,288 leases, and the rebuilding of a large directory after the loss of a site, also run in one step. They were not measured.

**Tests:** `TestInspectOfHardLinksIsBounded`, `TestResolvePath`, `TestLocksAndAttributeChangesOfALargeFileTransferNoSlices`, and the scripts of this bug in `test/bugs`.

`clients/many_slices_delay_local_saves` failed once with seven clusters on 14 cores (Linux 7.3.0): a save beside the first writes of new clients took 1.18 s, and the limit is 1 s. On the idle machine it took 0.36 to 0.68 s in three runs.
