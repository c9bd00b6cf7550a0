# Bug 768: `Client.RemoveAll` deleted files outside its tree

**Found by** the independent tester of clients (a model), on Linux 7.3.0. While the call ran, another site replaced a subdirectory by a symbolic link to a library.
The call deleted 11 of the library's 12 files, and returned no error.

**Cause.** It resolved the whole path again for each child, and so followed the link.

**Fix.** It lists each directory and resolves each child by the directory's ID, as `unlinkat` does. Like `rm -r`, it keeps emptying a directory that is renamed meanwhile. No cost is known.

**Tests.** `TestRemoveAllFollowsNoLinkThatReplacesADirectory` fails without the fix. `clients/remove_all_follows_new_symlink` passes.
