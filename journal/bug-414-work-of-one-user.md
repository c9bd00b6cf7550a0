# Bug 414: one user could stall a shard or the shared mount

**Found by** the independent tester of the guards (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `where -r` on 3,000 links to one file never returned, and the node grew to 4 GiB. | The walk asked for one inode per entry, and the reply had no limit. | Each file is asked for once. A reply ends at 1 MiB. |
| 23 s after `seal` of 16,384 links, other users were refused. | One command removed all links, and each operation decoded its whole inode. | A command removes at most 256 links. |
| `unseal` of 3,000 levels took 2.2 GiB. | Each entry kept its whole path. | A path is built only for an error. |
| A rename from level 3,000 gave `ENAMETOOLONG`. | An unlisted limit of 2,048 ancestors. | The limit is 4,096, and is listed. A rename locks each ancestor's link, so some limit must stay. |
| A path of 2 MB kept the mount busy after its command had ended. | Each step copied the rest of the path. | Paths end at 8 KiB, and the walk checks its context. |
| One user's 256 waiting commands blocked all others. | The limit was that of the mount. | It is that of each user, with a refusal. |

**What remains.** A cold open or a handoff of a file with 524,288 slices still runs on its shard's goroutine in one step.

**Tests:** `TestInspectOfHardLinksIsBounded`, `TestResolvePath`, and the scripts of this bug in `test/bugs/guards`.
