# Bug 724: a refused SMB deletion reported success

**Found by** the independent tester of the connectors (a model). The cut began between SET_INFO and CLOSE.

**Cause.** `close_remove_share_mode` skips the deletion after a failed `fstat`, and discards the error.

**Fix.** As in [bug 723](723-samba-close-panic.md), `close` returns that error, unless it says that the file is gone.

**Cost.** None.

**Test.** `clients/samba_confirms_refused_deletion`. On Linux 7.3.0, the previous module fails it with `SUCCESS` and an existing file.
