# Bug 511: a failed copy keeps its space, and `--wait` returns with two nodes

**Found by** the independent testers of sealing and of the others' leads (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--copy-at tokyo,london` failed while london was cut off, and tokyo kept a whole unrecorded copy. | References are stored before the copy is recorded. | The command first checks that all sites answer. | `TestCopyCommandStartsNothingIfASiteIsCutOff` |
| `--wait` returned with one of the three nodes down. | Staging needs a majority. | `--wait` then asks each node for its replicas, and waits for missing ones and for silent nodes. | `TestWaitForACopyNeedsAllItsNodes` |

A copy still counts as complete at a majority. Otherwise a recovery would copy the whole tree to its owner because one node is down.

The first version failed if a node was silent. `TestPromisesHoldUnderEveryFault` rejected that three times in one run, since the loss of one node must cause no error.

**Cost.** `--wait` waits while a node of a copy is down, and inspects each replica once.

## A fault between the references and the record

That still left an unrecorded copy of a tree that was already sealed. A site now stores the references, but fetches nothing until the tree's owner asks how much is pending, which the owner does
only for a recorded copy. References that a recovery adds are fetched at once. Every 10 s a shard asks whether the tree of an unrecorded copy still exists, since no replica's audit would find its references.

| Rejected | Why |
|---|---|
| The owner adds the references after the record. | A node would decode a manifest of up to 2 GiB that any mount may have written. |
| The site drops the references of a command that has failed. | It needs a fence against a slow command's record, and a mistake there loses a confirmed copy. |

**Cost.** A copy that no command waits for starts up to 3 s later. A failed command leaves one reference row per extent, and no file data, until it is repeated or the tree is unsealed or removed.

**Test.** `TestCopyTakesNoSpaceUntilItIsRecorded`. The simulation's check for pending work ignores the references of an unrecorded copy while its tree exists.
