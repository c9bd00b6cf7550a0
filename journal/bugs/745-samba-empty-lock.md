# Bug 745: an SMB lock of length 0 held at one server only

**Found by** the independent tester of the clients (a model).

**Cause.** Such a lock conflicts with a range that has bytes on both sides of it. `fcntl` has no empty range, so smbd takes no lock for it.

**Fix.** The module locks the byte at that offset. It does so before smbd's table has the lock: taking it back out of a new table ended the connection.

**Cost.** The lock also conflicts with another handle's empty lock there, with a range that starts there, and with accesses to that byte.

**Test** (Linux 7.3.0-fc-v892): `clients/samba_zero_length_lock_is_local`.

**A regression**, found by the independent tester of this fix (a model). After a shared lock of length 0, the same handle's exclusive lock of that byte was only shared at other sites.
smbd's conversion to `fcntl` assumes that an exclusive lock overlaps no older lock, and no other exclusive one. It skips the bytes that the handle has, and downgrades them at a release.
An exclusive lock now takes its whole range, and a release leaves out a byte that another exclusive lock needs. All six cases of `clients/samba_empty_lock_weakens_exclusive_lock` failed before.
