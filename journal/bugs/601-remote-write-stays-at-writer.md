# Bug 601: a remote write beyond 256 MiB never reached the owner

**Found by** the independent tester of mobility (a model). Ninety seconds after `fsync`, the new bytes of a held file were only at the
writer's site. The owner could not read them in a cut, and they were lost with that site.

**Cause.** A commit staged only the extents of the first 256 MiB. Only an installation asked for the others, so a file that did
not move never got them.

**Fix.** The owner stages every extent of a commit before it logs it. The alternative, a request to gather them later, would still
confirm a save that is not at the owner's site. It would also change what old log entries do when they are applied.

**Cost.** `close` and `fsync` of a large remote file that does not move to its writer wait until all new bytes have crossed the
link. Not measured; it is the bytes beyond 256 MiB divided by the link's rate. Bytes that an older program left behind stay where they are
until `roamfs move --wait` or `roamfs hold` to the owner's site.

**Tests.** `TestRemoteSaveStoresAllExtentsAtOwner`, and `test/bugs/mobility/remote_write_stays_at_writer.py`.
