# Listing and moving large directories

## Problem

A listing was read, encoded and indexed in one piece on the goroutines of the owner and of the site cache. A directory
was released in one apply. Those goroutines also answer heartbeats. With a million entries, a listing stalled
the shard's other files for up to 5.5 s, and `move` failed in four of four runs because the leader was silent for 4 s.

## Listings

Only the last option was built.

| Option | Judgement |
|---|---|
| Pages by a name cursor, restarted when the version changes | It never finishes in a directory that keeps changing. |
| A cursor with an undo log at the owner | Little memory, but each page waits for the previous one, and a handoff loses the cursor. |
| A Pebble snapshot for each listing | It blocks compactions for as long as a remote reader takes, and the site cache would need another mechanism. |
| **Scan in steps, merge the changes at the end, and page the result** | The read takes effect at the end of the scan, so leases, intents and writers are handled as before. |

- Paging is below the protocol. Any long listing in a reply is replaced by its length, and the receiver fetches the pages before
  it uses the reply, which is then only a delayed message. The owner, the site cache and the freeze of a seal share that.
- Pages are addressed by data version and offset, so 24 are in flight and concurrent readers share one listing.
- A listing of up to 131,072 entries is still one reply and one round trip.
- `lease.Cache` keeps a listing of more than 8,192 entries as the sorted slice that it got, with a map of the changes since.

## Handoffs

| Option | Judgement |
|---|---|
| Release first, and deliver the entries from their rows afterwards | The directory, and each fragment behind it in the outbox, would be unusable for seconds, and for the whole of a cut that begins then. Not built. |
| Copy ahead, with a replicated log of the changes | Each change of an entry would need another lookup, and each new leader a clean-up. Not built. |
| **Copy ahead, with the changes in the leader's memory** | A new leader starts again. |

- The release names the data version of its delta, and `state.Apply` checks that. In a stream of changes the version was always
  outdated, so the delta is taken when all earlier proposals have been applied (`proposeAfterApply`). That delays the shard's
  other commands by one commit.
- An installation cannot fail, so the destination must keep a copy for as long as a release may rely on it. It asks the source,
  and discards the copy only when the attempt has ended and it has installed the source's whole outbox of that moment.
- The source keeps its rows until the outbox is trimmed or the loan has ended, so the loss of the destination loses no directory.
- Rows are deleted by one range deletion. Batches of single deletions would have needed a state for a half-deleted directory that returns.

## What else stalled

With only the above, the move of a million files still stalled other files for 5.1 s. I had expected the directory to be
the cause, but it was the files. A build that logged each task and apply above 10 ms showed, for 250,000 files:

| Cause | Longest | Change |
|---|---|---|
| Up to 128 `Move` requests of 1,024 files in the queue of mutations | | They are bulk messages. |
| A release or an installation of 4,096 fragments | 184 ms, 104 ms | 512 fragments for each log entry: 40 ms, 22 ms |
| Periodic scans over the tombstones of gather requests that never existed | 39 ms | Only an existing row is deleted. |
| The search for any child, over the tombstones of those that had left | 53 ms | It resumes at its last result. |

The first three together took the longest stall from 863 to 74 ms, and the move took 29 s before and after. They were not measured singly.
From reading the code, these now work in steps too: the placement check of a directory's files, the unlinking of a replaced
tree, and the count of a copy's pending extents.

## Results

`roamfs bench large-directory --sites 2`, 150 ms between the sites, on two virtual machines with 8 cores of an AMD EPYC each. Old (`929e0bb`) and
new runs alternated. The stall is the longest write and `fsync` of another file of the shard.

| Case | Stall, old (ms) | Stall, new (ms) | Time, old (s) | Time, new (s) |
|---|---|---|---|---|
| Idle | 19, 30, 6 | 5, 10, 10 | | |
| List at the owner | 530, 505, 433 | 10, 25, 16 | 3.7, 4.3, 2.1 | 1.4, 2.8, 1.8 |
| List at the other site | 4,530, 5,522, 1,005 | 51, 61, 73 | 13.0, 7.0, 5.8 | 3.6, 4.3, 3.9 |
| The same during changes | 607, 1,166, 1,132 | 86, 73, 85 | 4.3, 5.9, 3.4 | 3.0, 5.7, 3.0 |
| Move the directory and its files | Refused after 4 s | 100, 239, 125 | Failed | 87, 111, 102 |

## Still unbounded

- The sender and the reader hold a whole listing in memory, and a change copies one pointer for each entry at the next listing.
- The recovery from the loss of a site rebuilds a directory, and reclaims an outbox, in one log entry. `fsck` reads a directory whole, but on another goroutine.
- A file's slices, up to 524,288, are still read whole for a cold open and a handoff ([slice-pages.md](slice-pages.md)).
- The end of a lease session visits all its leases, up to 524,288.
