# Bug 707: Samba hides files in a cut (open)

**Found by** the independent tester of the clients (a model). Listings and recursive copies succeed with files missing, and a file that another site replaces is sometimes not found.

**Cause.** By inference, `smbd` takes a failed `readdir` for the end, and skips an entry whose `stat` fails.

**Not fixed.** Nothing has been tried. Refusing `opendir` would cover a remote directory, but not a local one with a remote file. That needs a VFS module, which must be built against each version of Samba.

**Test.** Both scripts of 707 are expected failures.
