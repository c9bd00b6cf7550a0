# Bug 415: small permission gaps

**Found by** the independent tester of the guards (a model).

| Gap | Fix |
|---|---|
| `CAP_DAC_OVERRIDE` passed a 0700 directory under root squash, through a cached name. | The ancestors are checked for every caller with that capability or `CAP_DAC_READ_SEARCH`. Each open and lookup under root squash now reads `/proc`. |
| `seal` and `unseal --remove` deleted other users' files in a sticky directory. | `seal` does not replace another user's sticky directory that has entries. |
| `seal --copy-at` needed no right to rename. | It does. |
| An error showed a hard link's name in a private directory. | It shows a name in a directory that the walk has listed. |
| Squashed root set `user.` attributes of root's sticky directory. | The owner applies Linux's rule. |
| `unseal` under root squash created files of group 0. | The owner refuses, unless a set-group-ID directory passes the group on. |
| A non-member's write kept a set-group-ID bit without group execute. | The owner clears it, as current kernels do. |

## A modified client with a squashed certificate

Each row has a Go test that fails without its fix. Most speak the protocol to a test cluster (`server/node/squash_test.go`).

| It could | Fix |
|---|---|
| Store false bytes under the ID of any extent, on nodes without a replica. | Its extent IDs are a SHA-256 of the bytes, the file and the fence, which each node recomputes (`block.ComputeBoundID`). |
| Commit another file's extent. By the code, staging then gave the replica its own file's claim, under which it would be freed. | A touch never changes a claim's file. The owner stages all extents of such a commit, so a foreign or missing one fails it. |
| Keep set-ID bits and capabilities through a commit, a write-through or a truncation. | The log entry clears them whenever the content changes, unless the caller could set them again. |
| Freeze only the top of a tree and publish a seal, which deleted root's directories below it. | The coordinator repeats the freeze of each directory with the caller's credentials (`shard/replacedtree.go`). |
| Seal files that belong to root, which root's `unseal` would turn into real ones. | Readers give them to the sealer. Trees of format 2 are unchanged. (Tested with the Go client's snapshot.) |
| Use the ID of a mount without root squash, and so acknowledge its recalls. | One bit of the mount ID states root squash, and the node checks it. |

With the ordinary client, root could `stat` a name that the kernel had cached for another user. Under root squash, names in a directory that not all users may search now get no timeout.

**A regression** was [bug 423](423-squashed-commit-clears-set-id-bits.md).

**Wrong guesses.** The documents said that a client could misstate a rename's ancestors and detach a directory. It cannot: each link of both lists is checked by its owner, and the lists must meet.
Tying extent IDs to the certificate would have left the IDs of stored clusters open, and let a writer store different bytes on different nodes.

**What the certificate still allows** is the trust model of NFS with `AUTH_SYS`, which the brief does not narrow: it reads everything, acts as any user but 0, holds locks and moves fragments.
It can delay the move of a file by having one of its extents copied under a false claim. A false working set changes no answer.

**Cost.** Under root squash only: SHA-256 of each extent in the mount and on three nodes, one more index sync per commit with extents, a second walk of the directories in a `seal` in place,
and a LOOKUP for each use of a name in a private directory. Not measured.

**Tests:** `TestCommandsRevealAndRemoveNothingOfOtherUsers`, `TestOwnerChecksAttributeChanges`, `TestOwnerChecksNameChanges`, `TestRootIsUnprivilegedUnderRootSquash`, and all `TestSquashed...`.
