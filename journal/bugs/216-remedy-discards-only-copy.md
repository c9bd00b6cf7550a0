# Bug 216: the remedy for a damaged database discarded the only copy of a file

**Found by** the independent tester of the fix of [bug 204](204-state-database-not-scrubbed.md) (a model). Only its title remained: a damaged, uncopied voter loses a file. A reading of the code gave two
ways to that result, this one and [bug 217](217-last-replica-on-replaced-node.md). Both reproduced on real processes, on Linux 7.3. I do not know which one the tester saw, if either.

**How it showed.** Two nodes stopped while they alone had an extent. One returned empty, and the other with a damaged state database. All conditions of its remedy held, and after that the file gave `EIO`.

| Cause | Fix |
|---|---|
| The remedy asked for leaders and for no copy in progress. Neither says anything about extents whose nodes are down. | It also requires that no node `may have the only copy` of file data. Such a node starts without its directory `raft`, and passes its extents on. |
| `status` said that only after the two nodes had been replaced. | It says so whenever the voters that are down or incomplete are a majority. |
| `status` used the site map of whichever node answered. The emptied node has the initial one, without uncopied voters. | It uses the newest map of the nodes that lead a group. |

I first changed only the text. The script then showed the third cause, and after that the second.

**Cost.** Each node's answer to a status query includes its site map.

**Tests.** `TestSavesResumeAfterTwoNodesOfAnExtentSetHaveDied`, and the script `operator/remedy_discards_uncopied_file_data`.
