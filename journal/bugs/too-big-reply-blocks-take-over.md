# One too-big signal for IPv6 multicast makes the next take-over refuse the host

Status: fixed. Found by an independent model tester of adoption.

Severity 3. Promises: AD10, AD4, ST8.

**Trigger:** an adopted guest sends one oversize IPv6 multicast packet and gets its signal. `hand-back`, `sync` and `take-over` follow within the bridge's ageing time (300 s).

**Expected:** `take-over` exits 0.

**Observed (3 of 3, and 16 refusals in a random run):** it exits 3: "vxlan100 leads to MAC address 02:4f:00:00:00:00, which no VM of VNI 100 has; add it to the inventory".

**Control:** the packet fits: exit 0.

**Cause:** the signal's source is `kReplyMac` (wire/too_big_reply.cc), which the bridge learns on the VXLAN device. `check_remote_entries` (adopt/preconditions.cc) excuses only
`is_host_mac`, and `hand-back` and `sync` leave the entry.

**Elsewhere:** by reading, the bridge's learned entries for remote VMs that were removed during the adoption refuse a take-over in the same way.

**Fix:** `hand-back` removes the entries that a bridge has learned on its VXLAN device for addresses outside the inventory.

**Test:** `tests/regression/adoption/too-big-reply-blocks-take-over.py`.
