# Raising the underlay MTU, as the rollout plan asks, has no effect

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** `rollout plan` asks for a higher underlay MTU, and the operator raises it on the joined hosts, as docs/runbook.md
says.

**Observed:** The plan repeats its finding with the old MTU, also after a handover. Once `underlay_mtu` is corrected in an export,
the plan and the rollout pass without a warning. The VMs' packets of 1,500 bytes are then refused with an MTU of 1,492, although
they fit.

**Cause:** For an unmanaged host, `get_underlay_mtu` in `src/controller/transport/mtu_check.cc` returns the value that `join`
stored, which nothing updates. `overlayd` reads the device's MTU only at its start, in `src/daemon/main.cc`, and the plan does not
compare the two values.

**Fix:** The plan takes the MTU of a host that it will adopt from that host's `overlayd`. While the host is unmanaged, `overlayd` reads its
devices' MTU once a second, and starts its workers again after a change. A managed host still needs a reload, which the runbook now says.

**Test:** `tests/regression/operator/raised-underlay-mtu-is-ignored.py`.
