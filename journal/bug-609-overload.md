# Bug 609: calls are refused under overload (open)

**Found by** the runs at the brief's full load ([scale.md](scale.md)). Those were not repeated here. These runs overloaded a small cluster instead, on Linux 7.3:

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

**Left to try.** That timeout under a load which fails reliably. One heartbeat per mount and node instead of per shard ([overload.md](overload.md#open)).

**Test.** `known/overloaded_nodes_refuse_calls` starves the nodes of one site, and is an expected failure.
