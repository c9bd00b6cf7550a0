# Bug 904: a mount took a busy node for the WAN, and prefetched more

**Found by** an independent reviewer (a model), with 100 clients at ten overloaded nodes. Each mount guessed 3,000 to 6,400 Loads and held up to 23,000 leases.

**Cause.** Any miss of half a round trip earned credit for guesses, and guesses that the site had cached cost none.

**Fix.** A miss earns that credit only if the mount's own request has just crossed the WAN. Other slow misses pause the guesses.
[false-stalls.md](../false-stalls.md) has the options and the figures.

**Cost.** One flag in a reply. A mount that follows another one through an unseen scene guesses nothing, and pays a round trip within its site for each miss.

**Test.** `TestBusySiteCausesFewGuesses`, `TestRemoteReadIsASiteHitForAllMountsButTheFirst`, and the others of `stalls_test.go`.
