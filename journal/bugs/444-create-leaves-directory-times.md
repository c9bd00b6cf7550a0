# Bug 444: a buffered create could leave its directory's times unchanged

**Found by** the independent tester of the core (a model), on Linux 7.3.0, with the nodes' clocks 2 s ahead of a mount's. A running Python, which caches a listing until the
directory's mtime changes, never found a saved module.

**Cause.** A buffered create carries the mount's time, and the directory keeps the later of that and its own ctime.

**Fix.** A mount buffers a create only if its clock is at least 1 µs past that ctime and its previous create. The owner always changes the times for any other create.
A step at the owner was rejected: it would change what stored log commands do, and the times that the mount has already shown.

**Cost**, not measured. A mount whose clock is behind the owner's by more than the time of a create makes one request for each.

**Test.** `history/create_leaves_directory_times` fails without the fix, and CI runs it.

**The reverse case.** The tester of the fix (a model) showed it. If the mount's clock is ahead, the time of a create that is still buffered hides the owner's earlier time for the
same mount's `mkdir`, `symlink` or rename. Other mounts never see the state between the two.

Each change of a directory's entries or name now commits its buffered creates first, so the owner's time follows theirs. Doing that only if the mount's clock is ahead was rejected: the mount does not know the owner's clock.
It costs one commit, and only while another file of that directory is new and still open. No cost showed (Linux 7.3, three cores of a busy machine, alternating):

| Seconds | Before | After |
|---|---|---|
| `tar x` of 8,510 names | 42.0, 33.8, 26.7 | 33.4, 31.4, 29.6 |
| 1,000 saves by rename, from 16 threads in one directory | 2.18, 2.38, 2.27 | 2.41, 2.28, 2.23 |

**Tests.** `TestChangeOfADirectoryFollowsItsBufferedCreates`, and `history/mkdir_beside_open_create_leaves_directory_times`.
