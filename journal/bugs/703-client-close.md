# 703: `Client.Close` returned nil over lost writes

**Found by** the independent tester of the clients (a model), in two forms: writes that succeeded during `Close`, and writes of an open file that a fence had discarded earlier.

**Cause.** `Volume.Close` committed each file once and refused calls only afterwards. It read no handle's failure, and a discarded buffer is empty.

**Fix.** `Close` first sets a flag, which every change of a buffer and every acquisition of a write lease checks under the lock that `Close` then takes. Reads fail too, since the locks are released.
Each discard is listed until a `Sync` or close of its handle has returned it, and `Close` returns a listed one with its path. `roamfs mount` exits with that error.

Returning every loss since the start was rejected: an application that has seen `ENOSPC` and saved again would fail its shutdown.

**Tests.** `TestCloseSavesEachWriteThatSucceeds`, `TestCloseReportsDiscardedWritesOfAnOpenFile`; `clients/write_during_client_close_is_lost`, `clients/client_close_hides_lost_writes`.
