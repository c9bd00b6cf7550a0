# Who is doing this: clients, locks, top, evict and the audit log

**Problem.** `where` said only `locked at tokyo`. `status --traffic` showed nothing of a local client that looped over 800 MiB. After 6,142 entries were deleted, no log named them.
Shutting a machine out needed an edit and a SIGHUP on every node. The budget was 2% of a scene load, 4% of a save, and no byte in a heartbeat.

| Question | Chosen | Rejected |
|---|---|---|
| How a node learns a client's host and process | In the greeting, once per connection. A paused mount is still named. | In heartbeats, which would grow. On demand, which fails for the mount that one is looking for. |
| Where `locks` gets the locks | From the owners, by the walk of `where -r`. The holder is then asked for the names of its processes. | From the mounts, which needs no walk but misses a paused or dead holder. The user in each stored lock, which grows each log entry of SQLite. |
| `top` | A sample on demand. Outside it, a request costs one load of a pointer. | Permanent counters with reports: a read of `/proc` for each new thread, and messages from each busy mount. |
| What an eviction names | The site, the certificate's name and a time | Serial numbers. A mount's certificate works only at its own site, so the case that matters is that this site is cut off, and then nobody can learn them. A renewed certificate would also survive. |
| How it reaches that site | Each site stores it in its site map, and its leader delivers it until it has seen it there | Repeating the command by hand. |
| Who writes an audit record | The node that commits the change. The entry node adds the verified client, and the client adds the path. | The mount, which a modified one would skip. The entry node, which does not see the reply of a remote owner. A path found by the owner, which costs requests to the ancestors' owners. |
| Where the records are | Files of JSON lines on that node, written in the background | Rows in the shard's replicated state. They would survive the loss of a disk, but add about 150 bytes to the log entry of each rename and removal, on three replicas, and need an expiry. Not built, so not measured. |
| Which commands are recorded | Each control call that is not listed as a query | A list of those to record, which a new command would miss. |

## Costs

`roamfs bench regression --program OLD`, old and new alternately, on two shared cores. The times are medians with their ranges, in ms.

| Measurement | Rounds | Old | New | Median ratio |
|---|---|---|---|---|
| `mount/saves/small` | 3 | 448 (425-472) | 493 (478-640) | 1.12 |
| `mount/saves/large` | 3 | 435 (430-470) | 469 (431-582) | 1.09 |
| `mount/saves/small`, repeated because of that | 15 | 480 (402-599) | 473 (396-686) | 1.00 |
| `mount/saves/large` | 15 | 548 (420-764) | 570 (405-791) | 1.02 |
| `mount/loads/unseen` | 3 | 1,847 (1,644-1,921) | 1,804 (1,663-1,909) | 1.03 |
| `mount/loads/second-mount` | 3 | 459 (391-556) | 503 (436-542) | 1.10 |
| `mount/loads/warm` | 3 | 262 (245-374) | 234 (222-249) | 0.89 |
| `mount/tree-commands/chmod`, `rm` | 3 | 311, 400 | 314, 385 | 1.03, 0.94 |

Heartbeats have the same fields as before. A greeting has about 80 bytes more.
