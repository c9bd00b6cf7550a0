# 833: two busy trees stopped all snapshots of a node

- **Found by** an independent tester, a model.
- **Symptom:** a quiet tree's recovery point was 85 s old after 80 s, and 103 MiB were stored for 3 MiB of files. Now 5 s and 3 MiB.
- **Cause:** a capture had no bound, and kept one of the node's two slots and its overwritten extents.
- **Fix:** a scheduled capture ends after five pauses, in the last two of which it omits what is busy ([partial-snapshots.md](../partial-snapshots.md)). Trees of up to 16,384 names have eight slots of their own.
- **Test:** `TestCaptureOfABusyTreeEnds`.
- **Cost:** a node can have 131,072 more names in memory. The first snapshot of a larger tree starts twice.
