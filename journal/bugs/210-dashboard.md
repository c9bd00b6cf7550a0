# Bug 210: the dashboard showed old and false values as current

**Found by** the tester of the dashboard, in Chromium, and for `status --traffic` by a reading of the code that the tester of known bugs confirmed (models).

| It showed | Cause | Fix |
|---|---|---|
| Placement frozen for 2 minutes, or 29 s behind a partition | The pause was four times the last survey, including the time in a hidden tab | The pause is at most 10 s, and ends when a site or link fails or returns. Rows turn grey then, and after 15 s. |
| A site without a majority as serving | `isServing` ignored shards without a leader | It does not. |
| 1.4 Gbit/s on an idle link, and a falling total | Counters were summed over the nodes that answered | A rate needs two samples of the same nodes, and an incomplete total has `≥`. |
| "0 of 9 nodes up" for a dead local mount | All queries pass through the mount | If no site answers, the server checks the mount, and names it. |
| A destroyed site's copy in green | | A copy at a site that does not serve is red. |
| Rows of a deleted directory, "201 to 200 of 200", an empty link | | A refused survey removes its rows; the other two are special cases. |
| `status --traffic` without a site that the cluster file lacks | It never fetched a site map | It does, as `status` does. |
| At a cut-off site, a sealed tree with a finished copy there as unreachable with `≥ 0 B`; `where` was refused | Both asked only the owner | After a refusal they read the root from its pin, and ask the site's shards whether the copy is complete. |

The pin alone does not do, because it is not renewed when a copy completes. For the same reason it may not know of other sites' copies, which the page and `where` then say.

The row "All of this directory" counts each subtree a second time. That costs work but changes no figure.

**Cost.** Surveys of large directories may run for more than a fifth of the time. `status --traffic` takes one more round trip.

**Tests.** `TestDashboardShowsOnlyWhatIsCurrent` and `TestDashboardShowsSealsAndCopies`, which have a case in Chromium for each row but that of `status --traffic`, and the script `known/traffic_omits_site`.
