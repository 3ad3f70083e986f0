# The UDP uplink reordered a flow when the kernel had to resolve the next hop again

Status: fixed for managed peers. Severity 2. Found by an independent model tester of ports and uplinks.

**Symptom:** in about 8 of 20 link flaps of 0.3 s, some 250 frames arrived after a later one, and up to 700 were lost in the kernel's ARP queue.

**Cause:** the kernel marks a neighbor valid before it has sent that neighbor's queue, so a worker that keeps sending overtakes the queue.

**Fix:** since f73498d a sender holds its frames while a peer does not answer, and repeats the lost ones, so no stream runs into a long ARP queue.
20 of 20 flaps then lost and reordered nothing.

**Open:** an unmanaged peer gives no answers, and a resolution that is shorter than the sender's timeout starts no pause. A gate in the uplink, driven by
transmit timestamps, was designed but not built: a timestamp that never came would throttle a working path.

**Test:** `tests/regression/devices/udp-link-flap-reorder.py`.

**Without sequence numbers:** 0 of 20 flaps reordered the flow. The open cases are the kernel's own reordering, which its VXLAN devices have too.
