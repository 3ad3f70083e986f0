# Frames for an unmanaged host are lost if ARP gets no answer for 1 s

Status: fixed on the Ethernet uplinks, and open on the UDP uplink. Severity 2. A documented limit, reproduced by a model that reviewed those.

**Observed:** On the UDP uplink, 20 of 20 frames are lost when the answer comes after 2 s, and none when it comes after 0.2 s.

**Cause:** Linux discards the queue of a failed resolution, after [900 ms](../daemon-arp-queue.md). Frames for a managed peer are sent again, but a
kernel acknowledges nothing.

**Fix:** The Ethernet uplinks have their own ARP queue, in which these frames now wait 6 s. Their requests for a dead unmanaged host last as long.
`EthernetTransmitter.OnlyUnleasedPacketsSurviveAnArpReplyThatTakesSeconds` tests that.

**Why the rest stays:** Without acknowledgments, a frame that an outage dropped looks like one that arrived, so sending it again would repeat frames. The kernel's queue has
one timeout for all packets, and a longer one would let leased packets outlive their 2 s. Any outage with a known neighbor loses these frames anyway, as under kernel VXLAN.

**Attempt, not kept:** For 5 s after a frame for an unmanaged host, a thread restarted that neighbor's incomplete resolution every 300 ms: it set the state `NUD_NONE`, which stops the timer and
keeps the queue, and then sent `NTF_USE`. The script lost 0 of 20 frames. With `overlayd` killed after 0.6 s, none of them arrived 16 s later. But by reading, the extension covers the neighbor's whole queue.
That has the lease requests to the same host, and if the neighbor is also a router, the leased packets of other peers. Those would outlive their 2 s, which risks reordering and repeats.
The attempt also did nothing for a host behind a router.

**Not tried:** Holding the frames in `overlayd` until netlink reports the neighbor.

**Test:** `tests/regression/adoption/unmanaged-peer-outage-loses-frames.py`, an expected failure.
