# Bug 212: the audit of a file with very many slices stalled its shard

**Found by** the independent tester of the connectors (a model), as a lead. With three files of 500,000 slices and no fault, a writer got `EHOSTUNREACH` in one run, and had not finished after 190 s in another.
Its script failed again before the fix, with `EHOSTUNREACH` for the second file, and passed after it with a longest save of 1.9 s (one run each, on busy cores, Linux 7.3).

**Cause.** A verdict needs the site that an extent's slices name. Each audit request decoded all slices of its files in one step of the shard's goroutine, and scanned them once per claim. The nodes
repeat an unanswered request every second, which added more of the same.

**Fix.** For a file with paged slices, the row of an extent's uses decides whether it is free. The owner's site keeps each extent that is in use, and so needs no scan. For another site, the leader reads 32
pages at a time and yields, once per version of the file, and caches the extents that are not at the owner. If the file changes meanwhile, the verdict is to keep them.

Rejected: storing the site in the row of uses. Existing rows lack it, and a replica that replays an old log would write other rows than one that had applied it.

**Cost.** A site that a large file has left keeps its replicas as durable until the file stays unchanged for the time of one scan. The owner's site may keep a replica that no slice assigns to it.

**Tests.** `TestAuditOfManySlicesReadsFewRowsAtATime`, and the script `clients/extent_audit_stalls_shard`.
