# Two kinds of move lower a VM's usable MTU without `--accept-mtu-reduction`

Status: open. Severity 2. Found by an independent model tester of the control plane.

**Trigger, with no fault:**
1. Below `switched`, `vm move` to a host with `underlay_mtu = 1500`.
2. At `switched`, `vm move` of a VM with 15 tags whose network was on one host. `stage switched` asks for no
   acceptance either, so the reduction is never shown.

**Observed:** both exit 0. Of the VM's frames with 1,500 bytes of payload, 50 of 50 arrive before the move and 0 after.

**Cause:** `check_change_mtu` (src/controller/mtu_check.cc). Line 84 skips every VM whose host's target is below
`switched`. Line 96 computes the current MTU with tunnel overhead although the network has one host, a case that
`check_switch_mtu` (line 45) has skipped because no tunnel is used.

**Test:** `tests/regression/control/mtu-guard-gaps.py`, an expected failure.
