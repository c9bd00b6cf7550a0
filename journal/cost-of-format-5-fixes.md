# What the fixes since e8c9515e cost together

`roamfs bench regression --program e8c9515e` at b003433f, on an idle VM with 32 cores, three rounds for each case. Each bug's file has the cost of its own fix.

| Measurements | Ratio |
|---|---|
| `client/streams/warm` (34 ms, range 26 to 120) | 1.75 in nine rounds; 1.00, 1.07 and 1.06 in three later runs, the first of which had `mount/streams/warm` at 1.24. Both vary fivefold with the old program too. |
| `mappings/small-stores`, `tree-commands/chmod` | 1.17, 1.16. The second is the verifying round of [851](bugs/851-tree-commands-beside-renames.md). |
| `overwrites` by unlink and truncation of 4 KiB, `creates/parallel` of a mount | 1.02 to 1.14 |
| All others, with the loads and the handover | 0.78 to 1.11 |

The suite has no case for the four large costs:

| Fix | Cost |
|---|---|
| [872](page-limit.md) | A second pass over a mapping of 6 GiB takes 11.9 s instead of 0.03 s. |
| [884](share-modes.md) | An SMB read through a read-write open of a remote file takes 620 ms instead of 2 ms. |
| [873](unlock-saves-stores.md) | A commit in WAL mode takes 1.3 to 2.7 times as long. |
| 843 | The removal of another site's file takes one more round trip. |
