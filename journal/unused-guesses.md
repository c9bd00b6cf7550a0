# The memory of unused guesses

## Problem
A generator of `bench opens` whose shot lies beside 23 others had 60 to 70 MB of live heap per client, with caches of 32 MiB. Without guesses it has 4 MB.
Three of 26 sibling directories are entered in the first 200 ms, which is also how a scene enters an asset library, so the other 23 were guessed.
The tree then overflowed, was discarded and was guessed again, and the array of candidates kept each discarded tree alive.

## Options
| Option | Result |
|---|---|
| Clear the array only | 43 MB per client, in a review's run. The guesses still repeat and evict the used files. |
| Give guesses a fixed tenth of the cache | Not built. A replay needs more than that in an empty cache, and in a full one that tenth still evicts what is in use. |
| Keep unlikely files at the site | Not built. Scattered opens in a library would each miss at the site, and the tree's nodes remain. |
| Evict a guess as if it had been read 30 s before its arrival | Chosen. It displaces idle fragments, but none in use. The predictor's own reads no longer count as use. |
| Prune the unvisited subtrees of a directory after 10 s without a new subdirectory, and remember their roots | Chosen. |

A flag in the tree was the first attempt to remember. It failed in the link model, because the tree is also discarded after a loss of leases:
30 MB crossed the link again, against a limit of 7 MB. Counting the listings in flight did not bound the peak either, because the first listings
are short and the later ones long. A listing that arrives without room is now dropped.

## Figures
20 clients with 20 opens and 200 stats a second each, 2 sites, 4 cores of a shared machine, one run each.

| | Before | After |
|---|---|---|
| Live heap per client: peak; after 30 s | 70; 67 MB | 19; 12 MB |
| Misses in three stages of 15 s | 10,730; 6,237; 7,034 | 4,717; 879; 1,105 |
| p99 of a local open in those stages | 640; 9.6; 142 ms | 288; 3.2; 5.0 ms |

What remains is the 6,000 files of the three trees in use, at about 2 KB each. They are why there are fewer misses than without guesses.
