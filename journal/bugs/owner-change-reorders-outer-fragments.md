# An owner change can reorder VXLAN packets that a router has fragmented

Status: open, and not traced. No fix was attempted. Release 0.4.0 lost most of such packets instead.

**How it shows:** `tests/regression/adoption/outer-fragments-lost.py` sends bursts through a router with an MTU of 576 during six owner changes.
In 2 of 8 runs at commit cc8dcb24, on a lightly loaded machine, every datagram arrived but not in order. The part under one owner passed in all eight.

It may share its cause with [the reordering under receive packet steering](owner-change-reorders-with-rps.md).

**Test:** that script, unchanged. It depends on a race, so it is in `extended.txt` and has no `.xfail`.
