# Root squash

Problem: with `default_permissions` the kernel lets root do anything, and nodes only rewrote the owner of new
files. Root on a squashed mount could read, remove and chown everything.

Changes are checked in `state`, when an operation is applied or prepared, so the check and the change see the
same inode. The sticky bit needs the directory's mode and the child's owner, which may be at two sites. The
mount claims the children that it owns (`Credentials.owned`); the directory's owner requires the claim and the
child's owner verifies it. That adds no round trip.

Reads are checked in the mount only. A lease is shared by all users of a mount, and a mount may claim any user
but 0, so a check at the node would protect only files that root alone may read.

The kernel passes root through cached names without a request. Zero entry timeouts below private directories
would make that exact, but put a request on every path component of every user. Instead, root's opens and
changes check the ancestors by parent links. What remains is `stat` of a cached name. Neither cost was measured.

Fuzzing the leaders with mount messages found that `Read.list` on a remote file made the local shard repeat its
fetch forever. Reading the code found that a mount's `Reply` could answer any open call of a shard.
