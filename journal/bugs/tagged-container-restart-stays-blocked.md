# A tagged Incus container has no network after a restart

**Status:** fixed. **Severity:** 1.

Found by an independent model tester of the clients and connectors.

**Trigger:** In a network with rules, `vm set-tags` declares an Incus container's entry. The container restarts on the same host, and Incus gives its
veth pair a new random name. The container's devices and files are scripted.

**Observed:** The port stays blocked until an operator changes the entry's `interface`. docs/discovery.md says that a declared VM may start again on
any host that reports.

**Cause:** `add_incus_interfaces` (src/adopt/incus_instances.cc) reads only `virtual-machines`, so a container's address counts as chosen.
`find_identity_problem` and `rank_evidence` then need the former interface name.

**Fix:** The agent also reads the configurations of containers, so their addresses count as assigned.

**Test:** `tests/regression/connectors/tagged-container-restart-stays-blocked.py`.
