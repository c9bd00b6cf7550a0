# Bug 444: a buffered create could leave its directory's times unchanged (fixed in part)

**Found by** the independent tester of the core (a model), on Linux 7.3.0, with the nodes' clocks 2 s ahead of a mount's. A running Python, which caches a listing until the
directory's mtime changes, never found a saved module.

**Cause.** A buffered create carries the mount's time, and the directory keeps the later of that and its own ctime.

**Fix.** A mount buffers a create only if its clock is at least 1 µs past that ctime and its previous create. The owner always changes the times for any other create.
A step at the owner was rejected: it would change what stored log commands do, and the times that the mount has already shown.

**Cost**, not measured. A mount whose clock is behind the owner's by more than the time of a create makes one request for each.

**Test.** `history/create_leaves_directory_times` fails without the fix, and CI runs it.

**Open; no fix was tried.** The tester of the fix (a model) showed the reverse case. If the mount's clock is ahead, the time of a create that is still buffered hides the owner's earlier time for the
same mount's `mkdir`, `symlink` or rename. Other mounts never see the state between the two. `history/mkdir_beside_open_create_leaves_directory_times` is the expected failure.
