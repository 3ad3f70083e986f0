# Frames bypassed a new filter until overlayd had read it

A documented limit of release 0.5.0. The control thread can wait for the RTNL lock for seconds, and tcx programs were checked for only 48 devices each second.

**Fix:** Linux runs a netlink socket's filter in the process that makes the change, before its request returns. `change_filter.bpf.cc` uses that to end the shortcuts in the
classifier's map, and records the time. `overlayd` restores them once its last read began after that time. The tcx and XDP programs of all ports and VXLAN devices are checked each second.

The first version also ended the bypass for a bridge's report at the end of a port's forward delay, which changes nothing. While `overlayd` then waited for the RTNL lock, `dev-oversize-fragmentable-on-bypass` lost
packets [on the bridged path](dev-oversize-fragmentable.md). The filter now ignores the report of a port whose state and flags allow the bypass.

**Cost:** after each transaction of other software in an `ip`, `inet` or `netdev` table, the host sends on the slow path until it has read the ruleset again. After a change of a bypassed device, all ports are bridged until then.

**Still open:** Linux announces no change of the legacy tables and of BPF attachments, so those apply up to 1 s late. A tracepoint on the return of system calls would see them, but
would slow every system call of the host. A new egress filter of a VXLAN device needs forwarding entries that only `overlayd` can write.
`tests/regression/public_reports/unannounced-filter-applies-late.py` is the expected failure.

**Test:** `tests/regression/public_reports/drop-at-every-hook.py` adds each announced drop while `overlayd` is stopped. Before the fix, frames skipped 26 of them.
