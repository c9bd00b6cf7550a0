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
