# Bug 629: a change during an announcement was not announced

**Found by** a review of the code (a model), and reproduced by a test.

**Cause.** `sendUpdates` read the node's state, and later cleared the list of those who need an update. A change between the two, such as the end of a suspension, a new site map or a degradation, was in no update.
Other nodes learned of it from the next broadcast, up to 5 s later. Mounts get no broadcasts, so they kept the old state until that node's next change.

**Fix.** The sender takes the recipients before it reads the state. It costs nothing.

**Test.** `TestChangeDuringAnUpdateReachesTheMounts`. Without the fix, the mount still lacked the sixth change after a minute (Linux 7.3.0). The window is microseconds long, so there is no script.
