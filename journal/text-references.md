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

## Not solved
**On 32 cores the unseen shot gains nothing**, although its sibling goes from 4.82 to 2.95 s. With another seed, alternately with ca6a3b1b, it took 7.05 s against 6.91 s,
and `read_attributes` still 2.2 to 2.7 s against 0.8 to 3.0 s. It moved 474 to 919 MB, so guesses ran too. Four cores do not show this, and those runs had no trace.
Two causes fit. The lead of 16 round trips ends among the textures, so geometry that is found later is not admitted. And the rest of a file that the application
opens before its walk arrives needs credit, which is cleared while references are followed. Fetching the rest of each opened file without credit would cover both.

A texture is fetched whole, since nothing tells its tiles. The unseen shot's 318 MB take 2.5 s of the link, after about 0.6 s of dependent round trips.
