# Bug 713: two sites get the same exclusive SMB lock (open)

**Found by** the independent tester of the connectors (a model). It happens on read-only handles, from offset 2^63, and happened on named streams.

**Cause.** By inference, `smbd` takes a shared `fcntl` lock for the first, and none for the others.

**Fixed in part.** The share has no named streams since the fix of 709, so the script lost that case. Nothing has been tried for the other two.

**Test.** `clients/samba_grants_exclusive_lock_twice` is an expected failure.
