# Bug 531: a site that does not answer counts as one without a copy

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** After a recovery, a cut made the read of an intact sealed tree fail with `EIO` ("the extent was lost"), and `prefetch --wait` succeeded without the bytes.

**Cause.** A manifest names the removed site for good, so a reader searches the other sites. `locateCopy` discarded their errors.

**Fix.** An extent of a removed site is lost only if each remaining site has answered that it lacks it. Otherwise it is unreachable or, if a site has only damaged replicas, corrupt.

| What acted on the false result | Effect |
|---|---|
| `prefetch` | It skipped the extent as freed. |
| `fsck --repair`, reading a manifest | It left the tree incomplete until the next run. |
| `fsck --repair` and copies, staging an extent | They accept a loss only while the shard suspects no peer. That covers a cut, but not a site whose shard answers while its extent replicas cannot. This is from reading the code. |
| Repair of replicas | None: it reads with its own site as the source. |

The answer "not found" of a source that still exists stays final. It means that the extent was freed, and the reader must fetch its inode again also while an unrelated site is cut off.

**Cost.** While a site cannot answer, bytes that are really lost give `EHOSTUNREACH` instead of `EIO`, and `fsck --repair` does not give them up.

**Test.** `TestExtentOfRemovedSiteIsLostOnlyIfAllSitesLackIt` and `mobility/cut_reports_recovered_tree_as_lost` (Linux 7.3.0-fc-v892).
