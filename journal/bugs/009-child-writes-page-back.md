# Bug 009: `TestUnmappingPublishesTheStoresThatAnOwnDropHasTaken` hung once

**Found by** a run of CI on Linux 7.3.0. The test waited for a WRITE request, and no call was in progress in the mount.

**Cause**, inferred. A child process of a parallel test inherits the descriptor, and its `exec` writes the dirty page back before the test has set its delay. A forced `exec` at that point gives the same hang.

**Fix.** The test runs alone, and so passed 600 of 600 runs. Its checks are unchanged.
