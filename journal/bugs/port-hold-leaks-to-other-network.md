# Frames held for one adopted guest's port are released to a guest of another network

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** A guest sent UDP with segmentation offload to a neighbor whose `txqueuelen` overlayd changed. A guest of another VNI then read 40 of those frames.

**Cause:** The classifier counted such a packet once, and the hold's TAP device got it as 40. So the release ended while a packet was still on its way there. The next change,
of another port, released it, and a held frame carried no port.

**Fix:** The device has no qdisc, and the classifier counts a packet as in flight until its clone has been transmitted. The gate opens only if none was in flight when the device was found
empty, so the number of segments does not matter. A held frame also has its port's ifindex in a VLAN tag, and returns to no other port.

**Rejected:** Counting `gso_segs`, which a guest's packet may lack, and which is wrong for a packet that the device takes whole.

**Cost:** One clone for each held packet; not measured.

**Test:** `tests/regression/adoption/port-hold-leaks-to-other-network.py` (Extended), and `OwnerChangeTest.AHeldFrameReturnsOnlyToItsOwnPort`.
