# Bug 450: other users pay for ACLs

Open. The kernel asks for the ACL of each inode of another user, and Linux 7.3 never keeps that of the mount's root.
[POSIX ACLs](../posix-acls.md#cost) has the measurements, the options that were rejected, and the one that remains.
