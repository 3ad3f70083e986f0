# Two kinds of move lower a VM's usable MTU without `--accept-mtu-reduction`

Status: fixed. Severity 2. Found by an independent model tester of the control plane.

**Trigger, with no fault:**
1. Below `switched`, `vm move` to a host with `underlay_mtu = 1500`.
2. At `switched`, `vm move` of a VM with 15 tags whose network was on one host. `stage switched` asks for no
   acceptance either, so the reduction is never shown.

**Observed:** both exit 0. Of the VM's frames with 1,500 bytes of payload, 50 of 50 arrive before the move and 0 after.

**Cause:** the check skipped VMs below `switched`, assumed a tunnel in a network on one host, and looked only
at the edited VM.

**Fix:** it compares the usable MTU before and after, each in its own format and with its own set of hosts. A
move checks every VM of the network.

**Wrong guesses and remaining gaps:** `vm add` stays unchecked, because it lowers the MTU between no two
existing VMs.

**Cost:** a move takes time in proportion to its network.

**Test:** `tests/regression/control/mtu-guard-gaps.py`.
