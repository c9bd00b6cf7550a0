# Taking over work trees

## Problem
A site loaded another site's shot in 4 s, and then could not work in it. At 150 ms, `chmod -R` and `rm -r` did 3 to 6 entries a second, and a `link` took 756 ms.
[Placement](placement.md) judged one directory at a time and counted no removal or attribute change. Meanwhile one note of 5 bytes took an idle directory with
all its files from the site that worked there, which then lacked them in a cut. So it moved too little for programs and too much for people.

## Options
`go test ./internal/protocol/placement -run Recorded -v` replays traces that strace recorded from standard programs. The tree has six shots of 607 entries. In the
replay, a remote change takes 150 ms and a move three round trips, and credit is unlimited. Each cell has the changes that waited, and the fragments taken from shots that the program did not change.

| Trace | Never move | A directory and its files at its second wait | The common ancestor of the last four waits | Spread (chosen) |
|---|---|---|---|---|
| `chmod -R` | 607, 0 | 511, 0 | 7, 0 | 8, 0 |
| `find -exec touch` | 480, 0 | 480, 0 | 17, 0 | 7, 0 |
| `rm -r` | 607, 0 | 543, 0 | 18, 3,035 | 8, 0 |
| `rsync` | 960, 0 | 480, 0 | 19, 0 | 32, 0 |
| 300 random `sed -i` | 600, 0 | 204, 0 | 7, 0 | 8, 0 |
| `rm -r` of two shots | 1,214, 0 | 1,086, 0 | 21, 2,428 | 16, 0 |
| One save in each of two shots | 4, 0 | 4, 0 | 4, 2,429 | 4, 0 |

A rule per directory fails because the program has left a directory before that arrives. The common ancestor is fast, but the last `rmdir` of a tree makes it take all neighbours.
The chosen rule pays for its caution with `rsync`, which lists nothing at the receiver, so each level needs its own evidence.

Two more were not built. Loans moved files without their bytes, and caused [507 and 603](bugs/603-loans-without-bytes.md). A walk at the owner would save a round trip, but the owner
sees neither the program's listings nor its local changes, and the listings that the mount fetches are those that the program needs next.

## Choice
The mount guesses, and the owner decides. A `Takeover` starts only ordinary handoffs, so no invariant depends on it. [docs/design.md](../docs/design.md#placement) has the rules.

## What the first runs showed
`bench takeover` on 4 busy cores, with a log line for each slow change. These are single runs, and the time at the first site varied by a factor of two between them.

| Symptom | Cause | Change |
|---|---|---|
| `cp -al shot shot.links` took a whole neighbouring shot | The `mkdir` made the parent of the shots one branch, and the shot a second. The credit of the shot's long wait then paid for the neighbour. | A directory is no branch of itself, and a new scope inherits at most 0.6 s of credit. |
| `rm -r` after two other tools took all shots | Three shots in a row counted as spread. | A branch counts for 6 s. A longer one repays its own takeover. |
| `cp -al` widened one level at a time, for 18 s | It enters directories by inode number, so its first was neither the first nor the last entry. | The lowest inode number also starts a traversal, and the pass follows that order. |
| The pass stood still for a round trip at the start | It waited for all listings of a step, and the directory being changed has no lease. | Each listing arrives on its own. |
| Each `rmdir` of an upper level took 0.3 to 0.5 s | My check of the ancestors rejected those of other shards, so the first request of each pass failed silently. | Corrected. |

A declined fragment returns its credit, so a publisher's pass would have listed a whole library. That was found by reading the code. A pass now asks for 2,048 fragments, and two more for each that is accepted.

The source keeps a path pin on each directory that it releases, and collected one level a second. Until then a `chmod` of that directory costs three round trips. It now examines a pin when a child
has left, and then the parent's. This was built in from the start, so its gain alone was not measured; in the seeded simulation, six levels end within six round trips.

## One save
A save now moves its file and nothing else. By rename that took four round trips: one for the create, and three for the rename, whose source is now at the writer's site. The third made that
site pin the file's new path. A rename within a directory needs no new pin, and the decision travels with the reply, so that round trip is skipped when the caller's site owns the file.

| At 150 ms | First save | Second | Third | Fragments moved by the first |
|---|---|---|---|---|
| The directory follows the first save (before) | 0.17 s | local | local | all 9 |
| The file follows the first, the directory the second (chosen) | 0.47 s | 0.15 s | 8 ms | 1 |

Leaving the new file at the owner would also cost three round trips for a plain save, but five for one with `fchmod` and `chmod`, as USD makes.
Dominance had the same flaw more slowly: two saves 5 s apart were a demand of 5 s, and moved the whole directory. It now needs work in six reports.

scenebench's first save takes 0.65 s, or four round trips, and **misses** the target. A log of all requests shows a fourth that `bench takeover` lacks: the create must recall the directory from London, where the publisher's
mount has leased it without using it. The others are the create, the rename, and the rename's `Prepare` at the file's new site. Linearizability needs the recall, so only the `Prepare` could go. Neither way was built:

| Option | What stands in the way |
|---|---|
| The file's owner coordinates the rename | Outcomes, kept leases and the turns on a name all belong to the directory's owner. The mount would lose its lease on the directory, and OpenUSD's next `stat` would cost the round trip again. |
| The proxy prepares the file, and sends that vote with the rename | It needs a transaction ID that the coordinator has reserved. A rename just before a cut is noticed would then block a local file for the whole cut. |

## Farms
A script had 48 processes on two mounts write four frames and two log lines each, nearly in step, while the first site ran `tail -f` and `ls -l`. A log of the owners' mutations showed the directory at
the farm 0.3 to 0.4 s after the first create. The shared log no longer came with it, so its first appends crossed the WAN. A directory that two mounts of a site write therefore brings its small files.
That gain was within the noise of 4 busy cores: the log's p95 was 0.61 s before, and 0.57 and 0.43 s after, against 0.38 s with format 3.

I expected placement to be the rest too, but the later slow calls were all at the new owner. The first create after each `ls -l` recalls the reviewer's lease, for 150 ms under the kernel's directory lock,
and a listing's pause holds all writers for 250 ms. A directory that was made at the farm's site has the same p95. Withholding that lease from a lister that returns every second was not built.

[remote-listings.md](remote-listings.md#a-farm-beside-a-repeated-listing) has what shortened those stalls.

scenebench's `farm` at scale 0.1 then still had a p95 of 0.71, 0.59 and 1.10 s for its frames, on an idle machine. Its supervisor creates the log about 4 s before the first frame, and any write of another site in the last 5 s
raised the directory's price to five creates. The kernel admits one create at a time per mount, so two mounts needed three round trips for those, while a quarter of all frames queued behind them.
Up to eight such writes now count as the job's submission, and do not delay a farm. With that, one run at scale 0.03 on 5 saturated cores had a p95 of 0.46 s. [farm-directory.md](farm-directory.md) has the rest.

## Sealing after a takeover
The scripts of bugs 507 and 603 required that a remote `chmod -R` leaves every file with its first site, which a takeover must not. They now require what the loans broke: each owner has its bytes.
The first also showed a real gap. Files that take longer than a round trip stay, so a publisher's `chmod -R` and `seal` would have tied an asset for good to a site with few of its bytes.
`seal` therefore returns an automatically moved top directory to its source, if that still has most of the bytes. It costs each seal in place one more request.
A tree that has moved whole is lost with its new site, like anything else that this site owns.

## Ping-pong
A first return now waits 20 s instead of 4 minutes, so that a wrong guess is cheap to undo. A second one waits 16 minutes. `bench ping-pong` at full size, on 4 busy cores:
51,237 handoffs while settling, then 8, and takeovers in 32 to 103 s. A later run on 5 cores had 51,189, 14, and 33 to 98 s. Before, it had 48,715, 770, and 34 to 122 s.

`pointer-storm` and `split-ownership` kept all promises at full size. They ran at the same time on those cores, and missed three and four of their targets for time, which were not measured on an idle machine.

## Idle shots that takeovers have moved there and back
Two sites changed files in six sibling directories, and each took their parent's whole tree, with four idle shots. That counted as a move there and back, so a farm that then
started on a shot could not pull it for 16 minutes. Its median save took 0.91 to 0.98 s, and 0.09 s in the shot that it had used from the start (5 saturated cores, 150 ms).

A takeover is now speculative until the directory is changed at its destination. Reads do not end that: the first site's reviewer lists the frames as soon as the farm starts.
The move record has the depth of the taken tree, so a takeover of the shot passes where another one of the sequence does not. It also counts the speculative moves, which a pull subtracts.

The ping-pong figures are from `bench ping-pong --policies demand --files 20000 --rate 800`, seeds 1 and 2, on 5 cores that other tests used too. The last column is the time for the
set that both sites used at once to follow the remaining site. About 90 s means that a directory of it had moved twice.

| Option | Farm's median in idle shots, s | Handoffs while settling | Then | Shared set follows, s |
|---|---|---|---|---|
| Before | 0.91 to 0.98 | 16,474 and 20,521 | 0 and 0 | 27 and 22 |
| Each unused takeover yields after 5 s | 0.12 to 0.18 | 20,348 and 21,046 | 3 and 3 | 92 and 89 |
| The same, but pulls and takeovers wait 20 s after a first move | 0.16 to 0.25 | 19,385 and 20,538 | 1,261 and 1,529 | 91 and 91 |
| A first move is treated wholly as before (chosen) | 0.07 to 0.14 | 20,489 and 20,748 | 10 and 2 | 94 and 53 |

The third row settled while the farm's test saturated the same cores, so its late handoffs may be due to that.
I blamed the last column on the early yield, and narrowed the rule twice for it. The chosen rule decides as before until a fragment has moved twice, and still had 94 s.
So the load on the cores may be the cause instead. These runs do not separate the two, and the second row may have been good enough.

| Not built | Why |
|---|---|
| Do not count a takeover at all | Idle shots would cross the link every 20 s for as long as both sites work. |
| Apply the rule to all moves | A site whose turn ends just as a directory arrives would lose it at once, in each turn. |
| Take no subtree in which the mount has not worked | Moving those ahead of the program is the purpose of a takeover. |

The owner's leader keeps the last writes in memory. After a failover, a used takeover looks speculative until the next write, which can cost one more move.
A farm that starts within 20 s of a shot's first takeover still waits for the rest of that time.

## Not done
- Bytes that the destination has cached count like others. The owner does not know of them, and the site cache has no query for that.
- A hard link to a file of a library that a third site uses still crosses the WAN, because the file stays.
- Prefetching leases the neighbours of a shot. In one run of the earlier code, a local `rm -r` of such a neighbour took 43 s instead of about 4, probably a recall for each directory.
