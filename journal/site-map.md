# The site map

## Problem
Replicas must move between a site's nodes without losing a quorum or an extent, and processes with an old cluster file must go on working.

## Decisions
- **The command is the whole next map**, accepted only if its version follows the stored one. The planner is a pure function and
  needs no command vocabulary. The map of 256 shards is a few kilobytes.
- **Two promotions.** The Raft group promotes a learner once it has the log and the extents; the map follows when that node reports
  it. The report names the map version that assigned the learner, so a report about a cancelled assignment promotes nothing.
- **A node stores a map before it acts on it.** The first plan kept maps only in memory, since peers push the newest on every
  connection. That is wrong for extents: a node refuses puts for an outdated replica set, and after a restart it would have accepted them.
- **Addresses.** The first draft had every address in the map. The simulator gives each process different addresses for the same node, so the
  map now has addresses only for nodes added at run time, and a process's own file wins.
- **Initial placement on a ring**, with followers at most four nodes away. Raft heartbeats are per node pair, so a random spread would
  multiply the idle cost. The price: a dead node is rebuilt from about eight others, not from all.

## What the tests found
Wiping the three nodes of a site one after another, each as soon as `status` said healthy, stopped two shards for good. The leader had
applied the promotion of the second node and was wiped about 20 ms later, before the two survivors learnt that the entry was committed. One still
counted the old voters and the other thought it was a learner. `status` had trusted the leader's view. It now counts a voter only if that
node itself reports the membership.

A graceful stop first returned when the node had stepped down, which left a shard leaderless at exit. It now waits for the successor's announcement.
