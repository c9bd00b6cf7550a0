# Bugs 958 and 959 (open): two more cases of a truncation at a byte quota

**Found by** an independent tester (a model), who tried the fixes of 954 to 957. Both need a reached byte quota, and no fix is tried yet. [quota-overwrites.md](../quota-overwrites.md) has the design.

| | 958 | 959 |
|---|---|---|
| How it shows | `exec 9<>f; flock 9; cat larger >f` gives `EDQUOT`, and leaves a prefix of the new content. | `ftruncate(200000)`, `ftruncate(0)`, and then a refused write or a crash of the mount leave 200,000 old bytes. |
| Since | `827195a9`, which narrowed the buffering of truncations. Before `43ab417b` every such overwrite did that. | `43ab417b`, by reading; shown on `aba72448` |
| Cause | `continuesOverwrite` needs a single writable handle, so the `close` of the redirection saves the truncation alone. | A truncation that the owner saves does not set `hasChangedFile`. |
| Proposed fix | Match the remaining descriptors' flags to the handles. | Set it in `SetAttributes`. |
| Script in `finds/admin` | `second_writer_makes_refused_overwrite_destructive.py` | `second_ftruncate_is_not_saved.py` |

The tester also saw two things once each: `ftruncate(0)` on an `O_SYNC` descriptor was lost with its mount at a quota, and `unseal --remove link/sub/..` removed the link's target.
