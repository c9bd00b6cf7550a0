# A site's restart with a thousand clients

## Problem

With 700 clients, calls were refused for 26 to 33 s after the nodes listened again. Each client dials each node twice, finds no leader, is reset by every shard, and loads its scene again.

## Steps

`bench farm --clients 200 --mounts 2 --read-rate 800 --save-rate 50 --stages restart`, with ten nodes and all clients on five saturated cores. The time is until each client has saved and read.
These are single runs on a machine whose load varied between 20 and 100, so the profiles decided, not the times.

| Step | Time | What the profile then showed |
|---|---|---|
| Before | 23 s | |
| [One heartbeat per node](node-heartbeats.md) | 8 s | |
| A queue for handshakes; the search for leaders shares the nodes' heartbeats; no answer for shards without a leader; a reset opens the session | 13 s | A fifth of the nodes' time was repeated resets, each with its own system call. |
| Resets and their answers share packets, and are repeated for a heartbeat instead of every 200 ms; one `GetLastReceipt` per node and tick | 16 s | Resets were 2%. Every client replayed the scene's working set. |
| No reload of the own site's fragments for 10 s | 10 s | Handshakes were a quarter, because queued clients made further attempts. |
| No further attempt while TCP is connected; reloads spread over a minute (400 directories instead of 600) | 4.3 s | |

## What failed

**A queue without a bound.** With 600 new clients on a saturated machine, the one goroutine that had a slot got too small a share, and calls were refused before their handshakes began.
A client cannot tell that wait from a paused node, whose kernel accepts connections too. The wait now ends after 1 s, which covers the elections.

**A fixed pause before reloads.** It only moved the storm: 10 s after the restart, reads took 3 s. At 1,000 clients that fell into the stage in which a quarter vanish, and I first blamed the fences.

## Not built

| Option | Why not |
|---|---|
| Resumed TLS sessions | The ticket key would have to outlast the process, on disk, and the key exchange would remain. |
| Revalidate all leases in bulk | That is what the replay does, and it was the largest cost. Most cached fragments are not used again soon. |
| A longer interval between dials | A refused dial is cheap, and the interval adds directly to the restart. |

**Cost.** For up to a minute after a shard was silent for 1.2 s, a scene that the mount had cached from its own site is revalidated one file at a time.

## With 1,000 clients

`bench farm` on 32 idle cores. The first two runs precede the spread of the reloads and the bound on the queue, which had a quarter of the cores. [docs/scale.md](../docs/scale.md#a-farm-on-one-machine) has the last two.

| Run | Restart | Node kill | A quarter vanish | Idle cores |
|---|---|---|---|---|
| First | 4.9 s | 0.62 s | 6.8 s, in the storm of reloads and after the overload | 2.0 |
| Second | 5.1 s | | | 2.4 |
| Third | 6.4 s | 1.5 s | 3.1 s | 1.8 |
| Fourth | 5.5 s | 0.98 s | 3.1 s | 1.5 |

The restart and the node kill were faster in the first two. I could not run again to tell whether the host, the queue's bound or other changes in between did that.
The last two also run the overload after the vanishing, and measure the idle nodes 10 s after the load instead of 3 s, with heartbeats aligned to 250 ms. A fifth run, of four stages, hit its limit of 85 s and gave no figures.
The program before all this did not finish four stages within 130 s.

**Left to try.** One connection per node until the leaders are known, which halves the first handshakes. For the idle cost, a cache of each mount's sessions at the node, and a longer lease for a mount without calls.
