# A farm on separate machines

## Questions

One machine cannot answer these: its clients take the nodes' cores, and loopback has no limit per node.

1. Do 1,000 clients at one site load a shot with a p99 within its warm time + 2 s + 1.25 times the link's time for one copy + the time that the nodes' LAN needs for all clients' bytes?
   The smallest cluster has one full site of 40 nodes, the 3 that own the shot, and 20 machines of 50 clients.
2. Does throughput reach 80% of linear from 18 nodes to 240? Sites share nothing for their own files, so the same cluster answers that with its sites of 3 and 40 nodes.
3. Do 240 nodes and 4,000 clients hold 20,000 opens and 200,000 lookups a second for ten minutes, with a local p99 within two LAN round trips + 2 ms?
   Does the history pass while nodes fail and a site is cut off at 100,000 opens a second? That needs all 240 nodes, and two machines of clients per site.
