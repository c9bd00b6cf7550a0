# Bug 511: a failed copy keeps its space, and `--wait` returns with two nodes

**Found by** the independent testers of sealing and of the others' leads (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--copy-at tokyo,london` failed while london was cut off, and tokyo kept a whole unrecorded copy. | References are stored before the copy is recorded. | The command first checks that all sites answer. | `TestCopyCommandStartsNothingIfASiteIsCutOff` |
| `--wait` returned with one of the three nodes down. | Staging needs a majority. | `--wait` then asks each node for its replicas, and waits for missing ones and for silent nodes. | `TestWaitForACopyNeedsAllItsNodes` |

A copy still counts as complete at a majority. Otherwise a recovery would copy the whole tree to its owner because one node is down.

The first version failed if a node was silent. `TestPromisesHoldUnderEveryFault` rejected that three times in one run, since the loss of one node must cause no error.

**Cost.** `--wait` waits while a node of a copy is down, and inspects each replica once.

## Not fixed

A fault between the first reference and the record, on a tree that is already sealed, still leaves an unrecorded copy. Repeating the command records it, and `unseal` frees it.
The owner could add the references after the record, but then a node would decode a manifest of up to 2 GiB that any mount may have written.
