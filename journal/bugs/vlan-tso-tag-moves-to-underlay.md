# Vlan tso tag moves to underlay

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** A guest sends VLAN-tagged TCP with TSO, virtio-net's default. The guest's tag moves to the outer packet, so the guest selects the underlay's VLAN and priority, and the frames are lost (135 of 150, with no end). Those that are sent again, and those with VLAN ID 0, arrive without their tag. Both formats, IPv4 and IPv6, managed and unmanaged peers.

**Likely cause:** The worker returns any TCP aggregate to the relay (src/datapath/adopted/kernel_sender.cc:174-185). Linux moves its tag to `skb->vlan_tci`, and `send_returned_packet` lacks the `vlan_present` test of line 193 (src/bridge/fast_path/transmit.h:114, 141). Confirmed by a capture on the underlay.

**Test:** `tests/regression/fast_path/vlan-tso-tag-moves-to-underlay.py`.
