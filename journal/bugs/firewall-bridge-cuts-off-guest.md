# While overlayd is down, a guest that restarts behind a firewall bridge reaches no neighbor

Status: fixed. Severity 3. Found by an independent model tester of adoption.

**Trigger:** the guest's TAP device is on a bridge of its own, which a veth pair links to the adopted bridge (OpenStack's qbr, Proxmox's
fwbr). overlayd stops, and the guest restarts. The adopted bridge's port stays attached.
**Expected:** 20 of 20, as on 3967c97. **Observed:** 0 of 20 from the guest, 2 of 2 runs.
**Control:** overlayd runs: 20 of 20.
**Cause:** the last rule of `add_chain_commands` (src/io/bridge_port_filter.cc) drops a VM's `mac` on every bridge of the host unless the
*input* port is in `exempt_ports`, which lacks the new TAP device. Testing the output port too would pass it.
**Elsewhere:** with overlayd running, the first frames of such a guest, until the next `bind_ports` (not measured); a new port of any other
exempt bridge whose guest has an adopted VM's `mac`.

**Fix:** an exempt output port also shows that the bridge is exempt, and the rule now tests both.

**Cost:** one more set lookup for a frame between unattached ports.

**Tests:** `tests/regression/adoption/firewall-bridge-cuts-off-guest.py`.
