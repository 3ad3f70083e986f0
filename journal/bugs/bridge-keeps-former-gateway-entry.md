# After `is_gateway` passes to another VM, an adopted bridge keeps sending its addresses to the former gateway

Status: fixed. Found by an independent model tester of adoption.

**Severity:** 2 (a blackhole after a gateway failover, until the bridge's entry ages out, by default after 300 s, or the new gateway's frames from that address cross this bridge). Also in 0.3.0.

**Promises:** IS8, FR1, CL6 (`apply --wait` returned 0), DG1 (no error).

**Trigger:** On an adopted host, a gateway has sent from an unlisted address. `apply` then gives `is_gateway` to another VM.

**Expected:** The new gateway gets the frames for that address.

**Observed:** 6 s after `apply --wait`, it got 0 of 20 frames from a remote client and 0 of 20 from a local one (2 of 2, and 1 of 1 with 0.3.0). The remote client's frames reached no VM. The local client's all went to the former gateway only.
A random model test met it in 3 of 3 seeds, also with the new gateway on another host, and when a shared `extra_macs` address was removed from all VMs, so that it became the gateway's.

**Control:** The first gateway never sent from the address: 20 and 20.

**Cause:** The bridge's learned entry stays on the former gateway's port. `PortBinder::set_identity` changes `slot.is_gateway` and `write_addresses` changes the map, but `remove_learned_entries` runs only for moves, and `remove_further_entry` only for exclusive addresses.
`send_to_guest` then drops overlayd's frame at the wrong port. `replace_destination` (7993668) does not help, because it covers only listed addresses.

**Elsewhere (by the code):** An entry that was learned on the VXLAN device, when the role or an address comes to this host. One of three VMs stops listing a shared address that the bridge has learned on its port: local senders' frames still go to it alone.

**Fix:** That of [gateway-role-change-blackhole](gateway-role-change-blackhole.md).

**Test:** `tests/regression/adoption/bridge-keeps-former-gateway-entry.py`.
