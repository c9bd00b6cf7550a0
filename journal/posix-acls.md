# POSIX ACLs

## Problem

`cp -a` failed on a file with an ACL, and `rsync -a` gave the mask of a dropped ACL to a group that had been denied.

## Storage

| Option | Result |
|---|---|
| Two new fields of `Inode` | Not built. Each copy of an inode (pins, manifests, templates of `unseal`, `fsck --repair`, the comparison in `restore`) would need a change, and one that was missed would drop an ACL and widen access. |
| Linux's two extended attributes, in its encoding | Chosen. All those copies worked unchanged. Only the draft of a sealed root, which copies no extended attributes, needed a line. |

The mode overrides the three entries that mirror it when access is evaluated, so code that asks what a later mode would permit needs no ACL of its own.

## Shortcuts that assumed that the mode decides

| Shortcut | Now |
|---|---|
| Pins ignored extended attributes | A change of an ACL revokes them, and a pin answers for ACLs in a cut. |
| Only `SetAttributes` waited for a writer and for prepared entries | So does a change of an ACL. A directory's writer checks and inherits from its copy. |
| The check without `/proc` tried a member and a non-member of one group | `IsGrantedWithAnyGroups`, which a test compares with all sets of groups. |
| Root squash cached names under three execute bits | `IsGrantedToEveryone`. |
| `isEquivalent` let the kernel keep an old mode | Only with the same ACL, or for the owner. |
| The kernel applied the umask | `DONT_MASK`. The owner and a buffered create call one function. |
| `cp -p` and `sed -i` fell back to `fchmod`, which a buffered create absorbs | They now set an ACL of three entries. The buffered create absorbs that too, so they need no more log entries. |

Working sets check no permission. Path leases already covered extended attributes.

## The kernel's copy

The kernel keeps an ACL without a timeout, and the LOOKUP of a new dentry renews the attributes without dropping it. The mount therefore records
which ACLs it has sent, notifies at a recall even if the attributes have expired, and gives no timeout to attributes with another ACL.

The GETXATTR of a permission check is answered from the attributes that the kernel was last sent. Asking the owner would have given each check a second
round trip without a lease, and a second way to fail in a cut, which the guards for Git and SQLite and the mount's own probes do not expect.

## Cost

2,000 files of one byte, `stat`, open and read of each, by a path from the mount's root. One site, Linux 7.3, three shared cores; FUSE requests.

| Caller | Before | With ACLs | Root without group bits |
|---|---|---|---|
| Load, the files' owner | 14,007 | 14,007 | |
| Load, another user | 14,007 | 20,012 | 8 per file (163 for 20 files) |
| 200 saves by rename, the owner | 2,792 | 2,792 | |
| 200 saves, another user | 2,792 | 3,792 | |

The other user's load took 1.38 to 1.48 s before and 1.61 s after. **That misses the aim of 1%.** A benchmark that runs as the files' owner shows none of it.

A warm scene load of `usd_show.py` at scale 0.5, on the same cores with `GOMAXPROCS=4`. The three runs of each row followed each other, and the machine's other load varied, so only the counts are exact.

| Caller | FUSE requests | Seconds |
|---|---|---|
| The owner of all files | 39,483 to 39,792 | 2.03, 1.89, 1.54 |
| Another user | 82,393 to 82,943 | 2.46, 2.48, 2.53 |
| Another user, root without group bits | 42,242 to 42,469 | 1.17, 1.26, 1.30 |

ACLs are on by default all the same, because the alternative refuses a user whom `getfacl` shows as admitted.

I expected one request per file. The other two are for the mount's root: the kernel creates that inode before `FUSE_INIT`, and so marks its ACL as not cacheable.
In the source of 6.12, the first invalidation overwrites that mark. On 7.3 nothing does, not even a `setfacl` on the root.

| Option | Result |
|---|---|
| No `FUSE_POSIX_ACL` | No cost, but the kernel refuses what only an ACL grants. It is `-o noacl`. |
| The same, and a wider mode in the replies to permission checks | Rejected: the kernel stores one mode for all callers, so `access` would be wrong and a concurrent `stat` would cause false refusals. |
| Report the root without group bits | Rejected: `stat` would be wrong. An administrator can really remove them. |
| Look the real root up below a synthetic one, and bind it to the mount point | Built later: [the hidden root](hidden-root.md). |
| Let the threads that fetch attributes ahead fetch the ACL too | Not built. It would hide most of the remaining 7%, but none of the requests for the root. |

Two counts of `test/testdata/counts.toml` rose. A trace of `chmod -R` on 111 inodes shows one more GETATTR for each file, 102 instead of 1.
`cp -a` of small files has 159 to 172 log entries instead of 123 to 126, and took 331 to 382 ms instead of 299 to 329 (three runs each, on shared cores).
It now sets an ACL and shares extents; which of the two adds the entries was not traced.

A create takes the default ACL, like the set-group-ID bit, when its leader plans it. One that is concurrent with a change of that ACL can inherit the old one and appear after the change.

## Checks

The seeded simulation makes half of its changes of a mode through an ACL, so its checks of leases and pins cover both.

`TestACLCallsMatchALocalDisk` passed its first 60 seeds unchanged. The profile `access` of `bench promises` makes each user's open a read of a register, so the existing checker finds a stale permission.
