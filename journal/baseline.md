# Baseline

The tag `baseline` is commit b68ba63, the first at which `scenarios/demo.toml` ran from VXLAN to
`contracted` with every promise held. Later versions are measured against it.

| `overlay-lab run scenarios/demo.toml`, seed 1 | |
|---|---|
| Hosts | 16 |
| Start to verdict | 26.7 s |
| Frames sent | 107,495 |
| Violations | 0 |
| Lost to the killed host | 69 |
| Too-big signals | 2,107 |
| Rollback, command to last pair | 179 ms |
| Control packets | 40% of tenant packets, at 4,800 frames/s with one path that drops large packets silently |

The machine was a 32-vCPU AMD EPYC VM that other builds were using. Forwarding rates against this commit
are in [docs/performance.md](../docs/performance.md).
