# Bug 712: an SMB write landed under another site's lock

**Found by** the independent tester of the connectors (a model). It did so in 5 of 5 rounds.

**Cause.** `smbd` calls `F_GETLK` and then `pwrite`, and the query reserves nothing. `is_posix_locked` also takes a refused query for "unlocked". Reads have the same gap.

**Fix.** The module of [bug 715](715-samba-rename.md) gives each descriptor mandatory locks with an `ioctl` (`fusefs/lockoptions.go`, `volume/mandatorylock.go`). A write asks the owner for the locks
while it holds the write lease, so the holder of a later lock cannot use the file before the write. A read gets the locks and the content in one reply. A lock on the same mount
returns only after the accesses that may have missed it.

**Rejected.** A temporary lock around each access: other clients would take it for a real one, and fail for no reason. A second query after the write: the bytes have changed by then.

**Cost.** One more request to the owner per SMB read and write.

**Tests.** `TestDescriptorWithMandatoryLocksRespectsOtherOwners`; `clients/samba_write_passes_granted_lock`, which now also reads.
