# What a restore from the trash lacks

## Knowing that a tree is partial

| Option | Result |
|---|---|
| Each shard reports its newest discarded entry | With the discard by user, some recent entry is always gone, so each restore would fail. It remains only for tombstones that a full metadata disk has deleted. |
| **A tombstone for the last version of a name** | Chosen. It names the file, and keeps an older version from passing for the newest. It expires with its entry. |
| **The directory counts its latest run of removals by one process** | Chosen too. It covers expiry and lost sites, which leave no tombstone. An addition or another remover starts a new run, so the count is never too high. |

## Directories with other permissions

A restore compares the permissions that an entry's directory had with those of the directory that would get it, at each level, and also for the ancestors that other directories have replaced.
The first version missed `chmod 755` of a live directory: the entry of a subdirectory is in another shard as a rule, and lacks its parent's permissions. `--since` now also uses the exposure times
of the directories inside the tree. A restore by remover does not, since that tree existed just before its removal, and `mv` followed by `rm -r` would depend on the nodes' clocks.

## Journals

No rule without locks can replace the guard of [trash.md](trash.md#which-entries-make-a-tree). SQLite writes its database, and then commits by removing the journal. So "the tree just before the removal" has a hot journal if that
process goes on to remove the tree, and no later change of a sibling follows the journal's removal. In the log, that is the same as `rm a; rm b`. The guard stays, and now outlasts a takeover.
