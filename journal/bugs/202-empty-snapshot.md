# Bug 202: a node installed an empty Raft snapshot

**Found by** the independent tester of storage (a model). After a disk stall and two drains, a replica had the right applied index and no
rows. One disk replacement later the shard was empty and `healthy`.

**Cause.** The sender read from a `pebble.Snapshot`. When it installed a snapshot of that group itself, `IngestAndExcise` removed the rows from
open snapshots too, as Pebble documents. The receiver took the first empty chunk for the end.

**Fix.** A view reads from clones of one open iterator, which pins its tables and memory tables. `fsck` uses the same views. The last
chunk is marked, and an empty one without the mark is an error. An offer without progress ends after 10 s (bug 206).

Rejected: `EventuallyFileOnlySnapshot`. Pebble 2.1.7 panics if an excise meets one that it has not converted, and by reading, one that is
created during an ingestion can be missed. A row count or digest from the sender would have come from the same emptied view, and proved nothing.

**Cost.** A transfer keeps the memory tables and files of its start, instead of only their overwritten rows. Not measured; at most three tables of 64 MiB.

**Tests.** `TestViewKeepsRowsThatAnIngestionReplaces`, and the script `storage/stalled_node_installs_empty_snapshot`.
