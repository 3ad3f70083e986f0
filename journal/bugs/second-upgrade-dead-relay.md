# After a return to 0.2.0, the next upgrade's `take-over` silently cuts off every VM of the host

Status: open. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger**
1. A host runs 0.3.0 with adopted VMs whose relays 0.3.0 created: it was adopted under 0.3.0, or the VMs were created or moved in after the upgrade.
2. Return to 0.2.0 as documented: `overlay-adopt hand-back`, then restart `overlayd` as 0.2.0. (A `take-over` by 0.2.0 here makes no difference.)
3. Upgrade again as documented: hand over to 0.3.0, and run `overlay-adopt take-over`.

**Observed:** `take-over` exits 0. From then on every frame between the host's guests and other hosts is lost, in both
directions: 3,784 of 3,784, 3,770 of 3,770 and 3,774 of 3,774. `overlayd status` has no error, `overlayctl status` is clean and
`trace` says `forwarded`. A repeated `take-over` ("already forwards") and a further handover do not repair it. Only a restart of `overlayd` does.
5 of 5 runs (3 of the script, 2 by hand). **Control** (restart as 0.3.0 in step 2): 0 of 3,255 lost.

**Cause:** relays are persistent TAP devices, and the two releases name them differently. 0.3.0's `ovr<base64 of VNI and MAC>`
survives the hand-back and the restart, and 0.2.0 creates `ovr<hash of interface>` beside it. The handover passes the descriptor of
the second. `PortTable::import_port` (src/daemon/port_table.cc:160) calls `resolve_relay_name`, which finds the leftover device by
name and returns (src/bridge/device_identity.cc:39), so the imported device is never marked. `PortBinder::attach_relays` also looks
the relay up by name, and attaches the leftover, which no process has open (`NO-CARRIER`).

**Test:** `tests/regression/operator/second-upgrade-dead-relay.py`, an expected failure.
