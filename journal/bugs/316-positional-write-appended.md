# 316: an asynchronous write at a former size was appended, or failed

**Found by** the independent tester of the fix of bug 305 (a model), which caused it.

**Causes.** The size before the mount's own truncation counted as a possible end of file. And a thread that had gone on to `RWF_APPEND` made its earlier asynchronous write an append.

**Fix.** That size no longer counts. A WRITE is an append only if its bytes are a part of the call's buffers; with other bytes it fails with `EAGAIN`. So does the write of a thread that has gone on to any other call, if another mount has changed the size (bug 305).

**Tests.** `TestCallsAtTheSizeBeforeAnOwnTruncationSucceed`, and the script `positional_write_at_former_size_is_appended.py`. No test reaches the comparison with other bytes.
