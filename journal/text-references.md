# Following the paths in text files

## Problem
A shot that nobody has loaded has no working set. The guesses then fetched 560 to 1,060 MB for 320 MB of opened files, and a sibling shot 375 to 490 MB.
The trace showed about three waits per round trip with 16 threads: each asset's geometry is opened right after its directory is entered, and nothing in the
tree's shape says which 300 of 1,000 assets come next. The scene's text says exactly that.

## Options

| Option | Verdict |
|---|---|
| Better probabilities | The link was already full. Which asset is next is not in the statistics. |
| Learn which pages of files with similar names are read | A mapping's fault reads 128 KiB, which is most of such a file. |
| A parser per format | It would be code for named applications. |
| Take each word that looks like a path, in any text | Chosen. A wrong word names nothing that exists. Binary scenes get the guesses, as before. |
| Resolve the paths with ordinary lookups | They interrupt writers, and count as use for placement. The walks use `Load`. |

What is found becomes a working set that grows, so the replay's window and its lead of 2 to 16 round trips bound it.

## What each change gained
Single runs on four cores of a shared machine, with 16 threads in OpenUSD.

| Change | Unseen, MB | Its `open_stage`, s | Sibling, MB |
|---|---|---|---|
| Guesses only | 730 to 850 | 3.9 (sealed library) | 374 to 448 |
| References beside the guesses | 508 | 6.6, beside another test | 139 |
| Guesses pause while 16 references are on their way | 318 | 2.6 | 139 |
| The rest of an opened file comes first; references go into the mount | 318 | 2.3, with 32 threads | 139 |

The last row was meant to repair what 32 cores showed: `read_attributes` took 1.0 to 2.6 s instead of 0.5 s. My explanation was that the application overtook the walks, the textures
of the materials that it had opened were queued before the geometry, and one thread then waited a round trip for each mesh.

## The unseen shot on 32 cores
It took 7.05 s with references and 6.91 s without, and I blamed the lead and the credit. **The main cause was the measurement.** Its script restarted a stored cluster and began
2 s later. After 5 s the leaders return to their preferred nodes, and each new leader ends all leases, in the middle of the load. With a wait of 8 s, the same code took 4.4 and 4.7 s.

A trace of each access and request then showed the following. To see an idle machine's order of events on five cores, the link ran at a third of its speed, with three times
its round trip and the predictor's timeouts.

| Cause | Change | Its own gain |
|---|---|---|
| `resolve_udims` took 1.9 to 2.2 s, against 0.35 s with a recorded set. 60,000 lookups fail, and the lookahead starts anew in each directory. | Names that have failed in two directories of a wildcard are replayed in the others. | 1.3 s on 32 cores. The workers need about a second for all names, which a recorded set hides behind the earlier phases. |
| A sibling learnt those names only when its own probes began. | They are taken from the running replay's set. | Its `resolve_udims`: 0.59 to 0.33 s on five cores |
| The attribute lookahead got the references in the order of their discovery, which displaced that of their use. | It gets none. | `read_attributes`: 0.64 to 0.69 s before, 0.32 to 0.52 s after, on 32 cores and together with the names |
| A text of 1 to 64 KiB was scanned when it was opened, a round trip before its content arrived. If the planner won that race, the references were lost, and guesses ran instead. | The scan waits for the content. | A sibling moved 125 MB instead of 261 MB, in the runs that lost the race |
| Each level below an asset cost a round trip. | `Load.pushed_bytes`: the owner pushes the small subtree, and a load that races with its push ends at the push. | The first textures are requested after 0.35 s instead of 0.5 s |
| A file that was opened before its walk arrived had no credit for its rest. | Such a segment needs none. | One round trip of a sibling; not measured alone |
| Geometry that was found late queued behind textures. | Waiting pages are sorted by their depth. | Not measured alone |
| A lead of 16 round trips ended before the last 30 MB of textures. The application then stalled, and its credit started 40 MB of guesses. | The lead grows to 32. | 388 to 358 MB |

A texture is fetched whole, since nothing tells its tiles. The unseen shot's 320 MB take 2.6 s of the link, after about 0.4 s of dependent round trips.
Learning the tiles from the first textures was rejected: the application reads them when two thirds have already arrived.
