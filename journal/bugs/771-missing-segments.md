# Bug 771: a node without its segment files counted as healthy (fixed)

**Found by** the independent tester of the operator's tools (a model), as a lead: without `extents/segments` a node started, `status` said `healthy`, and `fsck` failed.
Doing that to each node in turn, with the documented wait for `healthy` in between, lost the file data.

**Cause.** Status and anti-entropy trust the index. Only a read, or the scrubber after its pause of 10 minutes, compared a row with its segment.

**Fix** (`markMissingRecords` in `extent/store`). `Open` already reads every row. It now also compares each segment's length with the end of its last record, and marks the missing replicas as damaged, as a read would.
Refusing to start was rejected on paper: the node's other segments may have the only copy of other data. The mark deletes no durable replica, so a file that is put back serves again.

**Cost.** One `stat` per segment at the start, and a second pass over the rows if one is short. A segment of the right length with other content is still left to reads and the scrubber.

**Tests** (Linux 7.3.0-fc-v892): `TestOpenQueuesMissingRecordsForRepair` and `operator/missing_segments_count_as_healthy` failed before. Its `--returned` guards the files that are put back.

**Gap, fixed.** The tester of the fix (a model) put the files back after a crash and one start without them. That start had created each open segment empty and sealed it, so its last records
were never indexed. A segment that is absent, or shorter than its indexed records, now stays open. `operator/returned_segments_lack_last_saves` fails without that.

**Second gap, fixed.** An open segment that is truncated after its last indexed record has the same bytes as one whose later writes a power loss has prevented, so it was sealed, and
the intact file did not bring those records back (`--short`).

| Option | Verdict |
|---|---|
| Record the file length of each sealed segment, and replay a longer file | The first plan. It misses a copy of the right length whose tail is still zeros, and needs a row and a `stat` for each of 37,000 segments. |
| **Keep the indexed length of each segment that a start has sealed, and look for a record there at every later start** | Kept. A segment that its writer has sealed has no unindexed record, so a crash adds at most 10 rows, and each costs one page read per start. |

The row outlasts the file: `Reclaim` removes a copy that was truncated to nothing. The replay also deletes the pending garbage row of the old tail, which would have punched the first returned record.
This rule replaces the one that kept short segments open. `TestOpenReplaysSegmentsThatReturnAfterAStartOnIncompleteCopies` fails without it in all six cases.
