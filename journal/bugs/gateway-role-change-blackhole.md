# After the gateway role passes to a VM on another adopted host, no frame reaches the machines behind the gateway

Status: fixed. Found by an independent model tester of adoption.

Severity 1 (an outage that lasts until each machine sends through the new gateway, or the bridge's 300 s ageing). Promises: IS8, CL6, FR1.

**Trigger:** no fault. A machine behind the gateway has sent one broadcast. `apply --wait` gives `is_gateway` to a VM on another adopted host, and exits 0.

**Expected:** "The VM gets frames for every address that its network does not list".

**Observed (2 of 2):** 3 s later, and after a broadcast from the new gateway's own address, it gets 0 of 20 frames from a third host and 0 of 20 from the old gateway's host.
The 20 from that host go to the former gateway, which may no longer use the address.

**Control:** the machine has not sent before: 20 and 20.

**Cause:** the new gateway's bridge has learned the address on the VXLAN device, and filters frames that enter there. The old one's has it on the former gateway's port.
`PortBinder::remove_learned_entries` runs only for a change of location, not of `is_gateway`, and `replace_destination` (steering.bpf.cc) covers only `extra_macs`.

**Elsewhere:** arrival-cuts-off-gateway. By reading: a shared address that `apply` takes from a local VM, and an unlisted address that becomes a remote VM's.

**Fix:** After a change of a network's addresses or gateway, and after a start, overlayd removes each learned entry on a port whose VM may not use the address, and on the gateway's host each unlisted one of the VXLAN device.

**Cost:** One dump of the forwarding entries for each such change.

**Test:** `tests/regression/adoption/gateway-role-change-blackhole.py`.
