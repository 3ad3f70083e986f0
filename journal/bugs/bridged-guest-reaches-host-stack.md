# With the documented bridge setup, a local guest reaches its host's stack and other networks

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Trigger:** no fault and no gateway. A `tap` VM is attached by "a bridge above the TAP device" (docs/datapath.md), which has no address. Its guest asks by ARP
for the host's underlay address, and the host answers on the bridge. The host has the kernel's default `rp_filter` and `arp_ignore` (0).

**Observed** in 3 of 3 runs: a UDP service on the host's address gets 10 of 10 datagrams. So does overlayd's tunnel port: 10 of 10 VXLAN packets with a
peer's address as the source and network b's VNI are delivered to a guest of network b, as that peer's VM's frames. This is not W1 or K25, since no machine
on the underlay takes part and no filter there can help.

**Cause:** `StackIsolation` (src/io/tap/stack_isolation.cc) covers only frames that enter through the TAP device. The guest's own bridge port is not covered.
devices/gateway-bridge-host-stack is the remote case, and its direction (drop at the bridge's input hook what came *from the TAP device*) leaves this one open.

**Fix:** A bridge above a TAP device gets the ingress rule too, unless the host has an address on it or on a device above it.

**Not chosen, or wrong at first:** Isolating every such bridge. A gateway's device may be on the bridge that carries the host's own address,
and the host would lose its network.

**Cost:** The rule belongs to the process, which left [bridged-guest-reaches-stopped-host](bridged-guest-reaches-stopped-host.md).

**Tests:** `tests/regression/devices/bridged-guest-reaches-host-stack.py`.
