# Share modes as locks

## Problem
smbd compares the share modes of its own clients only, so two servers both granted "deny write" (bug 884). Windows opens nearly every file for reading with "deny write",
so a request for each denial would undo [lock-delegation.md](lock-delegation.md).

## Options
Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| A shared lock for each access and denial, and a test of the opposite one, as in Netatalk | A reader's denial needs a test, which revokes the delegation. Two concurrent opens can both fail. |
| `fcntl` locks on reserved offsets | They conflict with each lock that extends to the end of the file. |
| A new table in the inode | It needs its own delegation, fence, takeover and format, and does nothing before `upgrade finalize`. |
| Samba's `kernel share modes` hook | It follows the truncation, and omits a handle with only `DELETE` access. |
| **Locks at offsets from 2^63, which no system call can name** | Chosen. Nodes of format 4 store and compare them unchanged. |

## Design
- Each of the three accesses has a range. One side of its conflict is what an ordinary reader has: it reads, denies writes, or denies deletion. That side takes a shared lock on the range.
  The other side takes an exclusive lock on one random offset in it, so two writers do not conflict. A handle with both takes the whole range exclusively. No test is needed.
- The ranges are locked in ascending order, so one of two concurrent opens succeeds. An open that fails can deny a third one until its close.
- From format 5 on, these locks do not block a move. They travel in the inode, as those of a silent mount do.
- A lost share mode fails its handle's reads and writes, because another site may have been granted a conflicting one. A close asks for no verification, so a reader's close succeeds in a cut.
- They do not count as the exclusive lock of a transaction for the trash, or as the guard of a mapping.

## Results
Medians of an open, one access and the close by SMB, at 150 ms, on three shared cores.

| | Before, remote | After, remote | Before, owner | After, owner |
|---|---|---|---|---|
| Read of a cached file, with "deny write" | 1.2 ms | 0.9 ms | 1.6 ms | 2.4 ms |
| The same with write access | 1.8 ms | 620 ms | 1.6 ms | 160 ms |
| Creation and write | 929 ms | 1,239 ms | 11 ms | 12 ms |
| Overwrite | 1,408 ms | 1,554 ms | 17 ms | 11 ms |
| Deletion | 156 ms | 310 ms | 2.8 ms | 8.9 ms |

Each version ran once, with 40 reads and 5 of each other case.

## Costs and limits
- While an SMB client has a file open for writing, its delegation is revoked. Each SMB read of it at another site than the owner's then costs two round trips.
- A reader that lasts 100 ms causes two log entries. Beyond 64 locks of one mount on a file, each open is a request, and beyond 8,192 in all it fails.
- A rename or deletion is not fenced by the loss of its handle's share mode. Directories and sealed files have no table of locks.
- A new file gets its share mode just after its creation. If another site opens it in between, the creator gets the violation, and the empty file stays.
