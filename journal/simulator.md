# Simulator and WAN emulator

## Problem
Every figure and fault test depends on the emulated WAN, so it must be accurate, cheap, and no kinder
than a real link. The launcher must leave nothing behind, whichever of its processes is killed.

## The emulator is a TCP proxy
netem in network namespaces would give real loss and congestion control, but needs root, and the
demo must run for ordinary users. It was not tried. The proxy needs only different addresses in each
site's cluster file, so nodes contain no simulation code.

The proxy that measured the peer systems lets a connection reserve the link 3 ms ahead. That is
nearly fair queueing: a bulk sender cannot delay a heartbeat, so a gateway without pacing would look
correct. This emulator has one 50 ms FIFO per direction. The 50 ms is a choice, not a measurement.
Like that proxy it has no per-connection window, so the peers' figures stay comparable; on a real
link Linux's default 4 MB send buffer limits one connection, and only separate machines will show it.

LAN traffic bypasses the emulator unless `--lan-faults` is given. Isolating one process needs a route per process
and node, each a listening socket, and every LAN message then pays for the proxy. That cost was not measured.

During a cut, bytes stall and are retransmitted after the heal, even if the sender has since closed
the connection, as with TCP. So old messages do arrive late. A connection attempt that is abandoned
during the cut is discarded; otherwise redials would exhaust the emulator's descriptors.

Measured on a 32-core VM with a load average of 3 to 4, three runs each:

| | Result |
|---|---|
| Round trip on a 40 ms link | 41.48, 41.51, 41.51 ms |
| Each of four full 1 Gbit/s links at 150 ms | 999.6, 993.0, 994.5 Mbit/s |
| Cores, including the benchmark's senders and receivers | 0.94, 0.96, 1.03 |

The extra 1.5 ms is probably the 1 ms resolution of Go's timers in each direction, plus loopback. It
counts against roamfs, so it is not compensated.

## Cleanup uses the kernel, not PID files
- Children have a parent-death signal, so a killed supervisor takes them along.
- They inherit the supervisor's flock, so "the lock is free" means "all have exited".
- `sim down` finds the supervisor with SO_PEERCRED on the control socket, which works while it is
  stopped and cannot name a recycled PID.
- The supervisor stops when its standard input ends, unless it was detached. So SIGKILL of
  `sim up`, `demo` or a test binary still gives an orderly shutdown.

## Addresses
Asking the kernel for free ports and handing them to nodes would race: an outgoing connection can
take the port of a killed node before its restart. Each simulation reserves a random 127.N.0.0/16
and one port below the ephemeral range by listening on 127.N.0.1, and each node gets its own address.

With stub programs in place of nodes and mounts, the launcher starts 6 sites of 40 in 0.4 s and
stops them in 0.1 s.
