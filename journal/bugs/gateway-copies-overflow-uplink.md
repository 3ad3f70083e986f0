# A gateway's multicast becomes one packet for each VM of a host, and other tenants lose frames there

Status: fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Trigger:** A gateway sends from a further address to a group that the packet does not imply (IS-IS, LLDP, STP). The rules deny one VM of
the receiving host, and allow 99.

**Observed:** At 20,000 frames/s of 1,000 bytes, h2's uplink socket overflowed (`drop_receive_socket` 10,000 to 119,000). The other tenant
lost 8, 62, 85, 123 and 156 of about 2,500 frames (5 of 5), and its maximum delay was 140 to 200 ms.
The sender's peak memory was 319 MiB in one run, against 29.

**Cause:** `Pipeline::send_ambiguous_broadcast` sends a directed copy for each allowed VM, so the rate on the wire is 99 times the guest's.
The copies have one size and lane, so the sender passes them in GSO runs much faster than the receiver decodes them.
The overflow itself is K14, but here a guest reaches it at 160 Mbit/s, and `rate_limit_mbit` counts each frame once, so the documented
remedy ("limit the senders") is off by the number of VMs.

**Fix:** the fix of [gateway-role-change-full-size](gateway-role-change-full-size.md) removed these copies. The other tenant then lost 0 of 2,500 frames.

**Cost:** none of its own.

**Tests:** `tests/regression/stress/gateway-copies-overflow-uplink.py`.
