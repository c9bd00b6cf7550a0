# Bounds on decoding

**Problem.** vtprotobuf's generated decoders check neither depth nor memory. `MoveRecord.before_loan` had the type `MoveRecord`, and a
mount's message is decoded before it is authorised, so about 20 MB of nested records overflowed the stack of a node, which is fatal.
Separately, two bytes encode an empty element, and an empty `Inode` takes hundreds, so one message of 32 MiB could take gigabytes.

**Depth.** Options:

| Option | Result |
|---|---|
| `proto.Unmarshal`, which has a limit | Copies all bytes, and uses tables instead of generated code. Not measured; it would not bound memory either. |
| A second message type without the field | The same encoding, but a record with two loans in a row would lose a level at its next encoding unless unknown fields were kept. |
| `bytes`, decoded at the end of a loan | Chosen. The encoding is identical, so rows and logs of format 2 need no migration. |

`TestNoMessageTypeContainsItself` keeps the kind away. Unknown groups were suspected too, and are harmless: the generated code skips them in a loop,
and `protowire` stops at 10,000 levels.

**Memory.** A limit per repeated field would need a decision for each of them, and each new field would start without one. So `schema.Scan` walks
the bytes with the descriptors and adds up struct sizes, and `schema.Decode` refuses more than 4 MiB plus 16 times the length. It is used wherever a mount
wrote the bytes: shard messages, admin and extent calls, working sets and manifests. Nodes trust each other with Raft and handoffs, so their messages are not scanned.
The largest commit, with the shortest possible slices, passes.

The scan also finds unknown fields. The generated code keeps them, so a mount could have stored one in a row before a later format gave it a meaning. They are discarded.

The first version trusted that both parsers see the same fields. `FuzzDecode` refuted that in 37 s: the generated code reads a packed element past the end of its field,
and continues from there, so a message could hide anything from the scan. The scan now checks each packed element and each wire type.

**Fuzzing.** Fifteen targets ran for 20 to 390 s each on two or three cores, about 20 minutes in all, and found nothing else. That is little for `FuzzShardReceive`,
whose 17,000 runs of 400 messages still found new paths at the end. `-fuzzminimizetime 1x` keeps a short run from spending its time on minimising.

**Cost.** `BenchmarkDecodeRead`, three runs each: 412, 475 and 464 ns without the scan, 595, 732 and 627 ns with it. That is once per request of a mount.

**What remains.** A manifest of 48 KiB can decompress to 1.5 GiB in the mount or `fsck` that reads it; nodes never decompress one. A limit on the ratio would
refuse real trees whose files share large extended attributes, and stored trees must open.
