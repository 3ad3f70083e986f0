# A handover back to the previous generation is refused as a change of `vxlan_receive_port`

Status: fixed. Severity 3. Found by `second_cutover_test`, after the fix of handover-changes-receive-port.

**Cause:** the new process took the third format's socket, in the slot that VXLAN has in its own generation, for a VXLAN socket.

**Fix:** the UDP uplink exports its generation, and the port is compared only within one generation.

**Cost:** one optional field in the handover state.
