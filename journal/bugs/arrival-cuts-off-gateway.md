# An ordinary VM's migration to the gateway's adopted host cuts every host off from the machines behind the gateway

Status: fixed. Found by an independent model tester of adoption.

Severity 1 (an outage that lasts until that machine sends again, or the bridge's 300 s ageing). Promises: IS8, MV1, FR1, FA1.

**Trigger:** no fault. All hosts are adopted. A VM without further addresses migrates to the host of the network's gateway, which does not move.
A machine behind the gateway has sent one broadcast (an ARP request) that the paused guest has not read.

**Expected:** frames for that machine's address go on reaching the gateway. docs/adoption.md's limit covers only the *migrating* guest's addresses.

**Observed (3 of 3):** 5 s after `wait --moves`, the gateway gets 0 of 20 frames from a client on a third host. Its bridge has
`0a:00:00:00:00:77 dev vxlan100`. Under random load, local senders lost frames too.

**Control:** the guest reads the broadcast before it pauses: 20 of 20.

**Cause:** the broadcast follows the guest to the new host, and enters the bridge through the VXLAN device (`receive_from_relay` in steering.bpf.cc).
The bridge learns the gateway's foreign address there. Every later frame from overlayd for that address enters on that port too, so the bridge
filters it. `replace_destination` repairs this only for `extra_macs`: `record_learned_port` and its `address_map` lookup skip unlisted addresses.

**Elsewhere:** any other way in which the bridge learns an unlisted address on the wrong port: see gateway-role-change-blackhole.

**Fix:** On the gateway's host, a frame from overlayd with an unlisted source crosses the bridge with a masked source, so it cannot move the entry.

**Cost:** The bridge's filters see the masked address. One more map lookup for each frame from overlayd, not measured.

**Test:** `tests/regression/adoption/arrival-cuts-off-gateway.py`.
