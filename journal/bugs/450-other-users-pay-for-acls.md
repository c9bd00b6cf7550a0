# Bug 450: other users pay for ACLs

Open in part. The kernel asks for the ACL of each inode of another user, once for each timeout of its attributes. No reply with attributes can carry it.
The requests for the mount's root, which doubled those of a load, are gone except on mounts without root: see [the hidden root](../hidden-root.md).
