# 920: a seal hid the earlier trash entries below it

**Found** by an independent tester, a model: `test/bugs/finds/record/seal_hides_earlier_trash_entries.py`. `trash list` no longer showed them, and `unseal` did not bring them back.

**Cause.** An entry names its directory by ID, and a seal gives each directory a new one.

**Fix.** Each directory that a seal replaces gets an entry that only supplies the path. The first version added all at the thaw, by which the top has lost its link.

**Tests.** `TestTrash/sealing`.

**Cost.** Two small rows per directory of a sealed tree, until they expire.
