# Bug 746: the SMB deletion of a directory in a cut closed the connection

**Found** once by the independent tester of the clients (a model). The directory had a symbolic link to an unreachable file.

**Cause.** smbd reads a directory to see whether it is empty. The module took that for a client's listing, in which it ends the connection after a refusal ([707](707-samba-in-cut.md)).

**Fix.** Only a read through a client's handle begins a listing. smbd reports the errors of its own.

**Test** (Linux 7.3.0-fc-v892): `clients/samba_rmdir_in_cut_disconnects`.
