# 605: repeated requests congested a slow link

**Found by** the independent tester of mobility (a model). At 20 Mbit/s, 21 of 188 MiB on the link were useful, and reads took over 60 s.

**Cause.** A shard repeats a request every 0.8 s, the owner answers each copy, and the gateway queued every reply.

**Fix.** Copies of one request, and replies to them with one code, have the same key in the gateway's envelope. A queue drops a message whose key it already holds, also at a third site that relays it.
To the protocol that is the loss of one copy.

**Wrong guess.** That this was all. The useful share rose to 154 of 184 MiB, but the slowest read still took 54.9 s. By reading, it had two more causes:
- The first lookup in a directory brought 1.2 MB of its files, for the link's rate before the script lowered it. Such a reply now brings at most 192 KiB.
- A reply above 256 KiB got a 32nd of the link while short ones kept coming. After 16 have overtaken it, it gets half.

The minute after which a wait for a transfer is refused stays. Without it, a pointer to a transfer that never comes would hang a call for good.

**Cost.** 8 more bytes per frame. On a fast link, the first miss in a directory brings fewer of its files; the scene load was not measured again.

**Tests.** `TestQueueHoldsOneCopyOfARepeatedMessage`, `TestStreamOfShortTransfersDoesNotStarveALongOne`; both scripts of 605.
