# Vlan tso tag moves to underlay

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** A guest sends VLAN-tagged TCP with TSO, virtio-net's default. The guest's tag moves to the outer packet, so the guest selects the underlay's VLAN and priority, and the frames are lost (135 of 150, with no end). Those that are sent again, and those with VLAN ID 0, arrive without their tag. Both formats, IPv4 and IPv6, managed and unmanaged peers.

**Cause:** The worker returned any TCP aggregate to the relay. Linux moves its tag to `skb->vlan_tci`, and only the other caller of `send_on_route` tested that field.

**Fix:** `send_on_route` itself refuses a tagged packet, and the worker segments one without returning it.

**Test:** `tests/regression/fast_path/vlan-tso-tag-moves-to-underlay.py`.
