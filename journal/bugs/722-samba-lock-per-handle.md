# Bug 722: a second handle's shared lock held at one server only

**Found by** the independent tester of the connectors (a model), with no fault and no race. After the first handle's close, another site wrote under the second lock.

**Cause.** `posix_lock_list` subtracts the locks of the whole process from each `fcntl` request, but each descriptor is an owner of its own.

**Fix.** `packaging/samba/locks.c` keeps the locks of each handle, discards `smbd`'s calls, and has the same functions of `smbd` compute them from that list.

**What failed first.** Adding the lock to `smbd`'s table, and removing it after a failed `fcntl`: `byte_range_lock_flush` panics when it deletes a record that it never stored. So the module locks within `smbd`'s first call, and
removes an entry only if there was no call, which implies other entries.

**Rejected.** The `fcntl` lock before the table: undoing it after a conflict with the handle's own exclusive lock would downgrade that one.

**Cost.** One request to the owner for a lock that had none.

**Test.** `clients/samba_second_handle_has_no_lock`. On Linux 7.3.0, the previous module fails it in all four checks, of which one compares 600 random requests with a model.
