# The farm's launch, after its feedback loops

## Questions

[The last run at full size](where-the-time-goes.md#last-run-709b94e8) loaded in 85 s against a limit of 8.6 s, and ten loads failed. A site of ten nodes on five cores reproduces that collapse with 100 Go clients:
`98785e34` takes 50 s there, and 67 loads fail. The changes were developed on that set-up. It leaves three questions, which need separate machines:

1. With 1,000 real mounts, whose queues at each shard are ten times as long, does any load or save fail, and when does the last load end?
2. Which resource binds then: the nodes' links, their CPU time, or the machines' own cores? One machine has no link per node, and only the cores for eight real loads.
3. Does any save take over 4 s while 250 machines vanish, some by losing their network?

The smallest cluster with one core per machine is that of the last run: 125 hosts of 8 cores, 10 storage nodes and the 3 that own the shot.
