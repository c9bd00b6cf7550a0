# Bug 871: a `subdir` mount served the old tree after `seal` or `unseal`

**Found by** an independent tester (a model). Reads by path returned old bytes for good.

**Cause.** The mount resolves its path once. Both commands take the name of the tree's top, and leave the old tree readable while a mount refers to it.

**Fix** (`fusefs/subdirectory.go`). Each path walk needs the attributes of the root. Their GETATTR now reads the names of all ancestors, and gives `ESTALE` if one has none. That also covers a removal.
The timeout ends with the first of those leases, and a recall of an ancestor invalidates it. A root inside a sealed tree no longer has an unlimited timeout. Open files keep working.

| Rejected | |
|---|---|
| Checking only the root for its retirement | No lease covers that mark, it follows the publication, and a node of a sealed tree has none. |
| Following the path | Not built. The root's node ID would get another fragment, beside cached names without a timeout, open listings and the root of the control server. |
| Refusing the commands | A crashed mount would block them. |

**Cost.** A `seal` of the directory or an ancestor needs a new mount, although the bytes are still equal. The mount holds a lease on each ancestor, and in a cut depends on them as a whole mount does.

**Tests.** `TestMountOfAReplacedSubdirectoryFails`, `clients/subdir_mount_serves_old_tree_after_unseal` with `--ancestor`.
