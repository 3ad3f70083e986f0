# When a VM becomes the gateway, a host with lagging tables drops the non-IP multicast from its listed further address

Status: fixed. Found by an independent model tester of a whole cluster under load.

Severity 2 (narrow). Promises: FR1 ("even with no controller"), CT2.

**Trigger:** `apply` sets `is_gateway` on a VM that has `extra_macs`, while a receiver's host lags or has no controller. The VM sends to a group that no IP destination implies, from that address.
The frames are allowed before and after the change.

**Expected:** they arrive.

**Observed (3 of 3):** 0 of 20, for as long as the partition. A random run lost such frames in two changes of the role, one of them without any injected lag.

**Control:** the receiver's host stays connected: 20 of 20.

**Cause (by reading):** `encode_sender` (aliases.cc) marks such a frame only with the group bit in its source. `decode_sender` accepts that only if its own tables have a gateway among the address's candidates.

**Elsewhere:** the known gateway-role-change-full-size. The reverse order, in which the receiver learns first that the VM is no gateway any more.

**Fix:** The receiver compares the frame's notice with every VM that may use the source address, not only with its own gateway.

**Tests:** `tests/regression/record/new-gateway-multicast-lost.py`, `Aliases.AGatewayThatTheReceiverLacksIsNamedAmongTheVmsThatListItsAddress`.
