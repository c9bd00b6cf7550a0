# Bug 622: a remote writer on a flapping link kept a file from its owner's site

**Found by** the independent tester of the core (a model), on Linux 7.3. With the link up for 1 s of every 5 s, a `stat` at the owner's site was refused after 12 s, and so were 176 more in 45 s. In a real cut it succeeds after 3 s.

**Cause.** Since [607](607-flapping-link.md), outages add up to refuse the writer's commits, but did not add up to its fence: it answered a probe in each contact.

**Fix.** The owner fences a mount when a call has waited for 4.8 s, the mount has reported a refused commit, and the owner itself finds the link down for 3 of those 4.8 s. The script's slowest `stat` takes 5.5 s, and none fails.
A commit that is only slow keeps its lease. If the owner sees fewer outages, it waits for 9 s instead of 12 before it refuses, as in [617](617-unsaved-writer-blocks-readers.md).

| Option | Why not |
|---|---|
| Refuse the owner's calls within 5 s | It keeps the bytes, but a site must keep working on its own files, and the history checker demands that. |
| Exempt commits from the refusal | The owner's wait would have no bound, and neither would the writer's `fsync`. |

**Cost.** That mount loses the file's unsaved writes and locks, and reports `EIO`, as in a cut.

**Tests.** `TestOwnerRegainsItsFileWhileOutagesAddUpToACut`, `history/owner_waits_for_flapping_writer`.
