# What the fixes of packet fields and path selection cost

The fixes added a tc program to each sent packet, receipts for large received packets, and more checks in the classifier. The question was whether an adopted VM became slower.

Each run is `bench/compare --no-hugepages --seconds 1 --repeats 2` with the three cases, on a 32-vCPU AMD EPYC virtual machine with Linux 6.18 that ran nothing else.
The two commits alternated three times. The figures are ratios to kernel VXLAN in the same run, per core, in the order of the runs.

| Case | fb0903a8 | 9bc2d5b2 | Medians |
|---|---|---|---|
| `adopted-64` | 1.33, 1.19, 1.14 | 1.09, 1.04, 1.24 | 1.19, 1.09 |
| `adopted-tcp` | 0.93, 0.98, 0.97 | 0.97, 0.99, 0.94 | 0.97, 0.97 |
| `adopted-64-firewall` | 0.67, 0.79, 0.69 | 0.67, 0.71, 0.73 | 0.69, 0.71 |

`adopted-64` may have lost about 8%: two of its three runs lie below the old range. The kernel's own rate varied from 186,000 to 242,000 frames/s per core, so three runs do not settle it.
The other two cases did not change measurably. The costs of the single changes were not separated.
