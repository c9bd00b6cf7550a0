# Bug 707: Samba hid files in a cut

**Found by** the independent tester of the clients (a model). Listings and recursive copies succeeded with files missing, and a file that another site replaced was sometimes not found.

**Cause.** `ReadDirName` takes a failed `readdir` for the end, and `smbd_dirptr_get_entry` skips an entry whose `stat` or `open` fails. `filename_convert_dirfsp_nosymlink` reports each error of a parent but
`EACCES` as "path not found". `VALID_STAT` takes a link count of 0 for a missing file.

**Fix.** The module of [bug 715](715-samba-rename.md) tests the first 1,024 entries in `fdopendir`, the last call whose error reaches the client. A later refusal ends the connection.
A refused parent gives `EACCES`, and a link count is at least 1.

**What failed first.** `smbclient` still reported `NO_SUCH_FILE`, although the server had sent `HOST_UNREACHABLE`. Its `cli_smb2_list_recv` discards the error of a query, and reports only that of the following close.
So the close repeats the error.

**Rejected.** Refusing `opendir` in the mount covers a remote directory, but not a local one with a remote file. Ending the connection at each refusal would also end the client's saves of local files.
Testing all entries would delay the first response of a large directory beyond a client's timeout.

**Cost.** Up to 1,024 more calls of `stat` per listing.

**Tests.** `clients/samba_hides_files_in_cut`, `clients/samba_hides_end_of_listing` and `clients/samba_misses_replaced_file`.
