# Where an extent's owner is recorded

## Problem
The first design made each extent a fragment with its own Raft record and its own handoff. Saving a
file above 64 KiB then takes three serial fsyncs: the bytes, the extent's record, the file's map. A
move needs two handoffs in order, and each has a window in which a cut makes the file unreadable.

## Choice
An extent is immutable, so owning it only means keeping durable replicas. The owner and the epoch are
fields of the file's slices, and the file's log entry is the decision for both.

| | Record per extent | Fields in the file (chosen) |
|---|---|---|
| Serial fsyncs to commit | 3 | 2 |
| Log entries to move a file with n extents | 2 + 3n, batched | 2 |
| Cut between release and install | File or any extent unusable | File unusable |
| Finding replicas to rebuild | Scan the Raft state | Compare the sibling replicas' indexes |

These are counts, not measurements: the first form was not built.

## Consequences
- Staging needs no attempt IDs and no cancel message. A staged copy is an extent that its file does
  not reference yet. The owner answers KEEP while its leader has a move or a commit in flight; a new
  leader has neither, and the old leader's release can no longer be applied. A replica acts on a
  verdict only if it was not staged again since it asked, so a late verdict cannot destroy a newer copy.
- A writer always stores extents at its own site. If the file is elsewhere and has no extents yet,
  the file moves to the writer. Otherwise the owner copies them before it commits.
- Metadata is never staged. It travels whole in the transfer, in 1 MiB elements.
