# Bug 730: a Create during Client.Close kept its write lease

**Found by** the independent tester of the clients (a model). `Close` returned nil, and each such file stalled its first reader for 3 s.

**Cause.** A create brings a write lease without the acquisition that `Close` refuses, and `Close` had already listed the open files.

**Fix.** `Create` fails from the start of `Close`. `Close` waits for those in progress, and then releases the write leases once more.

**What failed.** A release in `Create` itself missed buffered creates, in one of eight runs of the test under load.

**Tests** (Linux 7.3): `TestCreateDuringCloseLeavesNoWriteLease`; `clients/create_during_close_keeps_write_lease`.
