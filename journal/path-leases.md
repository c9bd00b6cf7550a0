# Readers of a directory that another site changes

## Problem
A lease covers a whole directory. Each change of an entry recalled it, so every path through the directory waited for the owner, and
the readers then took the lease back between the steps of a publish. `roamfs bench publish` measures this at 150 ms.

A reader that has acknowledged a recall cannot know for one round trip whether the change has happened. So whatever the change affects must
stall, and that includes the directory's `mtime`, on which Python and rez rely. A walk needs no times. But with `default_permissions`,
the kernel asks for the mode with the same GETATTR as `stat`, which is why [leases.md](leases.md) rejected finer leases.

## Options
Only the last was built. The others were ruled out on paper or from the kernel's source.

| Option | Why not |
|---|---|
| Send the new times with the recall, and show them early | One site can show the new time and another the old one afterwards, and an aborted change takes it back. Each mutation still costs a round trip, so a publish takes three. |
| Let a burst of changes share one announced time | Two round trips, but `stat` shows the same time before and after a create for 300 ms. |
| Schedule the change for one instant at all sites | Without agreeing clocks or a known least delay, the uncertainty is the round trip. |
| Check permissions in the mount | A cached dentry would skip the search permission of other users. Directories like mode 2770 would lose their name timeouts. |
| Invalidate only the times, with an empty `NOTIFY_STORE` | The reply that renews the permissions makes the times valid until the notification. |
| Read `/proc/TID/syscall` | It does not say whether a `stat` is at its last component. |
| Read `/proc/TID/stack` (chosen) | It needs root, and the name of one kernel function. Without either, the mount asks the owner as before. |

Only a frame of `fuse_permission` allows outdated times, and the reply has no timeout. The stack is read only when the alternative is a
wait for another site. The first version looked for `fuse_getattr` to recognise a `stat`; that function ends in a tail call and is on no stack.

## Design
- A site leases a directory's *path* (permissions, extended attributes, parent link) and single missing names. Mounts hold neither: they ask
  their site, as for a local directory that changes. So a recall of these leases reaches no kernel, and no mount has new state.
- An existing name has no lease. The site guesses from its last listing, and the links of the child, which a lookup reads anyway, prove the guess.
  The first version read that child wherever it was. The seeded simulation then had a wrong guess wait for a site that was cut off, so the check is now local.
- The owner sends the path lease just before the first recall. It does not for a removal, since `rm -r` would then recall each directory twice.
- Walks bring the whole lease back after 2 s without a change, so the kernel caches the names again.
- A lease on all missing names, in hash buckets, would spare the first probe of a name its round trip. It was not built: each create would pay one instead.

## What each part gains
`bench publish versions --sites 3`, one run of 20 s each, three at a time on a shared machine at a load average of 165. Milliseconds:

| | Unchanged files, p99 | Missing names, p99 | One publish, median |
|---|---|---|---|
| Before | 384 | 423 | 505 |
| All parts | 6.9 | 23 | 339 |
| Without the stack | 261 | 318 | 349 |
| Without the path lease before the first recall | 37 | 155 | 342 |
| Without leases on missing names | 44 | 476 | 361 |
| A lookup within 250 ms of a change gets the whole lease | 10 | 34 | 353 |

The last row is within the noise. Earlier versions had a p99 of 9 to 46 ms for unchanged files, the worst while the disk was filling up. With new names in the
top directory (`assets`), the p99 fell from 406 to 10 ms, and a publish from 343 to 197 ms. The remote readers of `bench shared-directory` with 50 writers had a p99 of 694 ms, against 1,042 ms.

With six sites, at load averages of 140 to 190, two runs of `versions` gave 18 and 53 ms for unchanged files, 41 and 72 ms for missing names, and 361 and 396 ms for a publish.

## `ls -l`
It asks for the files one by one, and the prefetcher skips a directory that it has loaded before. Medians, without and with each change alone:

| Change | Case | Without | With |
|---|---|---|---|
| A miss of a directory that was listed in the last 10 s brings the attributes that the site lacks | `farm` | 5,323 ms | 177 ms |
| The first miss of a file after a listing loads the other changed ones | `logs` | 1,247 ms | 317 ms |

The second took 485 ms while the miss did not wait for that load, because the next two misses overtook it. It also had no effect
while the kernel had the names and sent only GETATTR. Both lease files that a writer must recall, as the `stat` would have.
[remote-listings.md](remote-listings.md) continues this for a directory whose writers never pause.

## `stat` after a change of permissions
The kernel must not store new attributes before the old timeout ends ([kernel-cache.md](kernel-cache.md)), and a permission check uses what it has stored.
A `stat` uses the reply, so the stack again lets the mount answer at once and make the kernel ignore it: 156 ms instead of 590 ms. So does a
permission check whose result is the same under both modes. A new owner still waits, because `chmod` uses the stored owner without a GETATTR.

## Missing names in advance
The first probe of a missing name after a directory's first change took a round trip. With 20 assets and two reading sites, that was about 1% of the
probes, so the p99 was 5 ms in one run and 25 or 52 ms in others.

| Option | Result |
|---|---|
| The acknowledgement of the recall names the missing names to keep | Not built. It removes every stall, but mounts and sites would have to track those names, and concurrent mutations to recall them again. |
| Probe those names again at the recall | Not built. Names that are probed often still wait. |
| Lease every missing name that is probed twice | Not built. A scene load has thousands, in libraries that never change. |
| After a probe in a changing directory, lease the missing names of its siblings (chosen) | In a trace, only the first two publishes stalled a probe. The p99 was 2.7, 2.8 and 3.1 ms on an idle VM. |

## Not solved
- The first probe of a missing name after a change takes a round trip, unless a sibling directory changed shortly before. The probe itself can make a publish take three.
- A reader of the flipped link needs two round trips, for the link and the new directory.
- If a lookup waits for another site when the first recall arrives, it holds the kernel's lock of the directory, and other walks there wait for it.
- `SEEK_END` on an open file that another mount has extended still waits for the old timeout, once. The kernel must store that size.
