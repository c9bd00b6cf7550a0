# 340: an append after the mount's own chmod got the marker as its position

**Found by** the independent tester of the mount's fixes (a model), on one mount without a fault. After `fchmod`, `futimens` or `link` of a once-mapped `O_RDWR` file, an append had a position above 2^61 or raised `SIGXFSZ`, in 6 of 6 cases (Linux 7.3.0-fc-v892).

**Cause.** The second fix of 332 replied with the marker for each such file, and the size is restored asynchronously.

**Fix.** The reply has the true size if the file is uncontended, and either of certain size or open with `O_APPEND`. The first version relied on a wait of 250 ms for that, and missed a file that its mount had shortened.
[345](345-stalled-call-stores-old-size.md) has the ordering that replaces it, and its cost. The other cases of the marker are those of 310.

**Tests.** The case "file with appends" of `TestImposedSizeIsTheMarkerIfTheKernelIsLikelyToHaveAnotherSize`. `append_after_own_chmod_gets_marker.py` passes 6 of 6 cases, also with `--truncate`.
