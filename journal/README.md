# Journal

Each file has one decision or bug, with the options, their measurements and what failed. Its figures are those of its time; [docs/benchmarks.md](../docs/benchmarks.md) has the current ones.

## Design decisions

- [Two costs of keeping an appender's size exact](append-hold-costs.md)
- [The offset of an append, and the position after it](append-offsets.md)
- [Fetching attributes ahead of a thread](attribute-lookahead.md)
- [Scrub, sweep and the start of a large node](background-work.md)
- [Baseline](baseline.md)
- [Reading and writing a caller's memory](caller-memory.md)
- [Client reads](client-reads.md)
- [Client sessions](client-sessions.md)
- [Client writes](client-writes.md)
- [Copies that share extents, holes and unnamed files](clones.md)
- [A restore begins a cluster generation](cluster-generations.md)
- [The cluster's format version](cluster-version.md)
- [A model of the kernel for the size and the pages](coherence-model.md)
- [Serving a caller on its own processor](colocated-replies.md)
- [Commands reach the mount from any namespace](commands-in-containers.md)
- [The latency of one durable change](commit-latency.md)
- [Reclaiming overwritten bytes](compaction.md)
- [Many writers of one file](contended-writes.md)
- [Finding a mount's process from a path](control-socket.md)
- [The bulk path at 10 Gbit/s](bulk-path.md)
- [Background copies leave space for saves](copy-headroom.md)
- [Direct reads](direct-reads.md)
- [Calls that hold the lock which an expiration needs](directory-lock-deadlock.md)
- [Earlier figures](earlier-figures.md)
- [Why `read` does not use the page cache by default](exact-cached-reads.md)
- [Extent layout on disk](extent-layout.md)
- [Where an extent's owner is recorded](extent-ownership.md)
- [Replicating, fetching and collecting extents without a Raft record](extent-replication.md)
- [Extent sets apart from Raft groups](extent-sets.md)
- [Auditing a running cluster](fsck.md)
- [Full disks](full-disks.md)
- [The FUSE request loop](fuse-request-loop.md)
- [What a handover waits for](handover-round-trips.md)
- [History checking](history-checking.md)
- [The cost of an idle node](idle-cost.md)
- [Idle descriptors](idle-descriptors.md)
- [The inline threshold](inline-threshold.md)
- [A voter is replaced through a joint membership](joint-membership.md)
- [Missing names without a timeout](kept-missing-names.md)
- [Kernel caches](kernel-cache.md)
- [Pages and the cached size of an open file](kernel-pages.md)
- [Writes that the kernel splits, reorders or undoes](kernel-writes.md)
- [Listing and moving large directories](large-directories.md)
- [The clock of leases](lease-clock.md)
- [One lease holder, and read relays](lease-holder.md)
- [A new leader and a hung reader](lease-summaries.md)
- [Lease granularity, and the mutator's own lease](leases.md)
- [Snapshots of live trees](live-snapshots.md)
- [What a loan risks](loan-backups.md)
- [Shared locks under the read lease](lock-delegation.md)
- [Lost locks and lock queues](lost-locks.md)
- [Stores into shared mappings](mapped-stores.md)
- [Bounds on decoding](message-decoding.md)
- [Pages of a paused or killed mount](mount-watchdog.md)
- [An accepted move survives cuts and restarts](move-orders.md)
- [Moves to a site without space](move-space.md)
- [The speed of moves](move-speed.md)
- [Replaying missing names into the kernel](name-replay.md)
- [Slow and failing nodes](node-health.md)
- [One heartbeat per mount and node](node-heartbeats.md)
- [Message routing in a node](node-routing.md)
- [Overload](overload.md)
- [Bounding the threads of a mount's calls on itself](own-call-threads.md)
- [A mount's own change of a size, before its call returns](own-size-changes.md)
- [Readers of a directory that another site changes](path-leases.md)
- [Path pins](path-pins.md)
- [When ownership follows use](placement.md)
- [A player beside a bulk reader, and a farm's launch](playback-and-launch.md)
- [Repairing stale pointers after a heal](pointer-repair.md)
- [Outside test suites and real applications](posix-suites.md)
- [POSIX ACLs](posix-acls.md)
- [The hidden root](hidden-root.md)
- [The mount's CPU time in a scene load](mount-cpu.md)
- [Permission checks after a remote change](current-permissions.md)
- [Read-only machines, and mounts of one directory](restricted-machines.md)
- [Prefetch](prefetch.md)
- [Which files of /proc a handler may read](proc-locks.md)
- [Independent promise check](promise-check.md)
- [How the protocol code is structured](protocol-structure.md)
- [Leader leases, elections and lost disks](raft-lease-and-identity.md)
- [The shared Raft log and the row store](raft-log.md)
- [The read path through the mount](read-path.md)
- [Ordering and pacing rebuilds](rebuilds.md)
- [References to unlinked files](references.md)
- [Refusals when a node fails early in a cut](refusal-time.md)
- [Catching slowdowns](regression-suite.md)
- [The release window](release-window.md)
- [`ls -l` of a directory that another site keeps writing](remote-listings.md)
- [Standard programs on a remote tree](remote-tools.md)
- [Placing replicas by rack and capacity](replica-placement.md)
- [Root squash](root-squash.md)
- [The CPU time of a small save](save-cost.md)
- [Scale](scale.md)
- [A farm on separate machines](farm-on-machines.md)
- [A farm that fills the nodes' links, and its repeated prefetches](send-gate.md)
- [A mount on a saturated machine](saturated-mounts.md)
- [What a replay requests, and in which order](replay-requests.md)
- [A launch in the shards: enrollments, and what else grows with the mounts](registry-batches.md)
- [Overwrites at a quota](quota-overwrites.md)
- [What passes a backlog of prefetches](prefetch-lanes.md)
- [The saves of 1,000 machines](farm-saves.md)
- [The farm's launch, after its feedback loops](farm-launch.md)
- [Telling the WAN from a busy node](false-stalls.md)
- [Refusals and lost leases at a cold site](cold-site-leases.md)
- [Batched reads, and which node serves them](batched-reads.md)
- [Scheduled snapshots](protection.md)
- [Sealed trees](sealed-trees.md)
- [Seeded simulation](seeded-simulation.md)
- [Scene loads on separate machines](separate-machines.md)
- [Several disks in one node](several-disks.md)
- [Simulator and WAN emulator](simulator.md)
- [The site cache](site-cache.md)
- [A site that returns old or empty](site-history.md)
- [The loss of a site](site-loss.md)
- [The site map](site-map.md)
- [A site's restart with a thousand clients](site-restart.md)
- [Slice maps in pages](slice-pages.md)
- [`df` counts inodes and small files](statfs.md)
- [A stopped mount stays, and fails each call](stopped-mount.md)
- [Taking over work trees](takeover.md)
- [A farm's output directory](farm-directory.md)
- [Following the paths in text files](text-references.md)
- [Transport: framed TLS instead of gRPC](transport.md)
- [The trash](trash.md)
- [Usage and quotas without a log entry](tree-usage.md)
- [Recursive commands at the owners](tree-commands.md)
- [Remote reads of a directory without a lease](unleased-directories.md)
- [Taking over a running mount](mount-takeover.md)
- [Untraceable callers are refused by default](untraceable-callers.md)
- [The memory of unused guesses](unused-guesses.md)
- [Who is doing this: clients, locks, top, evict and the audit log](visibility.md)
- [Waiting for the heal instead of refusing](wait-for-heal.md)
- [WAN pacing, sessions and failover](wan-pacing.md)
- [Warm loads](warm-loads.md)
- [Where the time goes](where-the-time-goes.md)
- [Whole dirty pages, without copies](whole-dirty-pages.md)
- [Working sets and one predictor](working-sets.md)
- [The write path](write-path.md)
- [A limit for the pages of open files](page-limit.md)
- [Scheduled snapshots under faults](partial-snapshots.md)
- [What a restore may add to an existing tree](restore-conflicts.md)
- [Share modes as locks](share-modes.md)
- [What a restore from the trash lacks](trash-restore.md)
- [The trash and free space](trash-space.md)
- [An unlock saves what its lock protected](unlock-saves-stores.md)
- [What the fixes since e8c9515e cost together](cost-of-format-5-fixes.md)
- [Leads without a bug number](open-leads.md)

## Bugs

- [001: CI failed on one build of Linux 6.18.44](bugs/001-kernel-stack-frames.md)
- [Bugs 002 to 004: weakened, flaky and missing tests (open in part)](bugs/003-weakened-tests.md)
- [Bug 004, in part: no recorded history had full disks or membership changes](bugs/004-histories-with-maintenance.md)
- [Bug 005: `TestReadOnlyHandleSendsFlush` failed at times](bugs/005-flush-count-includes-children.md)
- [Bug 006: `TestOpenAfterATruncationLeavesTheKernelTheTrueSize` failed once](bugs/006-test-outlasts-its-lease.md)
- [Bug 007: `TestRenameOfAnUnknownThreadIsNotTakenForOneOfHardLinks` failed once](bugs/007-late-remote-rename.md)
- [Bug 008: `TestNothingIsStaleBetweenAnyTwoMounts` failed once](bugs/008-workloads-share-directory.md)
- [Bug 009: `TestUnmappingPublishesTheStoresThatAnOwnDropHasTaken` hung once](bugs/009-child-writes-page-back.md)
- [Bug 010: two tests of `fusefs` failed by chance](bugs/010-parallel-mount-tests.md)
- [Bug 011: the tests of `client` and `internal/server/node` ran out of descriptors](bugs/011-tests-exceed-descriptor-limit.md)
- [Bug 012: `TestDrainThatCannotFinishFails` failed after a slow start](bugs/012-drain-precedes-first-update.md)
- [Bug 013: `TestSiteThatIsNotAdmittedIsNotRecorded` failed after a slow restart](bugs/013-test-expects-transient-message.md)
- [Bug 014: `TestQueueHoldsOneCopyOfARepeatedMessage` failed on busy cores](bugs/014-queue-drains-during-test-sends.md)
- [Bug 101: two nodes start once without their volumes](bugs/101-empty-start.md)
- [Bug 102: a site's current disks are rejected after one wrong start](bugs/102-current-disks-rejected.md)
- [Bug 103: a node that missed a restore](bugs/103-missed-restore.md)
- [Bug 104: a mount that outlives a restore](bugs/104-mount-outlives-restore.md)
- [Bug 105: a site that takes itself for the only one](bugs/105-second-owner.md)
- [Bug 106: old disks pass as current](bugs/106-old-disks.md)
- [Bug 107: a restart waits for replaced nodes](bugs/107-replaced-witnesses.md)
- [Bug 108: a wiped node never gets the site map](bugs/108-wiped-node-gets-no-map.md)
- [Bug 109: a site at new addresses](bugs/109-moved-site.md)
- [Bug 110: a node accepts another cluster's directory](bugs/110-foreign-data-directory.md)
- [Bug 111: a full disk truncates the cluster file](bugs/111-truncated-cluster-file.md)
- [Bug 112: `node add` ignores a corrected address](bugs/112-corrected-address.md)
- [Bug 113: a reverted machine and a lagging node overwrote a current disk](bugs/113-reverted-machine.md)
- [Bug 114: a node that missed a restore served bytes from its old site cache](bugs/114-site-cache-after-restore.md)
- [Bug 115: one node on its disk from before a restore stopped a serving site](bugs/115-abandoned-disk.md)
- [Bug 116: a restored node that started late left shards without a leader](bugs/116-late-restored-node.md)
- [Bug 117: a node that missed a restore was never rebuilt](bugs/117-rebuild-after-restore.md)
- [Bug 118: a machine that is reverted with its memory outvotes the current disk](bugs/118-reverted-machine-outvotes.md)
- [Bug 119: a node that was added after a backup spread its abandoned site map](bugs/119-added-node-missed-restore.md)
- [Bug 120: a node that missed a restore spread its site map at a restart](bugs/120-rebuilt-peer-confirms-abandoned-disk.md)
- [Bug 121: an abandoned disk with a later incarnation stopped its site](bugs/121-abandoned-replacement-disk.md)
- [Bug 122: `site accept-disks` skipped the added nodes](bugs/122-acceptance-skips-added-nodes.md)
- [Bug 123: `TestRandomStartsOnWrongDisks` failed now and then](bugs/123-test-discarded-admitted-copies.md)
- [Bug 124: a node that had missed a replacement never voted](bugs/124-returning-node-never-votes.md)
- [Bug 125: an abandoned node stopped a site that had just begun to serve](bugs/125-objection-before-first-timer.md)
- [Bug 126: two nodes that missed a restore spread their site map](bugs/126-two-nodes-missed-restore.md)
- [Bug 127: two nodes that missed a restore took over a site without a leader](bugs/127-abandoned-nodes-take-over.md)
- [Bug 128 (open): current disks are rejected after copies that never served](bugs/128-disks-rejected-after-copies.md)
- [Bug 129: a node that missed a restore formed a majority with a restored one](bugs/129-idle-peer-agrees-with-abandoned-disk.md)
- [Bug 130: a node was not rebuilt after two restores](bugs/130-not-rebuilt-after-two-restores.md)
- [Bug 131: a reverted machine overruled a peer that had joined its move late](bugs/131-reverted-copy-overrules-peer.md)
- [Bug 132: a late restored node obeyed one that had missed the restore](bugs/132-late-copy-obeys-abandoned-disk.md)
- [Bug 136: a node that missed a restore suspended another site for good](bugs/136-abandoned-node-suspends-site.md)
- [Bug 137: a node that missed a restore made restored nodes exit at each start](bugs/137-abandoned-node-removes-node.md)
- [Bug 138: commands took a site removal from a node that missed a restore](bugs/138-command-takes-abandoned-removal.md)
- [Bug 139: running mounts refused the current disks after copies that never served](bugs/139-history-of-unadmitted-copies.md)
- [Bug 140: removed nodes that missed a restore suspended a healthy site](bugs/140-removed-nodes-overrule-site.md)
- [Bug 141: a removed node that missed a restore does not exit](bugs/141-removed-node-does-not-exit.md)
- [Bug 142: nodes that missed a restore served on if their disks had ever been copied](bugs/142-copied-nodes-serve-abandoned-history.md)
- [Bug 143 (open): a site that reboots in a cut refuses even its sealed copies](bugs/143-rebooted-site-waits-in-cut.md)
- [Bug 144: `site remove` gave up sealed bytes without a warning](bugs/144-site-remove-omits-sealed-trees.md)
- [Bug 145: `node drain` of a dead node with uncopied data waited without a message](bugs/145-drain-of-dead-voter.md)
- [Bug 146: commands called a site unreachable although one of its nodes ran](bugs/146-command-skips-live-node.md)
- [Bug 147: `site remove paris` removed seoul](bugs/147-removal-hits-other-member.md)
- [Bug 148: the cluster file repeated a removal that a restore had undone](bugs/148-cluster-file-repeats-undone-removal.md)
- [Bug 149: a restored cluster forgets a site that was added after the backup](bugs/149-restore-forgets-added-site.md)
- [Bug 201: a finished membership change did not survive a power loss](bugs/201-membership-not-durable.md)
- [Bug 202: a node installed an empty Raft snapshot](bugs/202-empty-snapshot.md)
- [Bug 203: a flipped bit in the extent index's MANIFEST deleted replicas](bugs/203-index-manifest.md)
- [Bug 204: damage in the state database stayed hidden until a rebuild needed it](bugs/204-state-database-not-scrubbed.md)
- [Bug 205: `status` said `healthy` while a node lacked saved file data](bugs/205-healthy-without-file-data.md)
- [Bug 206: one stalled disk hung remote reads and its own drain](bugs/206-stalled-disk.md)
- [Bug 207: one unreadable extent stopped its shard's rebuild](bugs/207-unreadable-extent-blocks-rebuild.md)
- [Bug 208: a truncated blob file gave a panic, and a healthy store was called damaged](bugs/208-blob-panic-and-false-damage.md)
- [Bug 209: a returning node filled up with deleted data, and a snapshot filled a reserve](bugs/209-space.md)
- [Bug 210: the dashboard showed old and false values as current](bugs/210-dashboard.md)
- [Bug 211: saves failed while a rebuild's target was down, and for good after a second death](bugs/211-failed-learner-and-two-dead-voters.md)
- [Bug 212: the audit of a file with very many slices stalled its shard](bugs/212-audit-of-many-slices.md)
- [Bug 213: a damaged voter made its shard hang](bugs/213-damaged-voter-refuses-entries.md)
- [Bug 214: `status` advised to discard a disk that the site needed](bugs/214-remedy-of-voting-node.md)
- [Bug 215: a damaged extent log blocked a rebuild](bugs/215-damaged-extent-log.md)
- [Bug 216: the remedy for a damaged database discarded the only copy of a file](bugs/216-remedy-discards-only-copy.md)
- [Bug 217: a replaced node kept the last good replica to itself](bugs/217-last-replica-on-replaced-node.md)
- [Bug 218: one full node made saves fail](bugs/218-one-full-node.md)
- [Bug 219: `node drain` waited for good without a message](bugs/219-drain-waits-silently.md)
- [Bug 224: `node drain` waited without a message for a full successor](bugs/224-drain-to-full-successor.md)
- [Bug 225: `status` named no cause for leaderless shards of a serving site](bugs/225-status-omits-cause.md)
- [Bug 226: two concurrent `node add` commands took one number](bugs/226-concurrent-additions.md)
- [Bug 227: `node drain` waited without a message for a successor that was never started](bugs/227-drain-waits-for-down-node.md)
- [Bug 228: a disk that returned just after its replacement had joined was never rebuilt](bugs/228-replaced-disk-is-never-rebuilt.md)
- [Bug 232: elections did not end while all disks of a site were slow (fixed in part)](bugs/232-election-on-slow-disks.md)
- [301: stores after `fallocate` were lost, and `RWF_APPEND` overwrote](bugs/301-fallocate.md)
- [302: `read` into a shared mapping was lost](bugs/302-read-into-mapping.md)
- [303: `ftruncate` with a dirty mapping deadlocked](bugs/303-truncation-deadlock.md)
- [304: `open(O_TRUNC)` beside a write left the kernel the size 0](bugs/304-truncating-open.md)
- [305: `RWF_APPEND` overwrote a saved append, or landed in a hole](bugs/305-rwf-append.md)
- [306: a failed asynchronous write truncated another site's bytes](bugs/306-failed-asynchronous-write.md)
- [307: a mapping overwrote the next holder's save after a lost lock](bugs/307-stores-after-lost-lock.md)
- [308: a large dirty mapping was stale, and lost its stores](bugs/308-large-dirty-mapping.md)
- [309: `cp` copied discarded bytes or zeros, and a write-back reverted `futimens`](bugs/309-discarded-bytes-and-holes.md)
- [310: the size marker or an old size reaches applications (partly fixed)](bugs/310-size-marker.md)
- [311: a paused or killed mount serves stale pages (partly fixed)](bugs/311-paused-mount-pages.md)
- [312: `fsync` succeeded although a refused `close` had lost its bytes](bugs/312-fsync-after-refused-close.md)
- [313: old pages after `read` had returned the new bytes (one case of several)](bugs/313-old-pages-during-write.md)
- [314: calls fail with no cause (partly fixed)](bugs/314-calls-fail-without-cause.md)
- [315: the mount wrote into the buffer of a `pread` that had returned](bugs/315-copy-after-read.md)
- [316: an asynchronous write at a former size was appended, or failed](bugs/316-positional-write-appended.md)
- [317: a mapping got `SIGBUS` beside `ftruncate`](bugs/317-sigbus-beside-ftruncate.md)
- [318: `ftruncate` of an untraceable caller failed with `EINTR`](bugs/318-ftruncate-fails-for-good.md)
- [319: with `--cached-reads`, `read` on a paused mount was stale](bugs/319-cached-read-on-paused-mount.md)
- [320: a write with `RWF_NOAPPEND` was appended (partly fixed)](bugs/320-rwf-noappend.md)
- [321: stores arrived after `munmap` had returned](bugs/321-stores-after-munmap.md)
- [322: the stores of a paused mount overwrote a later save](bugs/322-stores-of-paused-mount.md)
- [323: an AIO read kept the watchdog from dropping dirty pages](bugs/323-reply-excludes-watchdog.md)
- [324: `execve` failed beside a mapping that was written back](bugs/324-execve-beside-mapping.md)
- [325: an append with `RWF_APPEND` above 1 MiB was torn](bugs/325-large-rwf-append.md)
- [326: after one failed write, those at the following offsets failed for good](bugs/326-write-repeats-old-error.md)
- [327: a short write had stored 1 MiB more than its count](bugs/327-short-write-stores-more.md)
- [328: a pause within a large append tore it silently](bugs/328-pause-tears-large-write.md)
- [329: a large write and a page fault of its file waited for each other](bugs/329-large-write-waits-for-page-fault.md)
- [330: stores reached the file under the next holder of a lock](bugs/330-stores-after-unlock.md)
- [331: `fsync` succeeded although stores had been discarded after a `close`](bugs/331-fsync-after-lost-stores.md)
- [332: a store replaced a saved append with zeros](bugs/332-late-size-zeroes-page.md)
- [333: in a cut, closing one mapping discarded the stores of another](bugs/333-close-discards-stores.md)
- [334: reading a mapping moved its directory](bugs/334-page-fault-pulls-directory.md)
- [335: `stat` reported a size that the kernel did not have yet](bugs/335-stat-overtakes-kernel-size.md)
- [336: a page fault got `SIGBUS` while other mounts appended (partly fixed)](bugs/336-sigbus-beside-appends.md)
- [337: a watchdog that is killed while it relays hangs its mount](bugs/337-watchdog-dies-in-relay.md)
- [338: under root squash, another user's open makes the owner's stores fail](bugs/338-page-fault-uses-other-caller.md)
- [339: `SEEK_END` on a mapped file queued behind all writers up to 8 times](bugs/339-seek-takes-many-write-turns.md)
- [340: an append after the mount's own chmod got the marker as its position](bugs/340-append-after-own-chmod.md)
- [341: repeated chmod starved a page fault](bugs/341-chmod-starves-page-fault.md)
- [342: `rsync --sparse --preallocate` added a zero byte](bugs/342-fallocate-missing-from-st-blocks.md)
- [343: a descriptor with lost writes truncated another mount's save](bugs/343-ftruncate-after-lost-writes.md)
- [344: a lost `fcntl` lock failed later processes](bugs/344-lost-lock-outlives-its-process.md)
- [345: a stalled call stored an outdated size](bugs/345-stalled-call-stores-old-size.md)
- [346: `link` rarely gives `ENOENT` beside a mapping (partly fixed)](bugs/346-link-misses-mapped-file.md)
- [Bug 347: an io_uring append gives `EOPNOTSUPP` after a failed one](bugs/347-append-after-failed-commit.md)
- [356: an idle descriptor with `O_APPEND` fenced a paused writer](bugs/356-idle-appender-fences-writer.md)
- [Bug 358: scattered small writes fill the holes between them](bugs/358-scattered-writes-fill-holes.md)
- [Bugs 401, 402 and 706: changes were checked only against a kernel's cache](bugs/401-owner-checks-permissions.md)
- [Bug 402: `rename` in a sticky directory replaced another user's file](bugs/402-sticky-rename.md)
- [Bug 403, and the new owner of bug 401: the kernel kept old permissions](bugs/403-mode-during-appends.md)
- [Bug 404: two renames of one file both succeeded](bugs/404-rename-with-two-winners.md)
- [Bug 405: a repeated blocking `flock` released the lock](bugs/405-repeated-flock.md)
- [Bugs 406 and 413: commands ignored the mount that they came through](bugs/406-commands-keep-to-their-mount.md)
- [Bug 407: a node's state was world-readable](bugs/407-data-directory-mode.md)
- [Bugs 408 and 409: calls acted on something else than the kernel had resolved](bugs/408-kernel-and-mount-disagree.md)
- [Bug 409: creates succeeded in a removed directory](bugs/409-removed-directory.md)
- [Bug 410: a directory that another mount had moved kept its old parent](bugs/410-moved-directory.md)
- [Bug 411: in a cut, SQLite read a transaction that was rolled back](bugs/411-sqlite-refused-journal.md)
- [Bug 412: an `fcntl` lock outlived its process](bugs/412-lock-outlives-process.md)
- [Bug 413: a snapshot of a nested mount was empty](bugs/413-nested-mount.md)
- [Bug 414: one user could stall a shard or the shared mount](bugs/414-work-of-one-user.md)
- [Bug 415: small permission gaps](bugs/415-permission-gaps.md)
- [Bugs 416 to 418: regressions of the fixes of 404 and 410](bugs/416-regressions-of-404-and-410.md)
- [Bug 417: a mount in a container missed a file that was replaced by a rename](bugs/417-container-lookup.md)
- [Bug 418: `mv` and `rmdir` took 1 s per directory that another mount had moved](bugs/418-relocation-stall.md)
- [Bug 419: a root-squashed mount in a container ignored supplementary groups](bugs/419-squashed-groups-in-container.md)
- [Bug 420: a non-blocking lock was refused without a fault](bugs/420-lock-request-waits-for-page-read.md)
- [Bug 421: calls failed after one completed rename at another mount](bugs/421-placeholder-fails-calls.md)
- [Bug 422: a working directory kept the mount's temporary name](bugs/422-temporary-name-stays.md)
- [Bug 423: under root squash, `close` removed set-ID bits that `fchmod` had set](bugs/423-squashed-commit-clears-set-id-bits.md)
- [Bug 424: lock requests that had timed out kept later ones from a free lock](bugs/424-abandoned-lock-waiters.md)
- [Bug 425: a lock waiter that handled a periodic signal never got a contended lock](bugs/425-signalled-lock-waiter.md)
- [Bug 426: a moved directory could not be opened by its name](bugs/426-directory-with-two-inodes-is-unopenable.md)
- [Bug 427: a mount that had left its mount point gave SIGBUS and a wrong parent](bugs/427-moved-mount.md)
- [Bug 428: a valid rename of a former ancestor gave EINVAL](bugs/428-rename-of-former-ancestor.md)
- [Bug 429: a rename onto the same name needed permissions](bugs/429-rename-onto-itself.md)
- [Bug 430, in part: a cut committed half of an SQLite transaction over two databases](bugs/430-sqlite-super-journal.md)
- [435: a lost lock fails another process's utime or truncate](bugs/435-lost-lock-fails-unrelated-calls.md)
- [Bug 436: a cut during SQLite's recovery let it read a transaction that was rolled back](bugs/436-sqlite-skips-recovery.md)
- [Bug 437: `symlink` and `link` onto a moved directory gave `ESTALE` instead of `EEXIST`](bugs/437-link-onto-moved-directory.md)
- [Bug 438: a rename onto itself gave `EPERM` beside a remote removal (partly fixed)](bugs/438-rename-onto-removed-name.md)
- [439: a rename onto itself gave `EINVAL` beside a remote replacement](bugs/439-rename-onto-replaced-name.md)
- [Bug 443: `fsync` and `close` succeeded after a lost lock](bugs/443-fsync-and-close-hide-lost-lock.md)
- [Bug 444: a buffered create could leave its directory's times unchanged](bugs/444-create-leaves-directory-times.md)
- [Bug 445: another mount can overwrite a running program](bugs/445-running-program-is-overwritten.md)
- [Bug 450: other users pay for ACLs](bugs/450-other-users-pay-for-acls.md)
- [447: a failed rename or removal named another error than Linux does](bugs/447-error-order.md)
- [Bug 501: a confirmed backup at one site](bugs/501-backup-at-one-site.md)
- [Bug 502: a copy is lost in a rename](bugs/502-copy-lost-in-rename.md)
- [Bug 503: a parent's seal ends a copy](bugs/503-absorbed-copy.md)
- [Bug 504: the recovery aborts half of a transaction](bugs/504-half-aborted-transaction.md)
- [Bug 505: the repair leaves a snapshot's surviving bytes to be freed](bugs/505-snapshot-bytes-freed.md)
- [Bug 506: a confirmed write is in no file](bugs/506-write-after-two-seals.md)
- [Bug 507: `seal` made a loan permanent](bugs/507-sealed-loan.md)
- [Bug 508: the documented restore overwrites survivors](bugs/508-restore-overwrites-survivors.md)
- [Bug 509: snapshots fail after a recovery](bugs/509-snapshots-after-site-loss.md)
- [Bug 510: the repair hides changes, and forgets a copy](bugs/510-repair-reports-and-copies.md)
- [Bug 511: a failed copy keeps its space, and `--wait` returns with two nodes](bugs/511-copy-space-and-replicas.md)
- [Bug 512: a copy of lost bytes never ends](bugs/512-copy-of-lost-bytes.md)
- [Bug 513: `site remove` hangs on a suspended site](bugs/513-removal-with-suspended-site.md)
- [Bug 514: a copy without space fetches for ever](bugs/514-copy-without-space.md)
- [Bug 515: a lack of space counts as a loss](bugs/515-full-owner-in-recovery.md)
- [Bug 516: a backup was at one site after a recovery](bugs/516-backup-after-recovery.md)
- [Bug 517: the documented restore leaves wrong files](bugs/517-tar-restore.md)
- [Bug 518: a node panics after `site remove`](bugs/518-nil-peer-after-removal.md)
- [Bug 519: `--copy-at --wait` never returns if one node is full](bugs/519-copy-wait-on-full-node.md)
- [Bug 520: `seal` no longer gives up after 5 minutes](bugs/520-seal-without-timeout.md)
- [Bug 521: `restore` created its directory beside a symbolic link](bugs/521-restore-through-link.md)
- [Bug 522: `restore` brought a missing hard link back as a separate file](bugs/522-restore-separates-hard-link.md)
- [Bug 523: a refused `restore` left its staging tree](bugs/523-refused-restore-leaves-staging-tree.md)
- [Bug 524: the repair listed only one name of an incomplete file](bugs/524-repair-lists-one-link.md)
- [Bug 530: `move` is silent about a sealed tree with bytes at another site](bugs/530-move-hides-sealed-bytes.md)
- [Bug 531: a site that does not answer counts as one without a copy](bugs/531-silent-site-counts-as-no-copy.md)
- [Bug 532: restored names are not held](bugs/532-restore-ignores-hold.md)
- [Bug 533: the repair gives up bytes that a stopped node caches](bugs/533-repair-misses-cache-of-stopped-node.md)
- [Bug 534: `where` lists recovered bytes at the removed site](bugs/534-where-lists-recovered-bytes-as-lost.md)
- [Bug 535: `unseal` copies a future `mtime` to `ctime`](bugs/535-unseal-sets-future-ctime.md)
- [Bug 536: `prefetch --wait` succeeded without the bytes of a removed site](bugs/536-prefetch-skips-lost-bytes.md)
- [Bug 601: a remote write beyond 256 MiB never reached the owner](bugs/601-remote-write-stays-at-writer.md)
- [Bug 602: a save waited for an unrelated move, and its mount was fenced](bugs/602-save-waits-for-move.md)
- [Bugs 507 and 603: loans](bugs/603-loans-without-bytes.md)
- [604: saves and renames waited behind a move](bugs/604-waits-behind-moves.md)
- [605: repeated requests congested a slow link](bugs/605-repeated-requests.md)
- [606: `hold` did not stop queued moves, and `mkdir` needed the site of an overridden hold](bugs/606-hold-and-queued-moves.md)
- [Bug 607: refusals take over 5 s on a flapping link (fixed in part)](bugs/607-flapping-link.md)
- [Bug 608: path pins gave old times, and a change of an ancestor took a path](bugs/608-pins-in-a-cut.md)
- [Bug 609: calls are refused under overload (fixed in part)](bugs/609-overload.md)
- [Bug 610: calls on contended files take over 10 s (partly fixed)](bugs/610-contended-calls.md)
- [Bug 611: a dead mount is fenced separately for each fragment (fixed in part)](bugs/611-fence-per-fragment.md)
- [Bug 612: a long cut fenced a live writer that nobody waited for](bugs/612-idle-fence-in-cut.md)
- [Bug 613: `move --wait` and `hold` missed a file that was renamed within the subtree](bugs/613-walk-misses-renamed-file.md)
- [Bug 614: a cut just after a returned mkdir or rename took the path](bugs/614-new-name-without-pin.md)
- [Bug 615: a refused write left a write lease that blocked moves](bugs/615-unused-write-lease.md)
- [Bug 616: a remote `stat` of a file with many slices filled a slow link](bugs/616-many-slices.md)
- [Bug 617: a mount that could not save its bytes blocked every user of the file](bugs/617-unsaved-writer-blocks-readers.md)
- [Bug 618: `link` gave `ENOENT` for an existing file after a link that met its move](bugs/618-link-during-move.md)
- [Bug 619: a buffered create took a mount's path to its own site's files](bugs/619-buffered-create-in-cut.md)
- [Bug 620: `move --wait` reported a subtree as moved without its sealed trees](bugs/620-move-skips-sealed-tree.md)
- [Bug 621: a rename in a cut took a reachable site's path to its own files](bugs/621-rename-takes-third-sites-path.md)
- [Bug 622: a remote writer on a flapping link kept a file from its owner's site](bugs/622-flapping-writer.md)
- [Bug 623: a cut during another site's `link` makes the owner refuse its own file (open)](bugs/623-link-in-doubt.md)
- [Bug 624: a refusal took 6 s when the mount's own site died during a cut](bugs/624-site-failure-in-cut.md)
- [Bug 625: reads were refused while one link flapped, although a third site could relay](bugs/625-flapping-link-with-relay.md)
- [Bug 626: two new leaders in turn waited for the same dead mount](bugs/626-dead-mount-delays-two-leaders.md)
- [627: a cut of the root's owner fails open files of a reachable owner](bugs/627-cut-of-root-owner-fails-open-files.md)
- [628: a change in the root directory blocks the mount's internal lookups](bugs/628-change-in-root-blocks-size-lookup.md)
- [Bug 629: a change during an announcement was not announced](bugs/629-lost-announcement.md)
- [Bug 630: a paused or slow leader without a majority postponed refusals](bugs/630-leader-without-majority.md)
- [Bug 636: a `stat` after a listing fenced the writer of another file](bugs/636-listing-fences-sibling.md)
- [Bug 637: a node's failure refused a call while a third site relayed](bugs/637-relayed-silence.md)
- [Bug 638: in a cut, `stat` of a site's own file was refused beside refused creates](bugs/638-stat-beside-refused-create.md)
- [Bug 639: `roamfs rm -r` beside another removal, and after an interruption](bugs/639-tree-removal.md)
- [701: a refused or timed-out change destroyed a later save](bugs/701-late-mutation.md)
- [702: `WriteFile` whose context ended emptied the file](bugs/702-cancelled-write-file.md)
- [703: `Client.Close` returned nil over lost writes](bugs/703-client-close.md)
- [704: a mount that had been silent once lost open files later](bugs/704-registration-after-silence.md)
- [705: `File.Read` and `Close` hid a lost lock](bugs/705-read-after-lost-lock.md)
- [Bug 706: the Go client skipped the kernel's checks](bugs/706-go-client-checks.md)
- [Bug 707: Samba hid files in a cut](bugs/707-samba-in-cut.md)
- [708: caches exceeded their limits](bugs/708-cache-limits.md)
- [709: an SMB flush whose `fsync` failed got no reply](bugs/709-samba-flush.md)
- [710: a dead mount's lock blocked SMB reads and writes for good](bugs/710-lock-query-of-dead-mount.md)
- [711: a refused unlock left the range locked](bugs/711-refused-unlock.md)
- [Bug 712: an SMB write landed under another site's lock](bugs/712-samba-write-under-lock.md)
- [Bug 713: two sites got the same exclusive SMB lock](bugs/713-samba-lock-twice.md)
- [714: SIGTERM discarded buffered writes that needed over 7 s](bugs/714-terminated-mount.md)
- [Bug 715: an SMB rename that must not replace destroyed another site's file](bugs/715-samba-rename.md)
- [Bug 716: an SMB rename of an open file moved another site's new file](bugs/716-samba-rename-of-other-file.md)
- [Bug 717: Samba reported an old write time while a file was open](bugs/717-samba-write-time.md)
- [718: calls during `Client.Close` passed its release of the locks](bugs/718-calls-during-close.md)
- [719: `File.Lock` with an ended context released the shared lock](bugs/719-cancelled-lock.md)
- [Bug 721: a listing of the site's own directory ended the SMB connection](bugs/721-samba-own-listing.md)
- [Bug 722: a second handle's shared lock held at one server only](bugs/722-samba-lock-per-handle.md)
- [Bug 723: a close in a cut made `smbd` panic](bugs/723-samba-close-panic.md)
- [Bug 724: a refused SMB deletion reported success](bugs/724-samba-refused-deletion.md)
- [Bug 725: an SMB listing had a renamed file under neither name](bugs/725-samba-listing-during-rename.md)
- [Bug 726: a server-side copy read under another owner's lock](bugs/726-samba-copy-under-lock.md)
- [Bug 727: an SMB hard link named another file](bugs/727-samba-link-to-other-file.md)
- [Bug 728: a restarted SMB listing showed another directory](bugs/728-samba-reopen.md)
- [Bug 729: `smbd` undid another site's change with writes of its own](bugs/729-samba-extra-writes.md)
- [Bug 730: a Create during Client.Close kept its write lease](bugs/730-create-during-close.md)
- [Bug 731: Client.Close left a timed-out lock waiter in the queue](bugs/731-close-cancels-withdrawal.md)
- [Bug 732: calls ignored their deadline during a slow save](bugs/732-deadline-during-save.md)
- [Bug 733: the mount unit aborted a live mount](bugs/733-unit-unmounts-live-mount.md)
- [Bug 734: a stopped mount gave its lock waiters errno 512](bugs/734-stopped-mount-leaks-errno.md)
- [Bug 735: at SIGTERM, a mount discarded queued stores and exited with 0](bugs/735-sigterm-discards-queued-stores.md)
- [Bug 736: SMB clients could not rename or delete a symbolic link](bugs/736-samba-symbolic-links.md)
- [Bug 737: after a single save, a shot sometimes never moved](bugs/737-save-starts-no-work-tree.md)
- [Bug 738: an SMB rename or deletion affected another site's symbolic link](bugs/738-samba-link-under-old-name.md)
- [Bug 739: a log pipe without a reader killed the mount](bugs/739-closed-log-pipe.md)
- [Bug 740: a mount point that is a symbolic link skipped the checks](bugs/740-linked-mount-point.md)
- [Bug 741: a mount hung after SIGTERM](bugs/741-sigterm-beside-page-drop.md)
- [Bug 742: `git gc` in a cut deleted pushed commits](bugs/742-git-gc-in-cut.md)
- [Bug 743: an SQLite connection that had lost its lock undid a later commit](bugs/743-journal-of-lost-lock.md)
- [Bug 744: `File.Lock` ignored its deadline](bugs/744-lock-deadline.md)
- [Bug 745: an SMB lock of length 0 held at one server only](bugs/745-samba-empty-lock.md)
- [Bug 746: the SMB deletion of a directory in a cut closed the connection](bugs/746-samba-rmdir-in-cut.md)
- [Bug 747: an SMB hard link reported an existing file as missing](bugs/747-samba-link-after-resize.md)
- [Bug 748: SQLite reported an intact database as corrupt after a lost lock](bugs/748-sqlite-reports-corruption.md)
- [Bug 749: an interrupted lock request waited for all before it](bugs/749-flock-timeout.md)
- [Bug 750, in part: other Git commands took a refused path for a missing one](bugs/750-git-takes-refusal-for-absence.md)
- [Bug 751: the check of Git's pruning outlasts the heal for callers that share an identity (open)](bugs/751-git-guard-outlasts-heal.md)
- [Bug 752: the second of two SMB deletions of one symbolic link reported an error](bugs/752-samba-second-link-deletion.md)
- [Bug 753: a delayed removal of SQLite's super-journal committed half of a transaction](bugs/753-delayed-super-journal-removal.md)
- [Bug 754: another thread's connection ended the check of SQLite's journal](bugs/754-sqlite-check-ended-by-other-thread.md)
- [Bug 755: one cut damaged a WAL database that only one mount had open](bugs/755-write-ahead-log-after-loss.md)
- [Bug 756, in part: an SQLite connection that outlived its mount undid a later commit](bugs/756-journal-after-mount-restart.md)
- [Bug 757: Samba served the directory below a stopped mount](bugs/757-samba-after-mount-restart.md)
- [Bug 758: with `locking_mode = EXCLUSIVE`, SQLite skipped a hot journal in a cut](bugs/758-sqlite-exclusive-recovery.md)
- [Bug 760: `fsync` through a second descriptor confirmed a discarded write](bugs/760-fsync-of-second-descriptor.md)
- [Bug 761: an `O_DSYNC` append that failed with `ENOSPC` was saved later](bugs/761-rejected-synchronous-write.md)
- [Bug 762: `Client.Close` reported its deadline as "context canceled"](bugs/762-close-hides-deadline.md)
- [Bug 763: a refused `WriteFile` left the file empty](bugs/763-refused-write-file.md)
- [Bug 764: a write after lost stores crashed the mount](bugs/764-lost-stores-crash-mount.md)
- [Bug 768: `Client.RemoveAll` deleted files outside its tree](bugs/768-remove-all-follows-link.md)
- [Bug 771: a node without its segment files counted as healthy (fixed)](bugs/771-missing-segments.md)
- [Bug 772: `restore` left its staging directory after SIGHUP or SIGPIPE](bugs/772-restore-staging-after-signal.md)
- [Bug 773: four statements in the documents were false or incomplete](bugs/773-statements-about-space-and-upgrades.md)
- [Bug 311: the dirty pages of a paused mount outlasted their lease](bugs/311-dirty-pages-of-a-paused-mount.md)
- [545: restored bytes counted as free](bugs/545-restored-bytes-count-as-free.md)
- [Bug 607: refusals and saves waited behind their mount's prefetches](bugs/607-calls-behind-prefetches.md)
- [Bug 780: a restart without root uncovered the local directory](bugs/780-restart-without-root.md)
- [801: the import deleted intact replicas](bugs/801-import-deletes-replicas.md)
- [802: extent groups left offline disks without their data](bugs/802-offline-replicas-abandoned.md)
- [803: an empty mount point became a disk](bugs/803-empty-mount-point.md)
- [804: a stalled disk stopped the other disks](bugs/804-stalled-disk.md)
- [805: added disks gave no space](bugs/805-added-disks-give-no-space.md)
- [806: the upgrade from format 3 made replicas diverge](bugs/806-upgrade-diverges.md)
- [810: a failed disk emptied the trash](bugs/810-failed-disk-empties-trash.md)
- [811: the trash blocked rebuilds and drains](bugs/811-trash-blocks-rebuild.md)
- [812: the trash filled the metadata disk](bugs/812-trash-fills-metadata-disk.md)
- [813: a file that was removed during its move took space at both sites](bugs/813-remote-trash-takes-space.md)
- [814: a create did not wait for the discard](bugs/814-create-skips-trash-wait.md)
- [815: waiting orphans delayed other deletions](bugs/815-waiting-orphans-delay-deletions.md)
- [816: one user emptied all users' trash](bugs/816-one-user-empties-trash.md)
- [817: retiring a site deleted its trash](bugs/817-retired-site-loses-trash.md)
- [818: the removal of hard links stalled a shard](bugs/818-hard-links-stall-shard.md)
- [819: a restored journal undid a commit](bugs/819-restored-journal-undoes-commit.md)
- [820: a restore put private files into an open directory](bugs/820-restore-exposes-private-files.md)
- [821: the restore of a partly discarded tree succeeded](bugs/821-partial-restore-succeeds.md)
- [822: a restore took two processes for one](bugs/822-equal-process-ids.md)
- [830: a recovery restored a partial snapshot, and the whole ones expired](bugs/830-recovery-expires-whole-snapshots.md)
- [831: a restore brought back an old journal](bugs/831-restore-undoes-commits.md)
- [832: one snapshot that did not fit ended a policy's copies](bugs/832-oversized-snapshot-ends-copies.md)
- [833: two busy trees stopped all snapshots of a node](bugs/833-busy-trees-stop-snapshots.md)
- [834: one unreadable or unreachable part stopped a tree's snapshots](bugs/834-one-file-stops-snapshots.md)
- [835: a scheduled snapshot admitted users whom the tree excluded](bugs/835-snapshot-admits-excluded-users.md)
- [836: a restore failed after five minutes](bugs/836-restore-times-out.md)
- [839: with root squash, a user could not restore their own file](bugs/839-restore-fails-with-root-squash.md)
- [840: a killed restore left a directory that `rm` could not delete](bugs/840-killed-restore-leaves-sealed-tree.md)
- [841: snapshots omitted names silently](bugs/841-snapshot-omits-similar-names.md)
- [843: a site's loss undid a removal, and moved a tree to /lost+found](bugs/843-site-loss-undoes-removal.md)
- [844: the default policy could not meet a recovery point of 15 minutes](bugs/844-default-interval-misses-target.md)
- [Bug 845: the dashboard showed "healthy" while files were unreadable](bugs/845-health-in-each-view.md)
- [Bugs 850 and 855: a command resolved another tree than the caller's kernel](bugs/850-relative-paths.md)
- [Bug 851: `chmod -R` and `chown -R` skipped renamed entries, and exited with 0](bugs/851-tree-commands-beside-renames.md)
- [Bug 852: a new directory inherited a revoked default ACL](bugs/852-outdated-inheritance.md)
- [Bug 853: a node with an empty disk served an evicted certificate](bugs/853-eviction-after-start.md)
- [Bug 854: set-ID bits were cleared or kept by the wrong user's rights](bugs/854-set-id-bits.md)
- [Bug 855: `rm -r` removed a mount point through a bind mount](bugs/855-mount-point-in-other-bind-mount.md)
- [Bug 856: long paths made a tree command hang, and took gigabytes](bugs/856-long-paths-in-tree-commands.md)
- [Bug 858: a killed `roamfs rm -r` went on removing after its exit](bugs/858-killed-tree-command.md)
- [Bug 860: a quota emptied an overwritten file, and refused truncations](bugs/860-quota-and-truncation.md)
- [Bug 861: renames, links and snapshots bypassed a quota](bugs/861-quota-bypass.md)
- [862: a user's seal and unseal removed root's quotas](bugs/862-sealing-removes-quota.md)
- [863: scheduled snapshots used up a quota](bugs/863-snapshots-use-up-quota.md)
- [Bug 864: sparse files overflowed `usage`](bugs/864-usage-overflow.md)
- [Bug 870: after a takeover, `close` reported success for lost writes](bugs/870-close-after-takeover.md)
- [Bug 871: a `subdir` mount served the old tree after `seal` or `unseal`](bugs/871-replaced-subdirectory.md)
- [Bug 872: a large mapping returned old bytes](bugs/872-stale-large-mappings.md)
- [Bug 873: SQLite in WAL mode lost a confirmed commit with its mount](bugs/873-wal-commit-lost.md)
- [Bug 874: `copy_file_range` and `sendfile` read past a lost lock](bugs/874-copy-past-lost-lock.md)
- [Bug 875, in part: saves went to the local disk while systemd restarted a mount of /etc/fstab](bugs/875-fstab-restart.md)
- [Bugs 878 and 879: a takeover succeeded without nodes, and ignored `--read-ahead-kib`](bugs/878-takeover-without-nodes.md)
- [Bug 882: with `--on-unreachable=wait`, an evicted mount blocked its calls and `umount`](bugs/882-evicted-mount-waits.md)
- [Bug 883, open: syncfs returns before it has saved](bugs/883-syncfs-saves-nothing.md)
- [Bug 884: a share mode held at one Samba server only](bugs/884-samba-share-modes.md)
- [Bug 885, open: two mounts both get an exclusive lock on a directory](bugs/885-directory-locks.md)
- [886: a silent mount lost its open, unlinked files](bugs/886-silent-mount-loses-unlinked-files.md)
- [895: the audit of a much-copied extent stalled its shard](bugs/895-audit-of-many-references.md)
- [Bug 910: an SMB session served the old tree after a seal of its share](bugs/910-samba-replaced-share-root.md)
- [Bug 911: on a waiting mount, an SMB listing of the site's own directory waited for the heal](bugs/911-samba-own-listing-waits.md)
- [Bug 913: in a cut, a query for one name closed the SMB connection](bugs/913-samba-name-query-in-cut.md)
- [920: a seal hid the earlier trash entries below it](bugs/920-seal-hides-trash.md)
- [921: a restore took an older version after a clock's step](bugs/921-trash-order-follows-clocks.md)
- [Bug 922: `usage` reported a growing age after a seal](bugs/922-usage-age-after-seal.md)
- [Bug 923: a cut just after a move counted the moved files twice](bugs/923-quota-in-cut-after-move.md)
- [Bug 930: a tree command failed when one link or node failed](bugs/930-tree-command-in-short-silence.md)
- [932: `status` counted each step of a policy as a mount](bugs/932-policy-counts-as-mounts.md)
- [934: retiring a site lost a file that another site had open](bugs/934-retired-site-loses-open-file.md)
- [935: a delayed replay of names made `umount` fail](bugs/935-delayed-replay-fails-umount.md)
- [936: a watchdog outlived a mount that was killed during its start](bugs/936-watchdog-outlives-mount.md)
- [960: a repeated copy skipped the replicas of an offline disk](bugs/960-repeated-copy-skips-offline-replicas.md)
- [961: after an upgrade, a replacement disk was refused](bugs/961-replacement-disk-is-refused-after-upgrade.md)
- [An unlock succeeded although the stores under its lock were discarded](bugs/873-unlock-hides-loss.md)
- [The fix of 873 let a reader in WAL mode mix two snapshots](bugs/873-wal-reader-loses-snapshot.md)
- [Bug 890: vanished writers stop the saves of their site](bugs/890-vanished-writers-hold-the-budget.md)
- [Bug 901: one node's crash refused a farm's reads a minute later](bugs/901-stale-redirect.md)
- [Bug 902: a loader with several threads fetched its scene four times](bugs/902-scene-fetched-several-times.md)
- [Bug 903: a node's backlog of replies had no memory limit](bugs/903-backlog-without-memory-limit.md)
- [Bug 904: a mount took a busy node for the WAN, and prefetched more](bugs/904-busy-node-taken-for-the-wan.md)
- [Bug 916 (open): mounts with slow links delay the other mounts of their site](bugs/916-slow-mounts-delay-fast-ones.md)
- [Bug 924, open: commands can stop a shard's deletions for 90 s](bugs/924-commands-delay-deletions.md)
- [Bug 925: a clock that was ahead exposed a trash entry](bugs/925-clocks-expose-trash-entry.md)
- [Bug 926: a gateway's short pause delayed refusals on a flapping link](bugs/926-pause-hides-flapping.md)
- [Bug 927: closed Go clients delayed changes after a failover](bugs/927-closed-clients-stay-candidates.md)
- [Bug 928: an evicted mount blocked its calls for a minute](bugs/928-evicted-mount-blocks-calls.md)
- [Bug 940: `restore --force` failed beside an unreachable file](bugs/940-forced-restore-in-cut.md)
- [Bug 941: `prefetch --files-from` ran out of descriptors](bugs/941-prefetch-descriptors.md)
- [Bug 942: a larger overwrite with `O_SYNC` left a file empty at a quota](bugs/942-synchronous-overwrite-at-quota.md)
- [Bug 943: snapshots dropped an unreachable sealed tree without an omission](bugs/943-unreachable-sealed-tree.md)
- [Bug 944: snapshots stayed in their tree after a cut](bugs/944-displaced-name-collision.md)
- [Bug 945: a `chmod` did not restrict the snapshots of a replaced policy](bugs/945-replaced-policy-guard.md)
- [Bug 946: quotas miscounted a user's scheduled snapshots](bugs/946-retained-bytes.md)
- [Bug 947: the repair named no snapshot of format 4](bugs/947-pre-loss-snapshot-of-format-4.md)
- [Bug 948: in a cut, renames entered a full quota](bugs/948-rename-into-quota-in-cut.md)
- [Bug 949: `protect` and `unseal` added any tree to a full quota](bugs/949-scheduled-snapshot-enters-quota.md)
- [Bug 950: a restarted node served extents to an evicted mount](bugs/950-extents-after-missed-eviction.md)
- [Bug 951: tree commands acted on covered files after a remote rename](bugs/951-renamed-mount-point.md)
- [Bug 952: a truncated sparse file was exempt from byte quotas](bugs/952-truncated-file-ends-quota.md)
- [Bug 953: the snapshot that the repair named was moved seconds later](bugs/953-named-snapshot-moves.md)
- [Bug 954: at a quota, a confirmed truncation was not saved](bugs/954-confirmed-truncation-is-not-saved.md)
- [Bug 955: at a quota, emptying a log failed its writer for good](bugs/955-log-truncation-fails-writer.md)
- [Bug 956: at a quota, the trash entry of an overwrite named root](bugs/956-overwrite-is-attributed-to-root.md)
- [Bug 957: at a quota, an earlier close saved the next overwrite's truncation](bugs/957-earlier-close-saves-truncation.md)
- [Bugs 958 and 959 (open): two more cases of a truncation at a byte quota](bugs/958-truncations-at-a-quota.md)
- [962: going back to format 4's program during an import deleted replicas](bugs/962-rollback-during-import-deletes-replicas.md)
- [963: a failed disk whose replicas had been copied blocked a rebuild](bugs/963-repaired-disk-blocks-rebuild.md)
- [964, 965: a disk whose reads block stopped `fsck` and the node's start](bugs/964-stalled-disk-hangs-fsck-and-start.md)
- [966: `fsck --repair` skipped busy shards silently](bugs/966-repair-skips-busy-shards.md)
- [967: a discard took the directories of entries that stayed](bugs/967-discard-removes-directories-of-kept-entries.md)
- [968: a small lack discarded a whole tree whose copy was in the trash too](bugs/968-discard-of-shared-entries-frees-nothing.md)
- [969, 970: a restore confused a move of its top with a change of permissions](bugs/969-move-of-the-top-counts-as-exposure.md)
- [Bug 971: trash entries from before a seal did not follow a rename](bugs/971-rename-after-seal-hides-entries.md)
- [Bug 972: truncations of two files with one name were ordered by clocks](bugs/972-truncations-follow-clocks.md)
- [973: `link` gave `ENOENT` after the removal of a name that another mount had added](bugs/973-link-fails-after-unlink-of-remote-link.md)
- [980: a lost share mode discarded mapped stores](bugs/980-lost-share-mode-discards-stores.md)
- [981: `site remove` listed a closed file for good](bugs/981-closed-file-blocks-site-remove.md)
- [982: with root squash, SMB could not delete an unreadable file](bugs/982-samba-squashed-delete-needs-read.md)
- [983: a silent mount lost an open file after its own `roamfs rm -r`](bugs/983-tree-removal-drops-open-file.md)
- [Bug 994: `trash restore` was refused after a directory's ACL became stricter](bugs/994-restore-after-stricter-acl.md)
- [Bug 990: a reader in WAL mode with `mmap_size` mixed two snapshots](bugs/990-mmap-reader-loses-snapshot.md)
- [Bug 991: in a cut, a site's own file was refused beside a locked remote mapping](bugs/991-own-file-refused-in-cut.md)
- [Bug 992: each access visited all locked and mapped files of its mount](bugs/992-locked-mappings-slow-reads.md)
- [Bug 993: a process lost its stores for another one's lock on another file](bugs/993-unrelated-process-loses-stores.md)
- [Bug 995: a command removed the wrong file from a covered working directory](bugs/995-link-below-covered-directory.md)
- [Bug 996: the removal of a sealed tree followed a symbolic link](bugs/996-removal-of-sealed-tree-follows-link.md)
- [Bug 997: a cluster restore readmitted an evicted certificate](bugs/997-restore-undoes-eviction.md)
- [Bug 998: `prefetch --files-from` split its paths at the wrong byte](bugs/998-path-list-uses-old-start.md)
