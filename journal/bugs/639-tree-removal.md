# Bug 639: `roamfs rm -r` beside another removal, and after an interruption

**Beside another removal.** The command excused only `ESTALE` for a name that had gone. A removal from a directory that has itself been removed gives `ENOENT`,
so 3 of 4 commands failed beside another site's `rm -rf`. It now excuses both. Two Go tests with a fixed order of the removals passed without the fix, so only the script shows it.

**After an interruption.** The command exited at the signal, and the mount abandoned its requests, which nothing bounded. With 20,000 files at 150 ms, 14,336 existed at
the exit and were removed in the next seconds. A `restore` in that time skipped them, exited with 0, and left 8,224 files.

| Option | Result |
|---|---|
| Cancel the requests at the owners | Not built. A cancellation can arrive after its request, so the command would have to wait anyway. |
| Wait for the replies, and bound the changes in flight | Chosen. The command shuts down its direction of the control socket, and reads the final response. 16,384 changes are about 1 s of work. |

The first test removed a chain of directories, and passed without the fix: such a removal needs more than one round trip, so an abandoned one has no effect.
`TestInterruptedRemovalChangesNothingAfterItsExit` interrupts a batch of files instead.
