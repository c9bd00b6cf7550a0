# Bug 625: reads were refused while one link flapped, although a third site could relay

**Found by** the independent tester of the core (a model), on Linux 7.3. With the link down for 1.3 s and up for 0.4 s in turns, 9 of 29 reads gave `EHOSTUNREACH`.

**Cause.** Calls returned to the direct link at its first echo. Each outage interrupted them, and `RetryUntilRefusal` gives up after three such attempts.

**Fix.** After a second outage within 10 s in which a third site could relay, calls keep to the relay until the link has worked for 10 s. Messages of the shards are repeated anyway, and keep their route.
One outage changes nothing, so traffic returns at once after an ordinary heal.

**Cost.** For those 10 s, file data takes the longer route, and uses the third site's links.

**Tests.** `TestCallsKeepTheRelayWhileALinkFlaps` fails without the fix. The tester's script passed three times on the old program on other cores, because prefetching brought the files in one contact.
`history/read_refused_despite_relay` therefore has larger files and longer outages, and starts to read later. The old program failed 2 of 3 runs, with reads of 10 and 12 s, and one refusal. The slowest read of the new one took 3.2 s in 2 runs.
