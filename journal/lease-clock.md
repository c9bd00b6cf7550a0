# The clock of leases

## Problem

Leases allow the clocks of two machines to differ in rate by 2%, and used `CLOCK_BOOTTIME`. A time daemon slews that
clock: chrony by up to 8.3% by default, and `adjtimex` permits 10%. A slow holder and a fast grantor then disagree by half
a second about a lease of 3 s, and by 75 ms about Raft's lease, whose margin is 50 ms.

## Options

| Option | Result |
|---|---|
| Margins of 20% | Not built. The grantor's wait of 3.6 s does not fit into the 5 s of a refusal. A holder's lease of 2.5 s shrinks again for each level of nesting. |
| Read the slew with `adjtimex`, and refuse to run | Not built. A daemon slews after each boot, and changes its rate at any time. |
| `CLOCK_MONOTONIC_RAW` | No daemon changes it, but it stops during a suspend. |
| That plus `CLOCK_BOOTTIME` minus `CLOCK_MONOTONIC`, with a suspend detected from Go's wall clock | 393 ns a reading, against 342 ns before. Both are one system call. |
| **The same, read once a millisecond and extrapolated with Go's clocks** | 69 ns. A slew adds an error of at most 0.1 ms, which does not accumulate. |

No lease constant has changed. Go's timers and the kernel's dentry and attribute timeouts still run on the slewed clock,
so one that must end before a lease is shortened by 10% (`clock.GetTimerDuration`).

## A hypervisor's pause is not solved

QEMU saves the guest's clock when it stops a machine and sets it back when it resumes (`kvmclock_vm_state_change` in
`hw/i386/kvm/clock.c`). All clocks of the guest derive from that one. Up to the first message that arrives, a guest that was
paused is therefore in exactly the state of one that was not, and only a round trip for every read could tell them apart.

| Option | Why not |
|---|---|
| Count a forward step of the wall clock as elapsed time | A grantor would end leases early at any other step. For holders alone it is safe, but a daemon steps seconds after the resume, when a heartbeat has long revealed the pause. |
| Read the host's clock through `ptp_kvm` | It is the host's wall clock, needs a module and a device, and exists only on KVM. Not tried. |
| KVM's flag `PVCLOCK_GUEST_STOPPED` | QEMU sets it on resume, but the guest kernel clears it at its next reading of that clock (`pvclock_clocksource_read`), and only resets its own watchdogs. No process is told. |
| The emulated real-time clock | It follows the host's wall clock, in whole seconds, and only root can read it. The Firecracker guests used here have neither it, nor `ptp_kvm`, nor `vmclock`. |

Even a signal that a process could read would not close the gap. The kernel answers from its names, attributes and pages without running the mount, and applications resume in the same
instant as the mount does. Their first calls come before any check. A paused process is different, because there the kernel's own clock ends the timeouts.

So consider two runs that are equal up to the pause: one without it, and one in which the lease expires meanwhile and another site writes. The guest's memory and clocks are the same in both
when the next read begins. Any system that answers that read without a message answers the same in both, and is stale in the second. One that always asks has no read leases.
The alternative is an owner that never lets a lease expire, and then one dead machine blocks all writers.

Writes are unaffected, because they are fenced in the log. docs/guarantees.md states the assumption.
