# K26: frames queued on an Ethernet uplink for an unmanaged peer are lost when the link stops for over 1 s

Status: fixed. Severity 2. Found by an independent model tester of a whole cluster under load.

**Trigger:** h0 has a vhost-user uplink, whose driver (overlay-fabric) is paused three times for 2 s. The receiver is an overlayd that is marked unmanaged.

**Observed:** 3 to 5 of 40,700 frames are lost, equal to `drop_link_timeout`, in 2 of 2 runs (and in 3 of 3 with one pause).

**Cause:** src/io/ethernet/transmitter.cc expired the queued packets, and nothing is sent again to a peer that gives no receipts.

**Fix:** those frames wait 6 s for the link, as held frames do. The limit of 1 s keeps a packet from outliving its lease, and they have none.
The link's ring holds earlier frames for as long. VXLAN closes no sooner than 7.2 s after the last unleased frame.

**Not covered:** frames for release 0.2.0 or 0.3.0 still expire after 1 s, and are sent again only after a fence. The wait for ARP is
[a bug of its own](unmanaged-peer-outage-loses-frames.md).

**Tests:** `EthernetTransmitter.OnlyUnleasedPacketsSurviveALinkThatStopsForSeconds`, `tests/regression/record/k26-stopped-link-loss.py`.
