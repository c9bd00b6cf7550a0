# 340: an append after the mount's own chmod got the marker as its position

**Found by** the independent tester of the mount's fixes (a model), on one mount without a fault. After `fchmod`, `futimens` or `link` of a once-mapped `O_RDWR` file, an append had a position above 2^61 or raised `SIGXFSZ`, in 6 of 6 cases (Linux 7.3.0-fc-v892).

**Cause.** The second fix of 332 replied with the marker for each such file, and the size is restored asynchronously.

**Fix.** If the file is open with `O_APPEND`, uncontended and of certain size, the reply has the true size.

**Cost.** For such a file, 332 relies on the recall's wait for the thread, which ends after 250 ms. A wait for the inode's lock, as after a truncation, would be stricter, and was not tried.

**Open.** After the mount's own truncation the size counts as uncertain, so the reply still has the marker: `--truncate` fails for `fchmod` and `futimens`. By the code, `RWF_APPEND` and an `O_APPEND` from `fcntl` still get the marker too.

**Tests.** The case "file with appends" of `TestImposedSizeIsTheMarkerIfALateReplyCouldZeroAPage`. `append_after_own_chmod_gets_marker.py` passes 6 of 6 cases.
