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

**Not tried.** A modified client with a squashed certificate can still store false bytes for extents, and keep set-ID bits. Squashed root can still `stat` a cached name. `docs/security.md` lists these.

**Tests:** `TestCommandsRevealAndRemoveNothingOfOtherUsers`, `TestOwnerChecksAttributeChanges`, `TestOwnerChecksNameChanges`, `TestRootIsUnprivilegedUnderRootSquash`.
