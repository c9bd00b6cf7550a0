# Waiting for the heal instead of refusing

**Problem.** Git and SQLite take any error for absence ([750](bugs/750-git-takes-refusal-for-absence.md), [430](bugs/430-sqlite-super-journal.md)). The checks for them cannot be complete, do not see a program behind Samba or
outside the PID namespace, and have failed other programs ([751](bugs/751-git-guard-outlasts-heal.md)). Only a wait or a false success changes what such a program concludes.

**Decision.** `mount --on-unreachable=wait`. It is off by default, because roamfs promises a refusal within 5 s. **Invariant:** while the mount runs, no call that only reads returns a refusal to a thread that lives on.
Mutations are still refused: their errors are not taken for absence, their outcome can be unknown, and they hold the kernel's locks. The exceptions are in `docs/guarantees.md`.

## Where a call waits

Repeating the handler is enough for the invariant. The work was to wait where the kernel holds no lock that the site's own files need.

| Request | Lock | Where it waits |
|---|---|---|
| GETATTR, OPEN, READLINK, attributes, a revalidation | None | In its handler |
| LOOKUP | Its directory's | It gets `ESTALE`. The kernel's repetition checks the permission to search that directory without the lock, and that GETATTR waits. The directory's attributes get no timeout until then. |
| READDIR | Its directory's | Before it, in an OPENDIR with `O_DIRECTORY`, if only a path pin answers |
| Requests of a rename, `link` or `mkdir` after the walk | Also the rename mutex | Nowhere: they are refused. `mkdir` is not repeated after `ESTALE`. |
| READ of pages | The pages' | Inside `FillPages`, so that the fill stays registered and no drop waits for its pages |
| Direct READ | None | After `beginReadPart`, so that a call above 1 MiB stays atomic |

The caller's system call and stack only choose among these. Without them, the refused request itself waits.

## Options

| Option | Why not |
|---|---|
| The placeholder directory of 430 for each LOOKUP | That fits only `stat`. By the kernel's source, `readlink` would give `EINVAL`, an open for writing `EISDIR` and `mkdir` `EEXIST` without a request, and smbd's `O_PATH` would keep the placeholder. |
| A placeholder that is a symbolic link to its own name | It needs no `ESTALE`, but `O_NOFOLLOW` gives `ELOOP`, and Git and smbd use that. Not built. |
| `Request.Detach` | It can reply only with an errno. A sleeping handler holds a goroutine but no thread: the mount had 13 threads with over 1,000 waiting calls. |
| Ending a wait at any INTERRUPT | `EINTR` is taken for absence too, and Git's progress timer sends a signal each second. The mount reads the pending signals from `/proc/TID/status` instead. |

## What failed first

- **A revalidation got `EAGAIN`,** since Linux 6.12 ignores that error and looks the name up again. On 7.3.0 it reached the program, and `access` reported a missing file. Nothing now relies on either behaviour.
- **Each OPENDIR of a pinned directory waited.** `df` opens its argument, and hung. It has no `O_DIRECTORY`.
- **Of 300 concurrent page faults, one got `SIGBUS`.** At most 64 READs that may be asynchronous wait, of the kernel's 256 background requests; the kernel repeats the others synchronously. On 7.3.0 the stack of such a repetition
  lacks `fuse_simple_request`, so it counted as asynchronous again.

## Untraceable callers

Thread 0 cannot be recognised in the repetition, so its LOOKUP waits under the lock. Its signals cannot be read either, and an INTERRUPT does not say whether its signal is fatal. So an interrupted wait gets `ESTALE` once.
The kernel withdraws the repeated request of a killed thread unless the mount has read it first: 15 of 15 killed processes ended. Any other thread waits again, and only the heal or the mount's end stops that.

## Cost

Without the flag, one test of a nil pointer per request and per reply with attributes. With it and without a fault, one read lock per such reply, and a listing at the open of a directory that another site is changing.
In a cut, each waiting call makes four attempts a second, and the mount logs each refusal up to its usual limit. With 1,300 waiting threads, the mount used 16% of a core, and all had returned 0.4 s after the heal (one run).

One site, alternating runs on 3 cores of a busy machine. The differences are within the noise.

| Program | `pread` of 4 KiB, µs | Open and close, µs | 15 commits and `git gc`, s |
|---|---|---|---|
| Before | 72, 77, 66 | 193, 161, 185 | 2.9, 2.3, 2.4 |
| `refuse` | 74, 87, 64 | 179, 137, 187 | 2.8, 2.1, 2.4 |
| `wait` | 70, 65, 63 | 179, 186, 174 | 2.8, 3.3, 2.3 |

**Tests** (Linux 7.3.0-fc-v892): `unreachable_test.go` in `fusefs`, and `test/bugs/run.py wait`, which has the open cases of 750 and 430, and 19 kinds of calls including smbd's. No script runs Git itself on an SMB client.
