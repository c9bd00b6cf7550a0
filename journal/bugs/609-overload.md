# Bug 609: calls are refused under overload (fixed in part)

**Found by** the runs at the brief's full load ([scale.md](../scale.md)). Those were not repeated here. These runs overloaded a small cluster instead, on Linux 7.3:

```sh
roamfs bench opens --sites 3 --shards 16 --clients 330 --files 300 --library-files 300 --file-bytes 1024 --cache-mib 1 \
  --rates 20000 --lookup-rates 20000 --duration 8s --readers 0 --idle-duration 1s
```

| Nine nodes and all clients on | Runs | Refused calls | Fences |
|---|---|---|---|
| 4 cores, with 150 clients per site and 1,000 files, in two stages of 10 s. One offered call in 15 completed, in up to 19 s. | 1 | 0 | 0 |
| 2 cores | 3 | 441, 0, 0 | 1, 0, 1 |
| 2 cores, with the attempt below | 7 | 23, 0, 0, 0, 0, 230, 0 | 8, 1, 0, 0, 5, 1, 19 |

So a backlog alone refuses nothing. The refusals came from the process with the 990 clients, whose own timers ran over 80 ms late. Each that it logged said that no leader had answered for 4 s.

**Attempt, undone.** A starved client added its starvation allowance to that timeout, as long as the leader stayed announced and connected. A real failure ends one of the two, so that would have kept the 5 s. It made no measurable difference.
In the one instrumented run with refusals, the leader was announced, but the connection for heartbeats had closed. Which end closed it was not traced. Without the condition of a connection, a starved mount would take 12 s to refuse in a real outage.

**Why some of it must remain.** A node that gets no processor for 4 s sends exactly what a paused one sends, and the brief demands a refusal within 5 s when a majority is paused. The same holds for a starved mount and its fence. Only keeping the
processes below that limit helps, which they cannot do against other processes.

**Second attempt, not kept.** A node's end of a mount's connection got a silence timeout of 10 s. On two cores, the command above then had no refusal in 5 runs, and the unchanged program had 4 in one of 6.
That shows no difference, and no run logged which end had closed a connection.

## A load that fails reliably

The earlier loads had few shards per client. This one, with 36 nodes and 600 clients on 4 cores (Linux 7.3.0, a busy machine), leaves each node about 7% of a core:

```sh
roamfs bench opens --sites 6 --nodes-per-site 6 --shards 64 --clients 100 --files 300 --library-files 300 --files-per-directory 5 \
  --file-bytes 1024 --cache-mib 1 --rates 1000 --lookup-rates 1000 --duration 6s --readers 0
```

A build with extra logs recorded the state at each refusal, each closed connection and the round trips of heartbeats, and took profiles of loads like it.
The clients' heap was 0.5 GB, mostly cached grants, and nearly all their goroutines waited at the admission gate. So neither memory nor a deadlock was the cause.
Heartbeats took 2 to 6 s. In 735 of 807 logged refusals of a run on 3 cores, the leader was announced and both connections to it were open.

| Cause | Fix |
|---|---|
| A mount took 4 s without an answer of the shard for a failure, although its node was sending. | Once the announced leader's node has been sending for 2 s of the silence, each byte postpones the refusal until 3 s later. A leader without a majority steps down or says so ([630](630-leader-without-majority.md)). |
| A leader that had won its election, but was still applying its log, looked like none. | Its node names itself in `CODE_NOT_LEADER`, which counts in the same way. |
| A shard ignored the `CODE_PENDING` with which its peer's node answers a queued heartbeat. | That counts in the same way. |
| A shard that relayed a probe discarded an answer after 500 ms. A remote mount that answered every probe in 600 ms was fenced. | The relay waits for as long as the owner asks. |
| A probe waited behind seconds of unread replies, while the mount kept sending heartbeats. | Any message of the mount restarts the count. Probes do not count while the leader lacks its lease, or the relaying shard reports a backlog. |
| A node closed a mount's connection after 1.2 to 2.4 s of silence, and then could not deliver probes. | It waits 30 s. |

| Program, in alternating runs | Refused calls |
|---|---|
| Before | 3,162; 2,515; 2,875 |
| All fixes but the second | 0; 0; 57 |
| Those, and a mount that waits for a heartbeat's answer before the next, for up to 1.5 s (not kept) | 0; 280; 2 |

In the run with 57, the machine's disk stalled, and 26 leaders stepped down. None of the nine runs had a fence, so only the tests show the fixes of the fence. The fixes were not measured separately.

Those runs lack the stricter rule of bug 630. With it, and on a much busier machine, three runs had 376, 2,533 and 356 refusals. Two alternating pairs had 15,849 and 892 before, and 1,275 and 1,247 after.
So this load is still refused, and the gain of the final rule is not established. Most of its logged refusals said that no leader had answered; their cause was not traced.

**Wrong guess.** I took the heartbeats for the nodes' main load. A profile had about 10% for them, and their flow control changed nothing.

**Cost.** A shard whose goroutine is blocked on a node that keeps leading is refused after a minute instead of 4 s. A mount that sends but never reads keeps its write leases.

## What remains

On 3 cores, a node has 5% of a core, of which an idle one needs over 3%. Raft's heartbeats are then late, leaders change, and shards have none for seconds. One run had 10,815 refusals before, and one with most of the fixes had 1,221 and a fence.
Longer election timeouts would delay each real failover beyond the 4 s after which its calls are refused.

## A farm's load

With [one heartbeat per node](../node-heartbeats.md), renewals no longer wait in a shard's queue unless the mount has a request there. 1,000 clients with 4,000 saving threads on 32 shared cores got no refusal in three runs.
600 clients that started at once on five starved cores were refused while their [handshakes](../site-restart.md) waited; with the wait bounded, 500 were not. The load with 36 nodes above was not compared.

Full links and the repetitions of pending prefetches have [their own entry](../send-gate.md), and so has [a cold site](../cold-site-leases.md), where leaders that heard their majority late denied having one.

**Left to try.** A peer learns nothing of a leader that is elected but still applies its log.

**Tests.** `TestRequestWaitsWhileTheNodeOfItsLeaderRuns`, `TestRequestWaitsForAnElectedLeaderThatAppliesItsLog`, `TestPeerIsReachableWhileHeartbeatsWaitInItsQueue`, `TestMountThatAnswersLateKeepsItsWriteLease`, `TestNodeKeepsTheConnectionOfAStalledMount`.
`known/overloaded_nodes_refuse_calls` gives three nodes a thousandth of a core, which equals a pause, and is an expected failure.
