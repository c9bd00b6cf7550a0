# Bug 619: a buffered create took a mount's path to its own site's files

**Found by** the independent tester of the core (a model). A process was writing small files into a remote directory when a cut began. Until the heal, its mount was refused every path through that directory.

**Cause.** Each read of the directory first committed the buffered creates, and returned their refusal without asking the path pin.

**Fix.** After that refusal the read goes on, and accepts a pin's answer, as the site's other mounts do.

**A loss that the test then showed.** Just after the heal, the mount discarded the create and its bytes with `EIO`, although nobody had fenced it. It had checked its write lease on the directory with a read that the pin still answered,
and a pin names no writer. That check now asks the owner, and is refused while only a pin answers.

**Tests.** `TestRefusedCreateKeepsThePathToOwnFiles` fails without either change. `history/buffered_create_takes_path_in_cut`.
