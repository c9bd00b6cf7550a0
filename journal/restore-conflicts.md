# What a restore may add to an existing tree

## Problem

`restore` added each name that the target lacked. A name can be missing on purpose: SQLite removes its journal to commit, and Git removes a loose ref
after it has packed it. The restore of a shot, to regain one file, left 10 of 1,010 rows of a database in it.

## Options

| Option | Verdict |
|---|---|
| Skip names that extend a changed sibling's | It handles SQLite and misses Git, whose `packed-refs` is two levels above the ref. Kept only for a file that the user names. |
| Skip names whose directory or an ancestor has a changed file | It misses cousins, such as a log directory beside a data directory, and restores an arbitrary part of a busy tree. Not built. |
| Ask the trash who removed the name | The trash is optional, expires, and is lost with its site. Not built. |
| The result has the files of one time, or the command refuses (chosen) | It needs no knowledge of any program. The tree is then in the snapshot's state, which is that of a power loss. |

The price: the restore of a directory that has any newer file needs `--force` or a path of its own. The check costs one `stat` of each existing name on both sides.
It compares size and modification time, not content, because the survivors of a site's loss may be terabytes at another site, or unreadable.

My first version refused only if it had something to restore. `--overwrite` then reported success for an unchanged database beside the newer log of a crashed writer, which had deleted all rows.

The manual's recovery from a site's loss then restored nothing as soon as one shot had survived with a later save, which the script of bug 508 showed. `--force` there would bring 831 back, so the procedure now falls back to one restore for each shot.

## Limits

A change that consists only of removals cannot be told from an accident, and is undone. A file that changes between the check and the renames is not noticed.
