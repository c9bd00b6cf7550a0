# 325: an append with `RWF_APPEND` above 1 MiB was torn

**Found by** the independent tester of the core (a model), with no fault: four concurrent appends of 1.25 MiB left their last parts at the end, in 12 of 12 files. It was a gap in the fix of [bug 313](313-old-pages-during-write.md).

**Cause.** The last part of an overtaken append calls the volume twice: `WriteAtEnd` fails, and `Append` follows. The first call had already recorded the end of the split write, so the second released the write lease before it wrote.

**Fix.** Only a write that has taken effect records that end. Writes of one file are also handled in the order of their arrival, not of their offsets, which two asynchronous appends at the marker share.

**Tests** (Linux 7.3.0). `TestLastPartThatIsRepeatedAsAnAppendKeepsTheWriteLease` fails without the fix. `large_rwf_append_is_torn.py` passes.
