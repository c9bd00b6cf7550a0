# Bug 763: a refused `WriteFile` left the file empty

**Found by** the independent tester of the clients (a model), once in a cut. A full disk shows it each time.

**Cause.** The truncation was committed at the open, and the bytes at the close.

**Fix.** The write buffer can hold a truncation, so one commit has it and the first 16 MiB. The owner already accepted such a commit.

**Cost.** The old bytes take space until the new ones are saved. On a contended file, `WriteFile` waits for the write lease, as before.

**Unchanged.** The create and each further 16 MiB are separate changes, so a failure can leave a new file empty, or longer content incomplete.

That breaks no promise. The call returns its error, the documentation of `WriteFile` names both results and the remedy, and `os.WriteFile` has them too.
Removing the new file after a failure could remove what another client has saved in it meanwhile.

**Tests** (Linux 7.3.0-fc-v892): `TestFailedWriteFileKeepsTheContent`, `TestWriteFileReplacesContentOfEachSize`.
