# Earlier figures

These figures are for commits up to `b8319d9`, except those [from here on](#after-b8319d9). [docs/benchmarks.md](../docs/benchmarks.md) has the current ones.

Each target stands beside its roofline, the best peer and `baseline` (`60217f8`), the first commit that did
the whole job. [scale.md](../docs/scale.md) has the figures for many clients and nodes.

## Method

- Figures are for commit `db84fa4` with default settings and TLS, unless a section names another.
- The machine is an otherwise idle VM with 32 AMD EPYC cores, 128 GiB, Linux 7.3 and one ext4 virtual
  disk. All nodes, mounts and replicas share those cores and that disk. A **shared** VM is of the same kind,
  with other work on it.
- The WAN is the [simulator](../docs/simulator.md)'s emulator, at 150 ms and 1 Gbit/s unless stated. It has no
  packet loss or slow start. No figure here is from a real WAN.
- The workloads are [shotbench](../cmd/shotbench/README.md)'s: 16 threads and a shot of 5,002 files and
  about 670 MB. Every byte read is verified. A cold read has empty caches at the reader and warm ones at the owner.
- `6.31 (6.12–6.35)` is the median and the range of three runs, each with another seed. In the sections, a figure
  without a range is one run. None was discarded. The first run on a new VM is often the slowest.
- † marks a figure from the [peers across the WAN](../docs/benchmarks.md#peers-across-the-wan), which did not run beside roamfs.

## Summary

Each row is for the commit of its section.

| Work | Target | Roofline | Best peer | `baseline` | roamfs | Result |
|---|---|---|---|---|---|---|
| Cold remote `read` | 1.25x the roofline; 1.1 WAN bytes per byte | 5.97 s | 201 s†; 62 s† after a listing | 7.81 s | 6.28 s, 1.05x; 1.01 | met |
| The same at 40 ms, at 100 Mbit/s, and ten times larger | the same | 5.5, 53.8, 54.6 s | not run | not run | 1.02x, 1.04x, 1.02x; at most 1.05 | met |
| One thread reads 5,000 of 100,000 remote tiny files | 10 s | 0.64 s | not run | 23.6 s | 5.1 s | met |
| Second mount at the new site | 1.2x a local cold read; no file bytes on the WAN | 1x | as slow as the first† | 0.89x | 1.00x; under 50 kB | met |
| A tenth of the directories, or 3% of each large file | WAN bytes within 3x the bytes read + 64 MiB | 1x | not run | 108% to 733% of the limit | 44% to 80% of the limit | met |
| Reads after the move | p99 within 1.1x of a shot born there | 1x | not comparable | 0.86x (`read`), 1.15x (`hot`) | 0.92x, 0.70x | met |
| Saves after the move | the same | 1x | 485 ms† per save | 1.02x | 1.03x | met; **missed** in one run (1.17x) |
| Other work beside a move | p99 within 1.5x of idle; remote read in 170 ms | 1x; 150 ms | not run | not run | saves 1.3x, reads 1.65x and 1.9x; 164 ms | met for saves and the remote read; **missed** for local reads (up to 1.93x) |
| `hot` | 2x the stale-cache peer | 160,000/s | 83,000/s with stale caches; 27,000/s by default | 210,000/s | 141,000/s, 1.7x | **missed** |
| Local cold `read` | 2x the best peer | 0.16 s | 1.38 s | 0.74 s | 0.44 s, 3.2x | met |
| Local `generate`, durable on close | the same | 0.7 s | 8.37 s | 2.87 s | 2.64 s, 3.2x | met |
| Local `save` | the same | 0.6 ms each | 989/s without fsync | 1,582/s | 2,097/s, 2.1x | met |
| `stream` write | 2x the best peer, or 80% of the roofline | 1,030 MiB/s | 498 MiB/s | 725 MiB/s | 786 MiB/s, 1.6x, 76% | **missed** |
| `stream` read | the same | up to 1,715 MiB/s | 819 MiB/s | 906 MiB/s | 1,286 MiB/s, 1.6x, 75% | **missed** |
| 500 writers and 100 readers in one directory | creates within 2x of the rate without readers | 1x | not run | not run | 1.23x | met |
| A node is killed at peak load | no error; longest stall 1.5 s | not computed | not run | not run | no error; at worst 0.81 s | met |
| `ping-pong` | migration under 1% of the link | 0% | not run | not run | under 0.001% | met |
| `pointer-storm` | repair in 5 s and 10,000 messages; unrelated p99 within 2x | not computed | not run | not run | 2.9 s, 1,525; 1.2x and 1.3x | met; **missed** in one run (2.08x) |
| `split-ownership` | one owner each; 90% usable; all serve 2 s after the heal | not computed | not run | not run | one owner; at least 92.3%; at most 1.3 s | met |

## Rooflines

They were measured earlier than the figures above, on VMs of the same kind.

| Work | Limit | Source |
|---|---|---|
| Remote cold read | bytes / bandwidth + 4 RTT | The round trips are an allowance for the path walk, so a shallow tree can come in just under it. |
| `hot` | 160,000 (128,000–193,000)/s | A minimal FUSE server with direct handles and all files in memory ([journal](direct-reads.md)). The page cache, which `baseline` uses, can exceed it. |
| Local cold `read` | 0.16 (0.13–0.17) s | The same server. |
| `stream` read | 1,419 (1,384–1,715) MiB/s | The same server. The summary uses its best run. |
| `generate`, `stream` write | about 1,030 MiB/s | The disk takes 3,027 to 3,169 MiB/s, and holds all three replicas ([journal](write-path.md)). |
| `save` | 0.6 ms each | Two serial fsyncs. One thread takes 4 ms, so the disk is not the limit ([journal](commit-latency.md)). |

## Handover

    roamfs bench handover --seed 141 [--program BASELINE]      # also seeds 142 and 143

Commit `101d2a8`, with six sites. Vancouver writes the shot and Tokyo takes it over. The two commits ran alternately.

| Phase | `baseline` | roamfs |
|---|---|---|
| Cold `read` at Tokyo, s | 7.81 (7.57–8.21) | 6.28 (6.17–6.60) |
| The same, over the roofline | 1.31 (1.24–1.38) | 1.05 (1.01–1.11) |
| WAN bytes per byte read | 1.00 | 1.01 |
| Cold `read` on a second mount, s | 0.61 (0.57–1.04) | 0.41 (0.37–0.43) |
| The same, over a local cold `read` | 0.89 (0.88–1.07) | 1.00 in each run |
| WAN traffic meanwhile, kB | under 50 | under 50 |
| First read until Tokyo owns every byte, s | 19.8 (19.3–19.9) | 19.7 (18.5–19.9) |
| Warm `read`, over that of a shot born there | 0.93 (0.88–0.94) | 1.01 (0.95–1.10) |
| `hot` after the move, thousands/s | 198 (146–205) | 135 (129–137) |
| `save` after the move, per second | 1,561 (1,132–1,667) | 1,923 (1,781–2,016) |
| p99 over a shot born there: warm `read` | 0.86 (0.83–0.90) | 0.92 (0.90–1.02) |
| `hot` | 1.15 (1.02–1.19) | 0.70 (0.66–0.82) |
| `save` | 1.02 (0.92–1.15) | 1.03 (0.97–1.17) |

## Other links and sizes

    roamfs sim up --detach --sites 2
    roamfs sim link vancouver tokyo --rtt 40ms --mbit 1000
    shotbench generate .roamfs-sim/mnt/vancouver-1/shot --seed 51 --files 5000
    shotbench read .roamfs-sim/mnt/tokyo-1/shot --seed 51 --files 5000
    roamfs sim status --json      # before and after the read, for the link's bytes

The 40 ms runs overlapped the large shot's run. The three at 100 Mbit/s ran at once, beside `bench shapes`.

| Link and shot | Cold `read`, s | Roofline, s | Ratio | WAN bytes per byte |
|---|---|---|---|---|
| 40 ms, 1 Gbit/s | 5.59 (5.51–5.65) | 5.44–5.54 | 1.01–1.02 | 1.01 |
| 150 ms, 100 Mbit/s | 56.1 (55.7–57.0) | 53.4–54.4 | 1.04–1.05 | 1.04–1.05 |
| 150 ms, 1 Gbit/s; 62,002 files, 6.75 GB | 55.6 | 54.6 | 1.02 | 1.005 |

## Other shapes

    roamfs bench shapes --seed 51 [--program BASELINE]

One cold remote read each. `bench shapes --help` describes the cases. The prefetcher was tuned on these
shapes, with other seeds. The first cases of roamfs shared the VM with three other clusters; `baseline` ran alone.

| Case | Roofline, s | `baseline`, s | roamfs, s | Read, MB | `baseline` WAN, MB | roamfs WAN, MB | Limit, MB |
|---|---|---|---|---|---|---|---|
| `scatter`: 5,000 of 100,000 tiny files | 0.64 | 23.56 | 5.14 (4.96–5.16) | 4.9 | 104 | 110 | |
| `tenth` of the directories | 1.21 | 2.48 | 2.06 | 76.2 | 362 | 237 | 296 |
| `heads`: the first 3% of each file | 1.15 | 2.10 | 2.03 | 69.2 | 297 | 205 | 275 |
| `tiles`: a random 3% of each file | 1.10 | 14.18 | 14.46 | 62.2 | 1,858 | 111 | 254 |
| `deep` tree | 7.40 | 11.29 | 7.64 | 850 | 858 | 853 | |
| `wide` tree | 7.47 | 7.88 | 8.03 | 859 | 863 | 864 | |
| `flat`: 20,000 files in one directory | 4.89 | not run | 5.75 | 536 | not run | 554 | |
| `frames` in order | 6.48 | 6.37 | 6.37 | 735 | 737 | 737 | |
| One `huge` file | 9.19 | 9.11 | 9.13 | 1,074 | 1,077 | 1,077 | |
| `mmap` | 6.78 | 7.64 | 7.37 | 773 | 776 | 776 | |
| A library that is `published` to while all sites read it | 0.61 | 26.74 | 4.05 | 1.5 | 2,722 | 31 | |

`scatter` is for `1218a30`, alone on the VM, with seeds 81 to 83. It gets its time by fetching the whole library. That design
needs about 3.6 s: five round trips to recognise the pattern, 0.9 s of the link, and 2 s for one thread's FUSE requests.
Nodes that have other work throttle the transfer. With the throttle always on, at `905078b`, it took 6.74 (5.57–6.91) s
([journal](prefetch.md)).

Random tiles cannot be predicted, so each costs a round trip.

## Local work beside the peers

All six ran in turn on one VM, three times, each with new servers. roamfs ran as
`sim up --sites 2 --mounts-per-site 2`. After one unmeasured second of `save`, one mount ran the first
three rows, and a second mount the others. `save` and `hot` had `--duration 3s`. No step had an error.

| `shotbench` | JuiceFS | JuiceFS, one-hour caches | SeaweedFS | CephFS | `baseline` | roamfs |
|---|---|---|---|---|---|---|
| `generate`, s | 14.3 (12.8–14.9) | 12.7 (11.3–14.6) | 15.2 (15.0–15.6) | 8.37 (7.81–8.88) | 2.87 (2.86–3.11) | 2.64 (2.62–2.67) |
| `save`, per second | 625 (605–663) | 653 (580–747) | 989 (903–994) | 472 (461–514) | 1,582 (1,563–1,587) | 2,097 (2,003–2,101) |
| `stream`, MiB/s | 456 (425–469) | 436 (414–501) | 498 (357–549) | 301 (281–315) | 725 (658–750) | 786 (710–838) |
| Cold `read`, s | 1.38 (1.35–1.56) | 1.38 (1.32–1.51) | 2.65 (2.24–3.55) | 6.19 (5.53–6.80) | 0.74 (0.73–0.76) | 0.44 (0.40–0.68) |
| Warm `read`, s | 0.26 (0.24–0.30) | 0.11 (0.10–0.12) | 2.47 (2.33–2.80) | 2.24 (1.99–2.27) | 0.07 (0.07–0.08) | 0.10 (0.09–0.12) |
| `hot`, thousands/s | 27 (24–28) | 83 (76–86) | 6.8 (6.6–7.0) | 2.2 (2.1–2.4) | 210 (210–217) | 141 (138–159) |
| `stream --read`, MiB/s | 819 (777–824) | 800 (348–890) | 469 (327–513) | 354 (338–406) | 906 (871–941) | 1,286 (1,237–1,462) |

In the same rounds, `stream` directly on ext4 wrote 1,307 (1,241–1,344) MiB/s. Three at once, as for three
replicas, wrote 741 to 843 MiB/s each.

The same steps at `101d2a8`, without the peers:

| `generate`, s | `save`/s | `stream`, MiB/s | Cold `read`, s | `hot`, thousands/s | `stream --read`, MiB/s |
|---|---|---|---|---|---|
| 2.58 (2.52–2.73) | 2,060 (1,707–2,211) | 773 (767–811) | 0.41 (0.39–0.45) | 145 (118–155) | 1,200 (1,080–1,233) |

**Warm reads are slower than at `baseline`.** It served `read` from the kernel's page cache, where a read
that races with a change of the file's size can return zeros. Default mounts bypass that cache.
`mount --cached-reads` restores its speed, and that race ([journal](kernel-cache.md)). With it, `hot` did
264 (248–301) thousand a second at `c2a8c60`.

| System | Servers | Copies | Servers sync a save |
|---|---|---|---|
| JuiceFS 1.4.1 | Redis 7.0.15 with `appendfsync always`, MinIO with one drive | 1 | yes |
| SeaweedFS 4.18 | 1 master, 3 volume servers with replication 002, 1 filer on LevelDB | 3 of data, 1 of metadata | no |
| CephFS 16.2.15, `ceph-fuse` | 1 monitor, 1 MDS, 3 BlueStore OSDs on sparse files | 3 | yes |
| roamfs | 3 nodes, 16 shards | 3 | yes |

Mount options are the defaults. "One-hour caches" sets JuiceFS's attribute, entry, directory entry, negative entry and
open caches to `1h`, with `--buffer-size 1024`. It then returned stale results in every round of `shotbench coherence`.

## Standard programs

    roamfs bench tools find ls git move rm --sites 2 --seed 21
    roamfs bench tools cp tar --sites 2 --seed 21

100,000 files of up to 16 KiB in 1,000 leaf directories. Both commands ran at once on a **shared** VM, at a load
average of 25 to 144. At the remote site, only `find` starts with a cold site cache.

| Seconds | `find` | `ls -lR` | `git status` | `roamfs move --wait` | `cp -a` | `tar x` | `rm -r` |
|---|---|---|---|---|---|---|---|
| At the owner's site | 1.8 | 8.0 | 2.4 | 12.1 | 434 | 414 | 268 |
| Remote | 1.0 | 7.8 | 2.1 | 16.0 | 475 | 415 | 296 |

One thread's durable changes took 3 to 5 ms for each file there, at either site ([journal](remote-tools.md)).

## Contention and faults

`shared-directory` is for `905078b` with seeds 61 to 63, `node-kill` for `101d2a8`, and `move-interference` for `1218a30` with seeds 91 to 93.

| `roamfs bench` | Figure | Measured |
|---|---|---|
| `shared-directory` | Creates a second, alone and with 100 readers | 4,131 (3,817–4,766) and 3,698 (3,360–3,738) |
| | Local readers' median and p99, ms | 15 (14–17) and 58 (55–88) |
| | Remote readers' median and p99, ms | 642 (641–647) and 921 (914–923) |
| `node-kill` | Longest operation in each of three kills, ms; no error | 713 (651–807) |
| `move-interference` | p99 over idle: saves at the source | 1.27 (1.16–1.46) |
| | Saves at the destination | 1.35 (1.30–1.48) |
| | Reads at the source | **1.90** (1.55–1.93) |
| | Reads at the destination | **1.65** (1.31–1.72) |
| | p99 of a small remote read, ms (idle: 154) | 164 (164–168) |

The shared directory gets no lease as a whole, so each new name costs a remote reader a round trip. A reader's operation resolves two
([journal](path-leases.md)).

The moves averaged 599 to 639 Mbit/s, including their start and
their end. Both sites share the machine's disk and cores. The local reads are cached, and their p99 rises from about 1.2 to 1.9 ms.
During the same moves, the p99 of that workload rose 1.52x (1.16–1.62) on plain ext4, and 1.52x (1.21–1.52) on an unrelated cluster.

## Failure scenarios

### `roamfs bench ping-pong`

Two sites read and save the same 50,000 files, at once and in turns of 1 to 60 s. One run at `101d2a8`, on 10 cores of a
**shared** VM ([journal](placement.md)).

| Over 120 s | Default, settled | Move on every access |
|---|---|---|
| Handoffs | 2 | 112,791 |
| Migration's share of the link (required: under 1%) | under 0.001% | 6.7% |
| All traffic | 5.0% | 18.7% |
| Median latency while both sites work at once | 0.6 and 0.7 ms | 41 and 62 ms |
| Refused or wrong operations | 0 | 0 |
| The remaining site owns everything after | 20 to 98 s, by turn length | |

With the default policy, both sites completed all their operations. In the 120 s before it settled, migration used 3.0% of the link.

### `roamfs bench pointer-storm`

201,003 pointers go stale behind a partition, which heals under load. Three runs at `101d2a8`
([journal](pointer-repair.md)).

| Required | Measured | Result |
|---|---|---|
| No `ENOENT` or wrong answer | none | met |
| At most two extra round trips | at most two extra one-way hops | met |
| Under 10,000 WAN messages repair all, within 5 s | 1,525 (1,319–1,783) in 2.87 s (2.85–2.91) | met |
| p99 of unrelated traffic within 2x | 1.21x (1.05–**2.08**) at Tokyo, 1.27x (1.02–1.87) at London | **missed** in one run |

The repair needs spare CPU time. With all sites on 6 cores of a shared VM (`a44a230`), it took 5.3 to 8.6 s, and that p99 rose up to 40x.

### `roamfs bench split-ownership`

A cut hits at least 3,000 handoffs. Commit `101d2a8` ([journal](release-window.md)).

| Round | Handoffs in flight | Usable (required: 90%) | Slowest refusal, s (5) | All serve after the heal, s (2) |
|---|---|---|---|---|
| `link`: one link down | 4,376 | all, through the relay | none | 0.50 |
| `site`: the destination is cut off | 4,384 | 94.1% | 3.2 | 1.09 |
| `sources`: the same with five sources | 5,018 | 97.2% | 3.4 | 1.03 |
| `destinations`: the source of five is cut off | 4,988 | 97.8% | 3.4 | 1.03 |
| `staging` | 3,067 held | all | 3.0 | 1.01 |
| `staged` | 3,067 held | all | 2.0 | 0.82 |
| `recalling` | 4,018 held of 52,550 | all | 3.1 | 1.08 |
| `released` | 3,950 held of 51,495 | 92.3% | 3.1 | 1.30 |
| `installed` | 3,644 held of 51,557 | all | 3.1 | 1.09 |

In every round, `fsck` found exactly one owner for each fragment during the cut and after it, and no write was lost.
The usable share depends on the moment of the cut: three more runs of `sources` had 96.4 to 97.0%.

## `pointer-storm` at `3fcbd97`

Three runs on 32 cores, alternating with `b8319d9`: 313 to 521 messages repaired 201,003 pointers in 3.0 to 3.1 s. The p99 of unrelated traffic rose 8.28x (on a busy host), 1.31x and 3.44x
at Tokyo, and 2.92x, 1.66x and 2.50x at London.

## After `b8319d9`

The VM was of the same kind, with Linux 6.18. roamfs ran alone. `b8319d9` mostly waits for round trips, so three to five of its
clusters ran at once. That inflated its CPU-bound figures: a load from the local disk took 1.1 to 1.5 s there, against 0.8 to 0.9 s.

### Loading a scene

    tools/scenebench/run.py scene software --program roamfs --environment ENVIRONMENT --seed 301      # also 302 and 303

Commit `0e41acf`. [scenebench](../tools/scenebench/README.md) describes the cases. The OpenUSD shot opens about 2,330 files
of 379 MB, and reads 66 MB of them. The roofline of a cold case is the warm case. That of a warm case is the local disk.

| Case | Target | Roofline, s | `b8319d9`, s | roamfs, s | WAN MB, `b8319d9` and roamfs | Result |
|---|---|---|---|---|---|---|
| `scene_handover` | warm + 2 s; WAN bytes within 1.1x the opened files | 5.35 | 102.9 (101.8–103.0) | 6.20 (6.19–6.95) | 309, 213 | met: + 0.8 s, 0.56x |
| The same with `--texture-workers 1`; one run at `acf7510` | the same | 9.62 | not run | 10.8 | not run, 217 | met: + 1.2 s |
| `scene_unseen` | warm + 7 s; 3x | 5.35 | 84.6 (84.5–85.1) | 8.01 (7.70–8.10) | 232, 585 | met: + 2.7 s, 1.6x |
| `scene_sibling` | warm + 2 s | 5.35 | 28.5 (28.1–31.0) | 7.22 (6.80–7.47) | 92, 391 | met: + 1.9 s |
| `scene_second_mount` | warm + 0.5 s; no file bytes | 5.35 | 9.21 (8.24–9.54) | 5.36 (4.59–5.62) | 8.0, 0.6 | met; a warm load has 0.5 MB |
| `scene_warm` | 4.5x the local disk | 0.82 (0.80–0.90) | 7.55 (6.11–8.08) | 5.35 (5.30–5.87) | 40, 0.5 | **missed**: 6.5x |
| `import_handover` | warm + 3 s | 0.74 | 90.9 (90.8–92.0) | 3.21 (3.10–3.22) | 264, 230 | met: + 2.5 s |
| `import_unseen` | warm + 12 s | 0.74 | 79.5 (77.3–80.5) | 8.92 (8.77–9.10) | 255, 919 | met: + 8.2 s |
| `import_warm` | none | 0.30 (0.30–0.32) | 0.79 (0.79–1.86) | 0.74 (0.68–0.77) | 0.2, 6.8 | |

The handover spends 3.7 s of its 6.2 s in resolving UDIM texture paths. With one texture worker, `scene_unseen`
took 17.6 s and `scene_sibling` 13.7 s, which is 8.0 and 4.1 s more than the warm load.

### Sealed trees

    tools/scenebench/run.py sealed --program roamfs --environment ENVIRONMENT --seed 321

Commit `fd91346`, one run, which was stopped after the first of the scene's three warm rounds. The import's range is that of
its three rounds. `b8319d9` cannot seal.

| Case | Target | Roofline, s | roamfs, s | Result |
|---|---|---|---|---|
| `sealed_scene_warm` | 1.3x the local disk | 0.91 | 1.35 | **missed**: 1.5x |
| `sealed_import_warm` | the same | 0.33 (0.32–0.34) | 0.50 (0.47–0.52) | **missed**: 1.5x |
| `sealed_import_unseen` | the tree's transfer time + 3 s | about 17, for 2.1 GB | 10.7, with 1,023 MB of WAN traffic | met |

## Format version 2

The method is that of [docs/benchmarks.md](../docs/benchmarks.md#method).

### Scenes of format version 2

    tools/scenebench/run.py scene software --program roamfs --environment ENVIRONMENT --seed 401      # also 402 and 403

Commit `9555a0f`, alternately with `b8319d9`. [scenebench](../tools/scenebench/README.md) describes the cases. The OpenUSD shot opens about 2,320 files
of 311 to 394 MB, and reads 63 MB of them. The roofline of a cold case is the warm case. That of a warm case is the local disk.
A result is the median of the differences or ratios within each run. Every load had the local disk's checksum.

| Case | Target | Roofline, s | `b8319d9`, s | roamfs, s | WAN MB, `b8319d9` and roamfs | Result |
|---|---|---|---|---|---|---|
| `scene_handover` | warm + 2 s; WAN bytes within 1.1x the opened files | 2.75 | 97.4 (96.2–101.1) | 3.94 (3.62–4.03) | 316, 202 | met: + 1.2 s, 0.62x |
| `scene_unseen` | warm + 7 s; 3x | 2.75 | 81.4 (81.4–83.0) | 5.80 (5.46–6.43) | 226, 554 | met: + 3.0 s, 1.7x |
| `scene_sibling` | warm + 2 s | 2.75 | 26.1 (26.0–26.8) | 4.76 (4.67–4.78) | 87, 385 | **missed** in two runs of three: + 2.04 (1.89–2.30) s |
| `scene_second_mount` | warm + 0.5 s; no file bytes | 2.75 | 7.50 (7.49–8.39) | 2.88 (2.69–3.16) | 41, 0.4 | met: + 0.2 s; a warm load has 0.3 MB |
| `scene_warm` | 4.5x the local disk | 0.94 (0.85–1.03) | 6.08 (5.54–6.25) | 2.75 (2.46–2.79) | 52, 0.3 | met: 2.9x |
| `import_handover` | warm + 3 s | 1.00 | 90.0 (88.9–90.5) | 3.21 (2.96–3.48) | 265, 229 | met: + 2.2 s |
| `import_unseen` | warm + 12 s | 1.00 | 80.1 (77.9–80.6) | 8.86 (8.85–9.10) | 264, 882 | met: + 8.1 s |
| `import_warm` | none | 0.36 (0.33–0.36) | 0.86 (0.79–1.06) | 1.00 (0.77–1.00) | 8.9, 4.1 | **slower** than `b8319d9`, within its range |

Most of what the handover adds to the warm load is in opening the stage. Writing the library (`generate_library`) takes 37.0 (31.2–39.6) s,
which is **slower** than the 30.3 (29.5–34.2) s of `b8319d9`.

| Phase, s | Local disk | `scene_warm` | `scene_handover` | The same at `b8319d9` |
|---|---|---|---|---|
| Opening the stage | 0.40 | 0.40 | 1.28 | 3.48 |
| Reading attributes | 0.18 | 0.41 | 0.62 | 3.69 |
| Reading frame caches | 0.04 | 0.13 | 0.18 | 0.49 |
| Resolving UDIM texture paths | 0.18 | 1.23 | 1.28 | 3.94 |
| Reading texture tiles | 0.14 | 0.48 | 0.48 | 86.6 |

### Failure scenarios of format version 2

At full size, with each command's defaults, on idle VMs.

| `roamfs bench` | Commit, cores, runs | Measured | Result |
|---|---|---|---|
| `ping-pong` | `f9e50a2`, 8, one | Settled migration uses 0.05% of the link, against 7.4% when every access moves a file. No call fails. | met |
| `split-ownership` | `9555a0f`, 32, one | All 55 requirements of its nine rounds. In the round `released`, all files serve 1.43 s after the heal. | met |
| | `3fcbd97`, 8, three | That takes 1.80, 2.35 and 2.14 s. | **missed** twice: the limit is 2 s |
| `pointer-storm` | `9555a0f`, 32, three | 531 to 879 messages repair 201,003 pointers in 2.95 to 3.07 s. | met |
| | | The p99 of unrelated traffic rises 2.81x, 1.93x and 2.36x at Tokyo, to 27 to 37 ms, and 1.18x to 1.80x at London. On another VM, `b8319d9` had 0.86x, 2.59x and 1.17x at Tokyo. | **missed** twice: the limit is 2x |
| | `0a6d264`, 8, four | The repair takes 3.5 to 4.0 s, against 4.6 and 5.1 s at `b8319d9`. Storing has since been delayed by 0.6 s. | met |
| | | The machine is saturated, and that p99 rises to 0.5 to 0.7 s at Tokyo, against 0.2 s at `b8319d9`. | **missed** |

## Loading a scene at c6578083
Medians of seeds 7101 to 7103 on 32 idle cores, with the local disk at 0.85 s: handover 3.93 s and 208 MB, unseen 5.76 s and 556 MB, sibling 4.91 s and 375 MB,
second mount 3.01 s, warm 2.96 s. Writing the library took 34.5 s.

## Rendering and saving at full size

    tools/scenebench/run.py scene farm --program roamfs --environment ENVIRONMENT --seed 7101      # also 7102 and 7103

Commit `c6578083`, alternately with `10fae959`. Tokyo has loaded the shot before.
48 processes on two mounts at Tokyo load it, and render 192 frames into Vancouver's directory.
Every load had the local disk's checksum, and every frame the expected pixels.

| Seconds | Target | Roofline | `10fae959` | roamfs | Result |
|---|---|---|---|---|---|
| The whole job | none | 13.4 on the local disk | 29.3 (29.0–33.2) | 31.5 (31.1–31.7) | **slower** in two runs of three |
| A process's load of the shot, median | none | 2.09 on the local disk | 15.3 (15.3–21.2) | 18.7 (18.7–19.1) | **slower** in two runs of three |
| Writing a frame, p95 | 0.35 | 0.15 | 2.22 (0.26–2.57) | 0.33 (0.31–0.40) | met in two runs of three |
| Appending to a log, p95 | 0.5 | 0.15 | 0.25 (0.17–0.35) | 0.62 (0.27–0.68) | **missed** in two runs of three; **slower** in all |
| Listing the directory at Vancouver, p95 | 0.4 | 0.15 | 0.31 (0.23–0.40) | 0.35 (0.33–0.59) | met in two runs of three; **slower** in all |
| An artist's first save at Tokyo | two round trips | 0.29 | 0.51 (0.50–0.52) | 0.52 (0.50–0.56) | **missed** |
| The second save | local | not measured | 0.04 (0.04–0.05) | 0.03 (0.02–0.09) | met |
| `review_remote`: ffmpeg reads the 192 frames | local + 2.5 | 0.28 (0.26–0.30) | 1.77 (1.41–1.81) | 1.52 (1.07–1.79) | met |

The job moved 345 (164–379) MB over the WAN, against 407 (329–431) MB at `10fae959`.

## Format versions 3 and 4

The method is that of [docs/benchmarks.md](../docs/benchmarks.md#method). Each section names its commit. Each cluster ran alone, unless its section says otherwise.

### Scenes at `07fb8fe3` and `491c434a`

    tools/scenebench/run.py scene --program roamfs --environment ENVIRONMENT --seed 9

Commit `07fb8fe3`. The two runs of `c11d44bb` are from another VM of the same kind. [scenebench](../tools/scenebench/README.md) describes the cases. All runs have one seed: a script ran the loads of
that command on a copy of one stopped cluster, which had the generated show. The OpenUSD shot opens about 2,320 files, and reads about 63 MB of them.
The roofline is the local disk, at 0.82 (0.81–1.05) s. Targets and results are multiples of it, and a result is the median of the ratios within each run.
Every load had the local disk's checksum. The table's loads ran as the files' owner; scenebench now uses another user, as a render does.

| Case | Target | `c11d44bb`, s | roamfs, s | WAN MB | Result |
|---|---|---|---|---|---|
| `scene_handover` | 2.5x; 130 MB | 3.16, 2.40 | 2.45 (2.21–2.59) | 82 | time **missed**: 2.7x |
| `scene_unseen` | 4.5x | 4.70, 4.37 | 3.21 (3.15–3.71) | 325 | met: 3.9x |
| `scene_sibling` | 3.0x | 3.04, 2.67 | 2.25 (2.16–2.38) | 85 | met: 2.6x |
| `scene_second_mount` | 2.0x; no file bytes | 2.09, 1.73 | 1.74 (1.73–2.09) | under 1 | time **missed**: 2.1x |
| `scene_warm` | 1.7x | 1.91, 1.60 | 1.75 (1.48–1.88) | up to 1 | **missed**: 1.8x |

A handover takes 0.51 s longer than a second mount's load. Two round trips, or 0.3 s, are waits for the path and the first data.
With a sealed library and seed 7, a handover shortly before `b6d94c88` took 3.07 (2.59–3.32) s and 128 MB. That is 3.1x, and **misses** the target of 2.0x.

A warm load sends 82,000 FUSE requests, of which 59,000 are reads. In a trace, a read took 15 µs until its reply, and 31 µs more until the kernel ran its caller again.
A first load sends 143,000 requests.

By a user who owns no file, at `491c434a`, with two sites and six runs, against 0.82 (0.79–0.83) s on the local disk:

| Load | Seconds | Result | CPU time of the mount, s |
|---|---|---|---|
| Handover, with 81 MB | 2.29 (2.25–2.41) | **missed**: 2.8x | 11.1 |
| Second mount | 1.80 (1.71–1.92) | **missed**: 2.2x | 10.4, which **misses** the target of 2 |
| Warm | 1.60 (1.49–1.65) | **missed**: 2.0x | 5.1 |

With a warm site cache, 16 new mounts on one machine load that shot at once in 13.3 (12.1–14.5) s, against 3.2 (3.0–3.4) s for 16 on the local disk. That **misses** the target of 2x.
[The journal](mount-cpu.md#where-the-rest-is) shows where the time of each miss goes.

### Starting Python

    tools/scenebench/run.py scene software --program roamfs --environment ENVIRONMENT --seed 401      # also 402 and 403

Commit `091700b`, alternately with `16208b8` (format version 2). The roofline of a cold case is the warm case. That of the warm case is the local disk.
A difference is the median of those within each run.

| Case | Target | Roofline, s | `16208b8`, s | roamfs, s | WAN MB, `16208b8` and roamfs | Result |
|---|---|---|---|---|---|---|
| `import_handover` | warm + 3 s; 4.5x the local disk | 0.91 | 3.34 (3.09–4.14) | 3.18 (3.17–3.37) | 240, 232 | met: + 2.3 s; **missed**: 9x |
| `import_unseen` | warm + 12 s | 0.91 | 8.76 (8.69–10.0) | 9.11 (8.88–9.29) | 909, 905 | met: + 8.2 s |
| `import_warm` | none | 0.34 (0.33–0.38) | 0.87 (0.77–1.23) | 0.91 (0.75–1.09) | 4.6, 7.1 | |

Shortly before `b6d94c88`, `import_handover` took 1.53 (1.53–1.65) s and 39 MB. That tree had only the directories that the import enters, without their unused files above 2 MB.

The whole command is **slower**: 291 (258–313) s against 199 (192–217) s.
The difference is in steps that it does not time, which include the copy of the software tree into the mount.

### Warm loads beside a minimal FUSE server

    tools/scenebench/run.py scene software roofline --program roamfs --environment ENVIRONMENT --seed 402

Commit `9555a0f`, one run. The ranges are those of its three alternating rounds. `minimalfs` answers from memory, but does not
[look numbered names up ahead](warm-loads.md#on-an-idle-machine) as a mount does.

| Case | Target | Local disk, s | `minimalfs`, s | roamfs, s | Result |
|---|---|---|---|---|---|
| `roofline_scene_warm` | 1.15x `minimalfs` | 0.83 (0.80–0.84) | 4.23 (4.10–4.30) | 2.42 (2.29–2.91) | met: 0.57x |
| `roofline_import_warm` | the same | 0.32 (0.31–0.35) | 0.63 (0.62–0.69) | 0.71 (0.60–0.77) | met: 1.12x |

### Sealed trees at `9555a0f`

    tools/scenebench/run.py sealed --program roamfs --environment ENVIRONMENT --seed 401

Commit `9555a0f`, one run. The ranges are those of its three alternating rounds. `b8319d9` cannot seal.

| Case | Target | Roofline, s | roamfs, s | Result |
|---|---|---|---|---|
| `sealed_scene_warm` | 1.3x the local disk | 0.83 (0.83–0.85) | 1.21 (1.18–1.27) | **missed**: 1.45x |
| `sealed_import_warm` | the same | 0.32 (0.31–0.33) | 0.39 (0.37–0.43) | met: 1.20x |
| `sealed_import_unseen` | the tree's transfer time + 3 s | 17.0, for 2.1 GB | 10.3, with 1,042 MB of WAN traffic | met |
| `seal_versions`: 4,000 directories, 16 at a time | none | not computed | 48.0 | |

### Other loaders, playback and a farm's launch

    roamfs bench loaders --sites 2
    roamfs bench playback --sites 2 --duration 5s --seed 1      # also 2
    roamfs bench launch --sites 2 --clients 64

The loaders and the playback ran on four cores of a shared machine with Linux 7.3, which limit their times. The loaders and the launch, at `86b790fe`, are one run each.
A loader has one thread, and has run at the owner's site. Its roofline is the link's time for the bytes read, plus four round trips.

| Loader | Read MB | Roofline, s | Handover, s: mount, Go client | WAN MB | Second machine, s: mount, Go client |
|---|---|---|---|---|---|
| `headers` | 23.7 | 0.79 | 0.91, 0.59 | 27 | 0.32, 0.06 |
| `records`, at `1eae6520` on five cores | 8.4 | 0.67 | 0.85, 0.52 | 26 | 0.28, 0.05 |
| `caches` | 34.4 | 0.88 | 0.85, 0.69 | 44 to 46 | 0.10, 0.08 |

A clip has frames of 3 MB, and takes 58% of the link. None of its 120 frames was late in any case.

| Start of playback, s, in two runs | Target | Numbered frames | One file | Result |
|---|---|---|---|---|
| Alone | none | 1.33, 1.27 | 1.28, 1.34 | |
| Beside another machine's bulk read | none | 2.94, 2.41 | 1.94, 2.00 | |
| With a paused node | 1 s more than alone | 1.67, 3.23 | 1.53, 1.41 | **missed** in one run of four |

| Launch on 8 nodes, 175 MiB per client | Target | Cold | From the site's cache | Result |
|---|---|---|---|---|
| Node CPU seconds per client | 0.2 | 0.69 | 0.55 | **missed**; [profile](playback-and-launch.md#launch) |
| The busiest node's bytes to the mean | 1.5 | 1.13 | 1.11 | met |

### Rendering and saving

    tools/scenebench/run.py farm --scale 0.1 --program roamfs --environment ENVIRONMENT --seed 7      # also 8 and 9

Commit `309d2cba`. 48 processes on two mounts at Tokyo load a shot for the first time, and render 192 frames into Vancouver's directory, while Vancouver runs `ls -l` and `tail -f`.
With this small library, the loads end within about a second of each other. So a quarter of the frames begin while the directory is still at Vancouver, and those set the p95. Every frame had the expected pixels.
At full size, one run of `825dff04` had a p95 of 0.61 s for frames and 0.46 s for logs. [The journal](#rendering-and-saving-at-full-size) has that job with the placement of `10fae959`.

| Seconds | Target | Roofline | roamfs | Result |
|---|---|---|---|---|
| The whole job | none | 10.4 on the local disk | 13.2 (13.0–15.4) | |
| Writing a frame, median | none | 0.02 on the local disk | 0.07 (0.06–0.15) | |
| Writing a frame, p95 | 0.35 | 0.15 | 0.71 (0.59–1.10) | **missed** |
| Appending to two logs, p95 | 0.5 | 0.15 | 0.33 (0.32–0.35) | met |
| Listing the directory at Vancouver, p95 | 0.4 | 0.15 | 0.36 (0.34–0.54) | met in two runs of three |
| An artist's first save at Tokyo, just after opening the file | three round trips | 0.45 | 0.65 (0.64–0.66) | **missed** |
| The second save | local | not measured | 0.015 (0.012–0.028) | met |
| `review_remote`: ffmpeg reads the 192 frames | local + 2.5 | 0.24 (0.23–0.27) | 1.28 (1.03–1.36) | met |

### The demo

    roamfs demo

Commit `c6578083`, alternately with `16208b8`, three runs each with the default seed. The shot has 1,002 files of 240 MB.

| Work | Target | `16208b8` | roamfs | Result |
|---|---|---|---|---|
| Writing the shot, s | 1.5x `16208b8` | 0.92 (0.84–1.00) | 1.21 (1.21–1.71) | met by the medians: 1.32x; **missed** in one run of three: 1.71x |
| The first load at Tokyo, s | none; the link needs 1.92 | 6.75 (5.14–7.24) | 4.79 (3.81–5.00) | |
| The load on a second mount, s | none | 0.17 (0.15–0.29) | 0.22 (0.17–0.22) | |
| Further time until Tokyo owns every file, s | none | 11.7 (10.9–12.2) | 12.0 (11.7–13.2) | |
| Files saved in 2 s after the move | none | 3,765 (2,623–4,037) | 3,742 (2,604–3,900) | |
| Files saved in 2 s during the cut | none | 4,054 (3,379–4,134) | 3,673 (2,925–3,710) | **slower** in every run |

### Reading what another site changes

    roamfs bench publish versions assets large-farm logs stat --duration 15s --sites 3 --seed 311 [--program B8319D9]      # also 312 and 313

Commit `bf1d73a`. Vancouver publishes once a second while the other sites read the library.
This section and the next are from otherwise idle VMs with 8 cores and Linux 7.3, where each program ran alone.
The command allows 50 ms beyond the round trips of a target.

| Milliseconds | Target | Roofline | `b8319d9` | roamfs | Result |
|---|---|---|---|---|---|
| Unchanged files, p99: beside new versions, beside new assets | 20 | no round trip | 348, 198 | 3.1, 3.6 | met |
| Missing names, p99: the same | 20 | no round trip | 396, 195 | 2.8, 2.9 | met |
| One publish and flip of `latest`: median, longest | 350 | 300 | 327, 484 | 327, 329 | met |
| `ls -l` of a directory into which 64 tasks at another site write: median, longest | 400 | 150 | 341, 2,241 | 245, 424 | met; the longest is **above** it |
| Writing a frame meanwhile: median, p99 | 500 | no round trip | 31, 173 | 133, 221 | met; **slower** than `b8319d9` |
| `ls -l` of eight growing logs: median, longest | 400 | 150 | 161, 315 | 160, 328 | met |
| The first `stat` after another site's write or `chmod`: median | 200 | 150 | 593 to 595 | 155 | met |

### Taking over a shot

    roamfs bench takeover CASE --sites 2 --seed 7      # also 8 and 9

Commit `309d2cba`. A shot has 2,249 entries and 67 MB. A tool may take 1.25 times its time at the first site, plus 3 s and the transfer of those bytes.
Each case had its own cluster. The nine ran at once on one disk, which lengthens the tools' times at both sites, and so their limits. Each met its target in each run.

| Seconds | Target | At the first site | At Tokyo |
|---|---|---|---|
| `chmod -R` | 13.4 | 7.90 (7.47–9.30) | 11.3 (9.02–11.5) |
| `find` with `touch` | 13.1 | 7.63 (7.39–9.15) | 9.25 (9.03–10.5) |
| `cp -al` | 28.5 | 20.0 (19.2–23.8) | 21.8 (19.1–22.4) |
| Two renames of each file | 20.6 | 13.6 (12.9–17.4) | 14.6 (13.0–14.8) |
| `rsync` of a new version | 37.3 | 27.0 (25.4–31.1) | 23.7 (22.2–29.3) |
| `rm -r` | 13.3 | 7.84 (7.84–10.3) | 10.7 (10.3–11.9) |
| The first save by rename | 0.525: three round trips | | 0.478 (0.468–0.479) |
| The third save | no round trip | | 0.012 (0.011–0.013) |
| Saves of random files after 10 s, p99 | 2x the first site | 0.022 (0.021–0.029) | 0.012 (0.012–0.016) |

24 processes on four mounts at Tokyo write frames and logs for 20 s, while Vancouver runs `ls -l` and `tail -f`.

| Seconds, p95 | Target | In Tokyo's own directory | In Vancouver's |
|---|---|---|---|
| Frames, over the whole job | 0.35 | 0.21 (0.20–0.22) | 0.22 (0.20–0.29) |
| Frames after 10 s | 2x the own directory | 0.21 (0.20–0.22) | 0.19 (0.16–0.21) |
| Log appends after 10 s | the same | 0.32 (0.21–0.32) | 0.19 (0.17–0.21) |

#### Importing small files

    roamfs bench takeover import --sites 2 --scale 0.3 --seed 7      # also 8 and 9

The same commit, with one cluster at a time. The tree has 810 files of up to 16 KiB in 310 directories. The target is twice the time of a copy to the local disk with one `fsync` for each entry.
Each change is on two disks when its call returns, so a program waits for one log entry after another: `tar` and `cp` for one per file, `rsync` for four, and each for about seven per directory.

| Seconds | The disk | roamfs | Result |
|---|---|---|---|
| `tar x` | 0.95 (0.59–1.41) | 4.98 (4.96–5.51) | **missed**: 5.2x |
| `cp -a` | 0.99 (0.65–1.04) | 5.12 (4.85–6.19) | **missed**: 6.0x |
| `rsync -a` | 0.46 (0.46–0.53) | 9.48 (8.72–10.4) | **missed**: 20x |

### Standard programs at `4a0368c`

    roamfs bench tools rm-read own-tree fsync locks --sites 2 --seed 311      # also 312 and 313

Commit `4a0368c`. Other tenants of the VM's host changed the time of a commit severalfold between runs, so compare within a row.

| Seconds | Target | At the owner's site | `b8319d9` | roamfs | Result |
|---|---|---|---|---|---|
| `rm -r` of 300 own files that another site has read | 1.5 | | 47.3 (47.2–48.9) | 1.52 (1.00–1.66) | **missed** narrowly: four round trips and 300 commits |
| 32 waiters for one remote `flock` | in order; as one after another, which takes 10.3 | 0.11 (0.10–0.18) | 8 finish in 90, one earlier run | 10.44, in order | met within one round trip |
| 500 writes with `fsync` in a file of 100,000 ranges | as with 100 ranges, which takes 1.87 (1.83–2.76) | | not run | 2.05 (1.85–3.20) | met: 1.1x |

One thread's work on 3,000 local files takes one serial log entry per file. The command measures the roofline after each program:
threads that only wake each other and sync three files. The target is 1.25x the roofline, or 3.0 s where a commit's is 0.8 ms.

| Seconds | Roofline | roamfs | Ratio | `b8319d9` | Its ratio | Result |
|---|---|---|---|---|---|---|
| `tar x` | 1.98 (1.49–2.58) | 9.70 (4.64–10.8) | 4.2 (3.1–4.9) | 14.9 (10.6–18.7) | 3.7 (3.2–7.2) | **missed** |
| `chmod -R` | 2.51 (1.66–2.62) | 6.06 (4.47–6.45) | 2.5 (2.4–2.7) | 9.12 (5.75–11.8) | 2.4 (2.2–2.6) | **missed** |
| `rm -r` | 2.79 (2.02–3.33) | 6.77 (4.67–7.86) | 2.4 (2.3–2.4) | 12.0 (6.46–18.2) | 2.2 (1.4–3.4) | **missed** |

### Bulk handover

    roamfs bench handover --seed 311

Commit `acf7510`, one run with six sites. The workloads are [shotbench](../cmd/shotbench/README.md)'s: 16 threads and a shot
of 5,002 files and about 670 MB. `b8319d9` was not run. The older `101d2a8` ran on another VM of the same kind.

| Work | Target | Roofline | `101d2a8` | roamfs | Result |
|---|---|---|---|---|---|
| Cold remote `read`, s | 1.25x the roofline | 5.96 | 6.28 (6.17–6.60) | 6.51 | met: 1.09x |
| WAN bytes per byte read | 1.1 | 1 | 1.01 | 1.04 | met |
| Cold `read` on a second mount, s | 1.2x a local one | 0.48 | 0.41 (0.37–0.43) | 0.45 | met: 0.94x |
| First read until Tokyo owns every byte, s | none | | 19.7 (18.5–19.9) | 22.5 | |
| `hot` after the move, thousands/s | p99 within 1.1x of a shot born there | 136 | 135 (129–137) | 140 | met: 0.96x |
| `save` after the move, per second | the same | 1,874 | 1,923 (1,781–2,016) | 1,909 | met: 0.90x |
| `generate`, s | none | 0.7 | 2.58 (2.52–2.73), with two sites | 2.98 | |

### Moves and recursive commands

    roamfs bench moves --cases move-small,rm,chmod --scale 0.5
    roamfs bench moves --cases rm-tree,chmod-tree,move-large,read-huge      # also with --mbit 10000

Each case has a new cluster of two sites, and its time includes the command's round trips and the link's first measurement. The first three ran side by side on 14, 9 and 9
cores, three times; the others once. All replicas share one disk, which sustains 0.45 GB/s after its first 3 GB, so three replicas allow 1.2 Gbit/s.

| Case | Target | roamfs | Result |
|---|---|---|---|
| `move` of 50,000 small files in 1,111 directories, entries/s | 10,000 | 9,700 (9,600–10,050) | **missed** narrowly |
| `rm -r` of that tree, entries/s | 10,000 | 16,800 (16,600–17,300) | met |
| `chmod -R` of it, entries/s | 10,000 | 37,000 (36,600–37,500) | met |
| `rm -r` of 20,000 files in 4,421 directories, entries/s | 10,000 | 9,700 | **missed** narrowly: each level of directories takes a round trip |
| `chmod -R` of that tree, entries/s | 10,000 | 16,500 | met |
| `move` of 100 files with 1.9 GiB at 1 Gbit/s, Gbit/s | 0.8 | 0.87 | met |
| 6 GiB at 10 Gbit/s, at `86b790fe` | 1.0 | 1.7 | met: [the disk](bulk-path.md#what-remains) is the limit |
| 5 GiB with the nodes' data in memory, at `07fb8fe3` | 8 | 3.6 | **missed** |
| One cold reader of 2 GiB at 1 Gbit/s, Gbit/s | 0.8 | 0.85 | met |
| 6 GiB at 10 Gbit/s, at `86b790fe` | 8 | 4.0 | **missed**; [the kernel's page cache](bulk-path.md#what-remains) |

The [release window](../docs/design.md#handoff) gives a move about 16 round trips unless it is small, so only a move of more than 24,000 files can reach the target of 10,000 a second at 150 ms.
The [journal](move-speed.md) has the other cases on three cores.

### Other shapes at `4e7d8de`

    roamfs bench shapes --sites 2 --seed 201 [--program B8319D9]      # also 202 and 203

Commit `4e7d8de`. Six simulations ran at once, on tmpfs. Each case is one cold remote read, and `bench shapes --help`
describes it. The roofline is bytes / bandwidth + 4 RTT. `tiles` meets its targets of 3 s and 3x the bytes read.

| Case | Roofline, s | `b8319d9`, s | roamfs, s | WAN traffic of roamfs |
|---|---|---|---|---|
| `tiles`: scattered reads in large files, read before at the old site | 1.13–1.21 | 14.47 (13.77–16.08) | 1.21 (1.16–1.23) | 72 MB for 73 MB read |
| `scatter`: 5,000 of 100,000 tiny files | 0.64 | 4.68 (4.66–4.79) | 3.61 (3.56–3.75) | 111 MB |
| `tenth` of the directories | 1.14–1.22 | 1.65 (1.65–1.69) | 1.85 (1.56–1.97) | 273 MB for about 70 MB read; `b8319d9` 232 MB |
| `heads`: the first 3% of each file | 1.17 | 2.15 (2.13–2.24) | 2.12 (2.03–2.15) | 376 MB for about 70 MB read; `b8319d9` 210 MB |
| `deep` tree | 7.97 | 8.10 (8.06–8.68) | 8.06 (7.99–8.10) | 1.01 per byte |
| `wide` tree | 7.67 | 8.14 (7.81–9.23) | 7.82 (7.76–8.37) | 1.01 per byte |
| `flat`: 20,000 files in one directory | 4.85 | 6.37 (6.11–10.23) | 6.25 (6.09–7.34) | 1.02 per byte |
| `frames` in order | 6.42 | 7.17 (6.92–7.88) | 6.87 (6.76–7.05) | 1.00 per byte |
| `mmap` | 6.32 | 6.79 (6.31–7.02) | 6.50 (6.34–6.75) | 1.01 per byte |
| One `huge` file | 9.19 | 9.26 (9.14–9.39) | 9.35 (9.33–9.43) | 1.00 per byte |

### Failure scenarios at `091700b`

    roamfs bench split-ownership; roamfs bench pointer-storm; roamfs bench ping-pong --policies demand

One run each at full size. `ping-pong` ran at an ancestor of `76514861`, on 5 cores of a shared machine, and the others at `091700b`, before takeovers were added. All promises held. The figures of `16208b8` are from another VM of the same kind, whose host was busy,
so its times and latencies are not comparable.

| `roamfs bench` | Measured | Target | `16208b8` | roamfs | Result |
|---|---|---|---|---|---|
| `ping-pong` | Share of the link that settled migration uses | 1% | 0.022% | 0.001% | met |
| | Time until the remaining site owns all files, by the length of a turn | none | not recorded | 33 to 98 s | |
| `split-ownership` | Requirements of its nine rounds that are met | 55 | 55 | 55 | met |
| | Time from the heal until all files serve, in the round `released` | 2 s | 1.23 s | 1.14 s | met |
| `pointer-storm` | Messages and time that repair 201,003 pointers | 10,000; 5 s | 295; 3.55 s | 541; 3.00 s | met |
| | Rise of the p99 of unrelated traffic at Tokyo and at London | 2x | 19.8x, 8.5x | 3.0x, 2.5x | **missed**: from 5.0 to 15.0 ms, and from 5.1 to 12.6 ms |

## A handover on a busy host

`roamfs bench handover --seed 311`, one run each. The VM waited for its host's processors for 228 s in the run of `860914c1` and for 122 s in that of `baseline`,
against at most 7 s in [the two later pairs](../docs/benchmarks.md#bulk-handover). So the two columns are not comparable.

| Work | `baseline` | `860914c1` |
|---|---|---|
| `generate`, s | 3.70 | 3.55 |
| Cold remote `read`, s | 7.82 | 6.57 |
| Cold `read` on a second mount, s | 0.66 | 0.51 |
| First read until Tokyo owns every byte, s | 20.1 | 18.6 |
| `hot` after the move, and in a shot born there, thousands/s | 52, 209 | 36, 28 |
| `save` in the same shots, per second | 1,600, 1,698 | 731, 820 |
