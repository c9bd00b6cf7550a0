# Read-only machines, and mounts of one directory

## Problem

Each mount certificate could change everything. A review room or a vendor's machine needs less.

## Read-only certificates

The node that receives a mount's message decides, from lists of what is permitted. A new kind of message, tree request, operation, extent call or admin call is refused until it is listed.

| Question | Options | Choice |
|---|---|---|
| Where | The owner's state machine, from a flag in the credentials, as for root squash; or the receiving node | The node. The answer depends on no inode, and moves, working sets and extents carry no credentials. Other certificates pay one test of a boolean. |
| How to refuse | Close the connection, as for a forbidden message; or reply | `EROFS`. The Go client and a mount that root has remounted `rw` then need no checks of their own, except at an open, which sends nothing. |
| Locks | Refuse, or permit | Permit, with the fence that a reader of SQLite sends. Readers would otherwise fail, or read during a transaction. |

My first list missed that a client needs no mutation to do harm: an exit report or an acknowledged recall under another mount's ID loses that mount's writes or makes its reads stale.
Read-only mounts therefore have their own range of IDs, like those with root squash.

A certificate with an unknown parameter is now refused, so that this release cannot ignore a restriction of a later one.

## `subdir=`

The kernel already knew the root only by an alias, so that alias now names another fragment. Commands treat the mount as a bind mount, which they already supported.
The prefetcher still resolves absolute paths in scene files from the file system's root, so it follows none that are written relative to such a mount point.

## Not built: a certificate for one directory

To enforce one, a node must prove the ancestry of each fragment that a request names, across sites and under leases, so that a rename ends the access. It must also filter the
replies that bring more than was asked (`Load`, descendants, parent links, working sets), and tie each extent read to a file in the scope, although the site cache serves
extents by ID alone. A part of that would promise an isolation that does not hold, so `cert issue` has no `--path`.
