# Bug 858: a killed `roamfs rm -r` went on removing after its exit

**Found by** an independent tester (a model), from a documented limit: 50 of 90 files that another site had listed after the exit were removed later.

**Cause.** The mount makes the changes, and a killed command could not wait for those in flight.

**Fix.** The command keeps one thread in a `getxattr` of its mount. The kernel lets no process end before that reply. The mount notices the fatal signal in `/proc`, interrupts the call, and replies after the last change.
It also replies if the command is stopped, because the shell would otherwise wait for that thread.

**Options.** A deadline in each batch needs the sites' clocks, and leaves a window. Making later commands wait protects no other program.

**Cost.** One `getxattr` for each path, and two reads of `/proc` each 10 ms while the command runs. A killed command can take 20 s to exit, and waits for a paused mount as any program does.

**Test.** `TestInterruptedRemovalChangesNothingAfterItsExit/KILL`.
