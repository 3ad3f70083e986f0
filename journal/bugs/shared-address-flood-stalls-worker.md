# Unicast to a shared address without a known owner is not charged for its copies, and delays other tenants

Status: fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Trigger:** Many VMs list one `extra_macs` address, none has sent from it since `overlayd` started (a handover forgets the owner too), and a guest sends to it.

**Observed:** At 40,000 frames/s to 300 local TAP ports, the other tenant's median delay was 29 to 30 ms and its maximum 100 to 157 ms (3 of
3). With 100 ports: 6.7 and 29 ms.
With the 300 VMs on another host: 9 and 84 ms, since each gets a packet of its own.

**Cause:** `Pipeline::forward_frames` adds `get_broadcast_cost` only for a group address. A batch of 64 such frames becomes 19,200 copies in
`forward_to_extra_address`, without a break.

**Fix:** each receiver of such a frame counts toward the port's batch of 64 copies, as for a broadcast. The median delay fell to 1.6 ms on a loaded machine.

**Cost:** one more lookup for each frame in a network with `extra_macs`. The frames still count as unicast toward `broadcast_limit_fps`.

**Tests:** `tests/regression/stress/shared-address-flood-stalls-worker.py`, and `ExtraAddresses.EachCopyForASharedAddressCountsTowardAPortsBatch`.
