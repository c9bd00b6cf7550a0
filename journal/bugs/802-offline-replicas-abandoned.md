# 802: extent groups left offline disks without their data

**Found** by an independent tester, a model: `test/bugs/finds/storage/offline_replicas_are_abandoned.py`. Three of six nodes started without their disks after a power loss.
`node drain` and `node remove` succeeded, and lost 12 of 80 files.

**Causes.**

1. An offline replica read as corrupt. A catch-up only queues such an extent for repair, so the learner was promoted without it. Staging, `fsck` and uncopied voters took it for lost too.
2. The index is not synced for a put, and the replay needs the disk. A node that starts without it after a power loss lacks its last acknowledged replicas, but proved them absent.
3. A node without its index did the same before its import had ended.

**Fix.** A disk may return while any `--data` of its node is offline or not imported; paths can shift, so the disk's own path does not decide.

- Its replicas are unavailable, with the flag `is_disk_offline`. A catch-up copies all others, and ends only when no needed extent of its repair queue has such a replica.
- In cases 2 and 3, `mayLackLogEntries` holds. The node then counts as not caught up, and its log does not complete another's catch-up. Case 2 also ends once it has copied the
  complete logs of both other voters, since each acknowledged extent is on two nodes.

**Wrong guess.** The report named only the first cause. With that fixed, the script still lost 10 of 80 files, by the second.

**Tests.** `internal/server/extent/offline_test.go`.

**Cost.** A drain or rebuild waits for the disk, or for its replacement, if it may have the last replica of an extent. That includes a survivor that has crashed and
started without a disk while another voter is dead. A read of such an extent fails with `EHOSTUNREACH` after the refusal timeout, instead of with `EIO` at once.
