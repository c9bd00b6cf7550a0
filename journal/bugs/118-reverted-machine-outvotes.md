# Bug 118: a machine that is reverted with its memory outvotes the current disk

**Found by** the independent tester of the fixes of bugs 105, 106 and 113 (a model).

**How it showed.** One node had been down while two others saved 24 files. One of those two was reverted with its boot ID and witness file, and the lagging node elected it.
All 24 files read old, and 19 stayed lost, although the node with the current disk ran and objected.

| Cause | Fix |
|---|---|
| A disk that its witness file called current ignored every objection. That rule lets current disks return after a peer has recorded wrong ones. | Peers also store the last state that a node reported while it was admitted. A disk that lacks such a state obeys, since a true witness file would have it. Wrong disks are never admitted, so their records still bind nobody. |
| With the current disk down, the reverted node took the admission of the lagging one, because two current disks are a majority. That skipped the other sites. | Only a majority without the node passes its admission on. Otherwise the node asks the other sites, as in [bug 113](113-reverted-machine.md). |

The 10 s for which a node waits for reachable sites now begin when its majority has agreed, not at its start. A late second node had ended that wait before any question.

**Cost.** 3 bytes per envelope. A node that restarts while one of its two peers is down needs a round trip to the other sites, or up to 2 s for a silent one. Not measured.

**Tests.** `TestRevertedMachineDoesNotOutvoteTheCurrentDisk`, `TestRevertedMachineAndIsolatedNodeAskTheOtherSite`, and `operator/reverted_machine_outvotes_running_node`.
