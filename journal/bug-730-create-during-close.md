# Bug 730: a Create during Client.Close kept its write lease

**Found by** the independent tester of the clients (a model). `Close` returned nil, and each such file stalled its first reader for 3 s.

**Cause.** A create brings a write lease without the acquisition that `Close` refuses, and `Close` had already listed the open files.

**Fix.** `Create` fails from the start of `Close`. One that is in progress releases its lease, and `Close` waits for that.

**Tests** (Linux 7.3): `TestCreateDuringCloseLeavesNoWriteLease`; `clients/create_during_close_keeps_write_lease`.
