# Bug 728: a restarted SMB listing showed another directory

**Found by** the developer who fixed bugs 721 to 727 (a model), by reading `smbd` for the same mistake. A rename through the handle then moved that other directory.

**Cause.** For `SMB2_REOPEN`, `smbd` closes the descriptor and opens the stored path. If that fails, later requests use `stat` of the path.

**Fix.** Both calls fail with `ENOENT` unless they find the handle's inode.

**Rejected.** A second descriptor for each open directory: `smbd` first enters the parent by its path, so the error would remain after a rename of that.

**Cost.** One `fstat` per restart.

**Test.** `clients/samba_reopens_other_directory`. On Linux 7.3.0, the previous module fails it with the other directory's entry, and its rename.
