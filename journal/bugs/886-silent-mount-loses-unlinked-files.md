# 886: a silent mount lost its open, unlinked files

**Found** by a model's review of the documented limits. After a pause of 135 s, a synced `O_TMPFILE` and three unlinked files all gave `ESTALE`:
`test/bugs/finds/backup/silent_mount_keeps_unlinked_files.py`.

**Cause.** A shard unregistered a mount after 90 s of silence, and then took it to refer to nothing.

**Fix.** The mount's site logs which orphans it holds, and answers from those rows for a day. An unmount, an exit report and an eviction end them.
[references.md](../references.md#silent-mounts) has the options. It needs format 5.

**What remains.** A file that another mount removes during the silence, or up to 25 s before it, is still deleted after 90 s.

**Tests.** `TestRandomSilentMountsKeepHeldOrphans`, with two mutants; `TestHoldOnNamedFileIsRemoved`. All random runs check that no hold remains.

**Cost.** One local log entry to add a hold, and a share of one to remove it. Medians of three runs on shared cores, in ms: opening and closing an `O_TMPFILE`
took 1.4, 2.0 and 4.1 before, and 2.5, 5.3 and 4.5 after. Unlinking an open file took 1.7, 3.5 and 4.3 before, and 2.1, 2.1 and 2.8 after, since both entries are logged at once.
A machine that vanishes keeps the space of its open, unlinked files for a day.
