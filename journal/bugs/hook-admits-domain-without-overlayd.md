# On a joined host, libvirt starts domains without rules if overlayd fails at boot

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** `overlayd` fails its first start in a boot of an adopted host that reports its ports. The test misspells a key in
`overlayd.toml`. An underlay address that is not assigned yet also fails a start.

**Observed:** libvirt started its domain, the kernel had the traffic, and the domain received frames under `default deny`. Nothing
ends that state.

**Cause:** `Before=` is only an ordering, which a failed start satisfies. If the agent's record exists, `wait_for_domain_ports` in
`src/adopt/libvirt_hook.cc` expects no adopted port, and so never asks `overlayd`. This undoes [an earlier
fix](hook-passes-without-overlayd.md) for every host that joins with a token.

**Fix:** The domain still starts, but the [boot filter](../boot-filter.md) blocks its bridge until `overlayd` runs. It then gets its network without a restart, which a refusal by the hook would have needed.

**Test:** `tests/regression/package/hook-admits-domain-without-overlayd.py`. It boots Debian 12 under QEMU, and its first run
needs `mmdebstrap` and Debian's mirror.
`tests/regression/adoption/boot-forwards-past-rules.py` checks the filter in namespaces, and its `-on-debian` variant on Linux 6.1.
