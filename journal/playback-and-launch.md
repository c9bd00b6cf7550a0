# A player beside a bulk reader, and a farm's launch

Single runs on four cores of a shared machine, at 150 ms and 1 Gbit/s.

## Playback
`bench playback --duration 5s` plays frames of 3 MB, which take 58% of the link. Beside another machine's bulk read, 6 of 120 numbered frames
were late, and 43 of a movie. Each bulk thread had 8 MiB of read-ahead in the demand class, which is 55 MB/s ahead of everybody's prefetching.

| Option | Verdict |
|---|---|
| Equal shares per machine | Half of the link is too little for this stream. |
| Raise the streams that pause | A starved player never pauses, and so looks like a bulk reader. Its read-ahead would also delay interactive reads. |
| Lower a mount that has read six round trips of the link without a pause | Chosen: no late frame in either form. A player's buffer is smaller than that. |

A lowered mount shares its class with other machines' unlikely guesses, and makes none of its own while its read-ahead fills the link.

The start of numbered frames beside a bulk read then still took 5 s instead of 1.3 s. The trace showed that the frames after the next few had been requested as unlikely
guesses, and stayed in that class until the player waited for each. A frame that becomes likely is now requested again, which raises its class: 2.9 and 2.4 s.

With a paused node, numbered frames started after 3.0 s instead of 1.3 s. Prefetching waited 5 s for a silent node, and filled its window with those requests.
Suspecting it as early as a read does gave 2.7 and 5.0 s for likely requests alone, and 1.7 and 3.2 s for all of them together with the promotion. The slower run pauses another node, and was not traced.

## Launch
All clients asked one node for an extent. `bench launch`, with 8 nodes:

| | Busiest node's bytes to the mean | Node CPU seconds per client: cold, site-cached |
|---|---|---|
| One node per extent, 24 clients | 1.38, 1.41 | 0.52, 0.33 |
| Each further 12 reads of a MiB go to another node, 32 clients | 1.18, 1.18 | 0.52, 0.36 |

Choosing among an extent's three nodes by the client's ID was rejected: three of 40 nodes are too few, and each would fetch the extent over the WAN.
A hint in the reply would come too late, because read-ahead asks for a whole extent at once. So the node redirects, which costs one round trip on the LAN.

The target of 0.2 CPU seconds per client is missed. In a profile of the site-cached launch, 37% is encrypting and writing to sockets, 18% the
shards' replies, of which more than half is copying small files into messages, and 14% reading and verifying extents.
With 64 clients on 32 idle cores, one run gave 0.84 and 0.52 CPU seconds per client, and 1.15 and 1.13 for the bytes of the busiest node.

Encoding the replies into pooled buffers and sending popular blocks without a copy gained little: 0.70 to 0.69 cold and 0.59 to 0.55 from the cache, in one run each with 64 clients on 32 cores.
The profile of the site-cached launch is now flat. With 32 clients on five cores, of 0.36 s:

| Share | Work |
|---|---|
| 19% | TLS records, half of it AES-GCM and the rest its two copies |
| 13% | Writes to sockets, half of it the kernel's allocation of pages |
| 14% | Context switches |
| 8% | Handshakes, since a client dials each lane at its first use |
| 7% | Reading and verifying the cache |

The first two are 0.12 s by themselves. The target would need the kernel's TLS with `sendfile`, which crypto/tls does not offer, and fewer connections.
