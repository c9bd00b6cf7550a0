# Transport: framed TLS instead of gRPC

## Problem
Every uncached file operation is at least one LAN round trip, every extent crosses the LAN several
times, and one node holds about 740 mostly idle connections. A paused peer has to be noticed in about
a second.

## gRPC against framed TLS
Two processes on loopback, one TLS 1.3 connection with the same certificates, gRPC 1.86 with its
default codec and 16 MiB windows. The two ran alternately for 1 s per cell on a shared 32-core VM.
Ranges cover three runs at a load average of about 10, and in brackets four runs at about 40.

| | Framed | gRPC |
|---|---|---|
| p50 of a 64 B call, µs | 143–172 (98–189) | 266–378 (210–396) |
| Calls/s, 64 in flight | 131k–166k (65k–93k) | 31k–41k (16k–32k) |
| Echoed one-way messages/s, 64 in flight (gRPC: one stream) | 218k–312k (183k–272k) | 79k–102k (88k–101k) |
| 1 MiB responses, 4 in flight, MiB/s | 1,171–1,358 (860–1,213) | 615–688 (418–600) |

Framed TLS won every pair of runs. gRPC's messages include protobuf encoding of one bytes field, and
the framed ones do not.

In the bulk profile, AES-GCM is 46% of the CPU, system calls 33% and copying 10%. One connection
has one encrypting and one decrypting goroutine, so more than about 1.3 GB/s needs more lanes.

## What each part gains by itself
Four alternating runs at a load average of about 40, each with one part changed:

| Variant | p50, µs | Messages/s | MiB/s |
|---|---|---|---|
| As committed | 98–189 | 183k–272k | 860–1,213 |
| Never write from the sender's goroutine | 108–216 | 258k–297k | 873–1,036 |
| Always write from it when the connection is idle | 70–221 | 57k–70k | 847–1,032 |
| No buffer under TLS (a system call per 16 KiB record) | 85–261 | 166k–293k | 704–793 |

- The buffer under TLS gains 8% to 72% in bulk, comparing within a run.
- The direct write is meant to save one goroutine switch per message. These runs are too noisy to show
  it: it won two of four. An earlier, quieter, non-alternating pair gave 143–172 µs with it and 181–204 µs
  without. Measure it again on an idle machine before relying on it.
- Wrong guess: the first version wrote directly whenever any *frame* had arrived since the last write.
  A batch of 64 requests then caused 64 system calls, and `BenchmarkMessageEcho` took 10.8 µs per message.
  Allowing one direct write per *read system call* gave 2.3–2.5 µs.

## Idle cost
An end of a connection that has carried 1 MiB keeps 57 KiB (`BenchmarkIdleMemory`), so 740 keep 41 MiB.
Our own buffers are pooled and held only while they contain data; crypto/tls keeps its input buffer.

## Liveness
These options were weighed and not measured.
- TCP keepalive and `TCP_USER_TIMEOUT` cannot see a paused process, whose kernel still acknowledges.
- Fixed pings cost 740 × 2 messages per interval, and a ping waits behind a 16 MiB frame.
- Chosen: any received bytes answer any sent frame, and a receiver that has sent nothing for 400 ms sends
  an ack. Pings go out only while calls are pending, or after 10 s. One timer per process scans all
  connections, and timeouts count its ticks, so a starved process does not close healthy connections.

## Backpressure
Blocking the reader when too many handlers run would also block cancellations and responses, and could
deadlock two nodes that call each other. So the caller waits for a window and the callee only checks it.
