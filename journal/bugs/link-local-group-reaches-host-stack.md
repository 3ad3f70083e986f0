# A bridged guest reaches the host's stack through 01:80:c2:00:00:0e

Status: fixed. Severity 1. Found by an independent model tester of recent fixes.

**Trigger:** a guest on a bridge above its TAP port sends UDP for the host's address to a link-local group address. The host received 10 of 10 datagrams.

**Cause:** `br_handle_frame` gives such a frame to the stack on the port itself, past the rule on the bridge's own interface.

**Fix:** an `inet` and an `arp` chain drop packets for 01:80:c2:00:00:00-0f, also in `overlayd-guests`. Adopted bridges were not affected: the classifier drops these groups.

**Failed attempts:** the bridge family's input hook cannot set the packet type, and a drop there misses LLDP's group, for which the bridge calls no hook.

**Cost:** while one bridge is closed, every received IP packet passes one more rule, because it must cover new ports. STP, LACP and LLDP are unaffected.

**Tests:** `tests/regression/devices/link-local-group-reaches-host-stack.py` and `crafted-frames-on-closed-bridge.py`.
