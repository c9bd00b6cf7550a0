# Baseline

The tag `baseline` is commit `60217f8db15eed57488aa87fac01da0b9131e37e`, the first on which the whole
main job and its end-to-end tests passed. Later versions are measured against it.

`roamfs bench handover` with default settings (6 sites, 150 ms, 1 Gbit/s, 5,002 files, 662 MB), three
runs on an otherwise idle virtual machine with 32 AMD EPYC cores and one disk:

| Phase | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `generate` at vancouver, s | 3.97 | 3.18 | 3.53 |
| Cold `read` at tokyo, s (roofline 5.90) | 7.99 | 7.80 | 7.90 |
| WAN bytes per byte read | 1.00 | 1.00 | 1.00 |
| Cold `read` on a second tokyo mount, s | 1.32 | 0.59 | 0.66 |
| Cold `read` of a local shot, s | 1.09 | 0.67 | 0.66 |
| First read until tokyo owns everything, s | 22.0 | 19.3 | 20.0 |
| `hot` after the move, operations/s | 200,176 | 205,072 | 185,623 |
| `save` after the move, operations/s | 1,606 | 1,625 | 1,577 |
| `save` p99 after the move, and born there, ms | 21.2, 18.6 | 17.7, 23.0 | 18.4, 18.3 |

The baseline has bugs that the fault tests found afterwards; see `history-checking.md` and
`seeded-simulation.md`.
