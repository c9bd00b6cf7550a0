# 356: an idle descriptor with `O_APPEND` fenced a paused writer

**Found by** the independent tester of the core (a model). A mount that was paused or cut off for 6 s lost its unsaved writes and its lock, although no other mount made a call (Linux 7.3.0-fc-v892).

**Cause.** A mount with such a descriptor polls the file to replace the size marker ([310](310-size-marker.md)). It used an ordinary read, for which the owner fences a silent writer.

**Fix.** Without a lease, it sends a prefetch with the new field `Read.requests_release`. The owner asks the writer to release its lease, and gives `EBUSY` if that is silent. No demand read joins such a fetch.

| Rejected | |
|---|---|
| A plain prefetch, or an inspection first | An idle writer keeps its lease for 5 s or more, and the marker would stay for as long. The read after an inspection could still meet a pause. |

An ordinary read still follows. It reaches the owner only if the new lease is recalled at once or, for a file with only write-only descriptors, withheld. The writer would have to pause within that round trip.

**Cost.** The request has the priority of a prefetch, so the marker can stay longer on a full link. Not measured. The field is part of format version 3.

**Tests.** `TestRestorationSendsNoReadThatCanFenceAWriter`, `TestRequestedReleaseFencesNoSilentWriter`, and `stat_of_sibling_fences_writer.py --idle-appender`, which failed before and passes after, also with `--cut`.
