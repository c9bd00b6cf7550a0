# Bug 902: a loader with several threads fetched its scene four times

**Found by** an independent tester (a model). A mount received 243 MB for a scene of 60 MB.

**Cause.** A recording is stored under up to four heads. Threads opened all of them before the first set had arrived, and each replay requested what the others had in flight.

**Fix.** The planner has one table of the members in flight, and a replay or a rewind joins their Loads. The block cache already did that for pages.

**Cost.** One map entry per member in flight. The mount now receives 65 MB.

**Test.** `TestReplaysOfTheSameFilesShareTheirLoads`, and `finds/stress/scene_is_fetched_several_times`.
