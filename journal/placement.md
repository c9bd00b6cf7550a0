# When ownership follows use

## Problem
Two sites read and write the same 50,000 fragments. If a fragment follows each access, it bounces. If it
never moves, a site that has taken over a shot pays a WAN round trip for each save.

## Options
`roamfs bench ping-pong` at d39a4b2, on 32 shared cores with a load average of 100 to 180. The link has
1 Gbit/s and 150 ms. Five sets of 10,000 files, 15 KiB on average, are used at once and in turns of 1,
10, 30 and 60 s. A site in its turn makes 400 operations a second on a set, a fifth of them saves, with
Zipf popularity. Percentages compare both directions together with the capacity of one.

| 120 s of | Handoffs | Migration | All traffic | p50 and p99 at tokyo, at once | The same at vancouver |
|---|---|---|---|---|---|
| Move on every access | 124,255 | 7.5% | 21.2% | 148 ms, 2,242 ms | 133 ms, 1,489 ms |
| Dominance, settling | 47,570 | 3.0% | 14.3% | | |
| Dominance, settled (chosen) | 2,125 | 0.13% | 5.2% | 0.8 ms, 483 ms | 0.7 ms, 176 ms |

A second run of the chosen policy, at 22a2770 with a load average of 55 to 65, had 2,931 handoffs and 0.18%.

Moving on every access did not saturate the link at this rate and file size: the traffic is bounded by
the accesses, and the release window delays each move. Its cost is latency. Most reads wait for the WAN,
because a handoff recalls the other site's lease, and the slowest operation took 9 s.

## Choice
A site must have 85% of a directory's decaying score for a dwell time, which starts at 5 s and is
multiplied by 4 at each move.

- At once and in turns of 1 s, a site seldom dominates. 99% of the fragments or more were still at vancouver
  at the end.
- Turns of 30 and 60 s move each fragment twice, and then the dwell time of 80 s exceeds the turn.
- The old site's score takes about 5 s to decay, so turns of 10 s are the borderline: 9% of that set was
  at the other site when the turns ended.

The price is the takeover. When the owner stopped for good, the other site owned everything after 22 to
29 s with short turns, and after 97 s with turns of 30 and 60 s. A third bounce makes that 320 s.

## Running the turn lengths concurrently
Scores are per directory and dwell times per fragment, so the sets share no placement state. They do share
the byte counters, so the scenario multiplies the settled migration by the number of sets before it
compares it with 1%: 0.65% and 0.91% in the two runs. Which sets still moved was not recorded.
`--turns 60s` runs one length on all the files.

The on-access run has no settling interval, because that policy has no state.

## Turns about as long as the dwell time
A third run had 3,233 settled handoffs, and the fivefold bound reached 1.000%. Any threshold has a turn length at which a demand
sometimes reaches it, and each such turn then moves a few more directories. `TestTurnsOfUnevenUseSettle` replays Poisson use of
200 directories for each turn length from 0 to 60 s. I expected the late moves at turns of 10 s. The replay had them at 24 to 27 s,
the borderline of the second move: up to 49 directories. Which set moved on real processes was still not recorded.

| Option | Result |
|---|---|
| A longer base dwell time | Not built. It moves the borderline, and delays every takeover. |
| Require twice the site's longest interrupted demand | Not built. After turns of 60 s, a takeover would wait 110 s instead of 80. |
| Require that demand plus 5 s, and at most the dwell time plus 5 s (chosen) | At most 1 late move of 200 directories in the replay. `bench ping-pong` at a44a230, on 6 cores: 1 settled handoff, and takeovers in 25 to 99 s, as before. |

## Reads move nothing by themselves
Repeated scene loads at tokyo moved london's library, which put 60 MB on the link during `scene_warm`. Each count also went to all
ancestors, so a farm took `show/shots`, and vancouver could not list its shots while tokyo was down. But a shot's caches and
textures are only read too, and they must follow it for a cut.

| How to tell a shot from a library | Result |
|---|---|
| Only writes move anything | Not built. Most directories of a shot would never follow. |
| Reads count below any ancestor of a write | Not built. `show` is such an ancestor. |
| Remember for hours which sites have read a directory | Not built. An asset that only one shot uses still moves, and so does a shot that a third site has reviewed. |
| Reads count in the tree of a written directory and of its parent, for fragments of the same source site (chosen) | `scene_warm` at scale 0.2: 0.7 MB, against 0.4 MB of idle traffic. `TestWorkMovesTheShotButNotItsLibraryOrSharedParent`. |

The rule is a heuristic. A save in `shot/lighting/work/v1` claims only `work`. A save or `mkdir` directly in `show` claims all that the same
site owns below it, and only the other sites' use then defends it. A site that only renders a shot does not take it.

A directory that is only walked through moves when its owner has no child left and no third site pins it. The first version of the demo
then never finished: it saved one file once in the shot's top directory, and that file, which nobody read again, kept the directory.

## Writes pull at once
[takeover.md](takeover.md) has since replaced the pull of a whole directory, which this section and the last describe.

Usage reports take 0.5 s to arrive and the dwell time is 5 s. Meanwhile each create costs a round trip under the kernel's directory
lock, so 24 processes of a mount queue for seconds. The owner sees each remote write anyway, and now decides from those.

A write lease counts as two round trips, because its commit must follow. The release then leaves right behind the reply to the first
create. Without a granted window it carries only the directory, and the files follow a round trip later. Files with extents start
after the others, since a staging batch waits for its slowest copy.

All figures are at 150 ms, on a shared 32-core machine with a load average of 80 to 340, from single runs.

| Only this change differs | Before | After |
|---|---|---|
| `bench tools save`, four saves at the remote site, s | 0.50, 0.49, 0.49, 0.02 | 0.43, 0.01, 0.01, 0.01 |
| scenebench `farm` at scale 0.1, p95 of frames and of logs, s | 6.66, 3.84 | 0.79, 1.20 |

The farm's row also has the change above, and other sites' lookups had become cheaper. Later runs gave 0.92 and 0.36 s at scale 0.2,
and 0.81 and 1.08 s at scale 0.05. The last, at scale 0.2 and a load average of about 100, gave 0.39 and 0.28 s. A script with the same calls and no rendering showed where the rest is: from the second frame on, the slowest
of 48 processes took 0.2 to 0.4 s. In the first round, the shared log took 0.9 s. I blamed the handoff of that file, but no shard had a slow
request then, and the stall also occurs within one site. A stack dump found it in `kernelcache`: a mount withholds a changed size until the kernel's earlier timeout has ended.

| Guard against ping-pong | Result |
|---|---|
| Pull if no other site has written for the dwell time | Not built. A seldom written directory meets that by chance, long after the others have settled. |
| Never once the writing site has changed twice, and not within 12 dwell times of a move (chosen) | `bench ping-pong`: 51,902 handoffs while settling, then 391 and 0.025% of the link. |

That run preceded one more guard. `TestContendedFilesStayUntilOneSiteStops` showed that a burst of remote writes, which arrive together after
a path walk, pulled a directory between two writes of its owner. A pull now needs 1 s without them, and pays for each of the owner's recent writes.
With that guard, 48,715 handoffs preceded 770 settled ones, or 0.048% of the link, and the takeovers took 34 to 122 s.

In the first run, the price was that nearly every directory moved once, also those that both sites use at once. Their takeover needed 20 s
of dominance instead of 5: it took 48 to 54 s instead of 22 to 29. With turns of 30 and 60 s it took 107 s, against 97.

## Two sites that write one file
Each write recalled the other site's write lease, so both made one write per crossing.

| 200 writes of 64 KiB at the owner, 5 ms apart, beside a remote writer; 1.2 s alone | Seconds |
|---|---|
| Before | 54.6 |
| A lease that has crossed stays for three round trips | 3.5 |
| The same, only if its write followed the previous one within 25 ms (chosen) | 3.2 |

The first version made writers that take strict turns wait for the whole tenure at each write. Leases on byte ranges would make both writers
local, but the size and the times would then have two authors. They were not built. Two mounts of one site still alternate at each write: 4 to 6 s.

## Changing files that another site has read
Each removal recalled one lease over the WAN. A mount's third such change in a row now recalls the directory's other files too.
`bench tools rm-read` at the owner fell from 48.5 s to 1.8 and 1.2 s, of which 0.45 s are the three round trips. It did not change the time of
`ls -l` during a farm's writes beyond the noise: medians of 0.3 and 0.4 s with and without it.

## The rest of the first save
An artist's first save took 0.82 s in scenebench's `farm`, although its create already pulled the directory. USD goes on with `fchmod`, a write, `chmod` and `rename`.
The trace showed three causes.

| Cause | Change |
|---|---|
| Without a grant, the first release had only the directory. The new file came a round trip later, and each call on it crossed the WAN meanwhile. | A pull releases four fragments: the directory, the written file, and the two siblings whose names share the longest prefix with it. |
| London had leases. The create recalled the directory, and each of the two releases recalled again. | The owner predicts the pull, and starts its recalls together with the mutation's. |
| A request that had left for the old owner noticed the install only at its next poll, after up to 100 ms. | The install wakes it. |

A grant in each remote mutation would have kept the window's bound exact. It was not built: it reserves the destination's window for every remote write, and few of them pull.
The three changes were measured only together. On an idle VM, the save fell from 0.80, 0.84 and 0.85 s to 0.34, 0.35 and 0.33 s, and `bench tools save`, with two sites, from 0.43 to 0.17 s.
