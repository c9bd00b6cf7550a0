# Bug 616: a remote `stat` of a file with many slices filled a slow link

**Found by** the independent tester of the connectors (a model). With 524,288 slices it took 65 s at 50 Mbit/s.

**Cause.** Each grant had all slices, about 30 MB: that of the lookup, those of the guesses beside it, and one for each repetition of a request.

| Step | `stat`, one run each | On the link |
|---|---|---|
| The fix of 605, which queues no copies | 15.4 s | 92 MB |
| Messages with at least 4,096 slices cross the WAN compressed | 5.4 s, on busy cores | 2.1 MB |
| Above 16,384 slices, a read for attributes gets none and no lease, and no guess brings the file | 0.6 s | 0.4 MB |

I had expected compression to suffice. The time then went into loading, encoding and decoding the slices, which also stalled the owner's other saves for 3.6 s. Compression stays for the first read, which needs them all.

The omission is opt-in (`Query.MayOmitSlices`), because a caller such as `SEEK_DATA` would take a missing slice for a hole.

**Cost.** Until its site has read such a file, each `stat` of it takes a round trip to the owner.

**Tests.** `TestRemoteUseOfManySlicesTransfersFewBytes`, `clients/many_slices_stall_shard`.
