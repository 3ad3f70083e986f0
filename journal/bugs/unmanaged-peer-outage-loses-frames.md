# Frames for an unmanaged host are lost if ARP gets no answer for 1 s

Status: fixed. Severity 2. A documented limit, reproduced by a model that reviewed those.

**Observed:** On the UDP uplink, 20 of 20 frames are lost when the answer comes after 2 s, and none when it comes after 0.2 s.

**Cause:** Linux discards the queue of a failed resolution, after [900 ms](../daemon-arp-queue.md). Frames for a managed peer are sent again, but a
kernel acknowledges nothing.

**Fix:** The Ethernet uplinks have their own ARP queue, in which these frames now wait 6 s. Their requests for a dead unmanaged host last as long.
`EthernetTransmitter.OnlyUnleasedPacketsSurviveAnArpReplyThatTakesSeconds` tests that.

The UDP uplink holds them for 3 s, like Linux by default, until an empty datagram for the host gets its `SOF_TIMESTAMPING_TX_SCHED` timestamp. The kernel takes that when the
datagram leaves the neighbor's queue. Any outage with a known neighbor still loses these frames, as under kernel VXLAN.

**Rejected:** Asking netlink for the next hop and its state. A neighbor query takes the RTNL lock on Linux 6.1, which would stall a worker. And the route lookup is wrong
with marks, IPsec or a device without ARP, where frames would then wait for a neighbor that never resolves.

**Attempt, not kept:** For 5 s after a frame for an unmanaged host, a thread restarted that neighbor's incomplete resolution every 300 ms: it set the state `NUD_NONE`, which stops the timer and
keeps the queue, and then sent `NTF_USE`. The script lost 0 of 20 frames. With `overlayd` killed after 0.6 s, none of them arrived 16 s later. But by reading, the extension covers the neighbor's whole queue.
That has the lease requests to the same host, and if the neighbor is also a router, the leased packets of other peers. Those would outlive their 2 s, which risks reordering and repeats.
The attempt also did nothing for a host behind a router.

**Test:** `tests/regression/adoption/unmanaged-peer-outage-loses-frames.py`, `UdpUplinkTest.OnlyUnleasedPacketsSurviveAnArpReplyThatTakesSeconds`.
