# Bug 723: a close in a cut made `smbd` panic

**Found by** the independent tester of the connectors (a model). A CLOSE with `SMB2_CLOSE_FLAG_POSTQUERY_ATTRIB` ended all of the client's locks.

**Cause.** `fd_close` returns after a failed `fstat` with the descriptor open, and the destructor of the handle asserts that it is closed.

**Fix.** The module lets that `fstat` succeed, and returns its error from `close`, so the client gets no old attributes.

**Cost.** None.

**Test.** `clients/samba_close_in_cut_crashes_smbd`. On Linux 7.3.0, the previous module fails it with the panic.
