# Bug 752: the second of two SMB deletions of one symbolic link reported an error

**Found by** a developer (a model), from an untried lead on the fix of [738](738-samba-link-under-old-name.md). The second close gave `OBJECT_NAME_NOT_FOUND`.

**Cause.** Since that fix, each handle deletes its link at its own close.

**Fix** (`packaging/samba/vfs_roamfs.c`). The handle keeps a descriptor of its link. A deletion that misses the name succeeds if that inode has no name left.
Ignoring each `ENOENT` would confirm the deletion of a link that another site has only renamed.

A request to delete a link to a directory that is gone already still reports that it is gone.

**Cost.** One descriptor per handle of a link.

**Test** (Linux 7.3.0-fc-v892): `clients/samba_second_deletion_of_link_fails`.

**Reverted** with its script: the module now [refuses `DELETE` access through a link](738-samba-link-under-old-name.md).
