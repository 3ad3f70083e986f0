# While overlayd is down, a port that comes from another bridge gets a denied flood

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** A port moved from an unrelated bridge to an adopted one, and got 1 of 20 denied frames from a new port's `extra_macs` address.

**Cause:** The set `other_ports` is by ifindex and outlives a change of bridge. One known port was enough to accept a frame.

**Fix:** A frame from an address that a local adopted VM lists passes only if both ports are known to be on another bridge, or one of them is known and is no TAP device.
[Other cases](moved-port-passes-unlisted-source.md) remain.

**Failed attempt:** Without the exception for other kinds of port, a restarted guest [behind a firewall bridge](firewall-bridge-cuts-off-guest.md) lost 20 of 20 frames.

**Cost:** On an unrelated bridge, a new port exchanges no frame from those addresses with a TAP port until overlayd has listed it, it has sent a broadcast, or it has exchanged another frame.

**Test:** `tests/regression/adoption/moved-port-passes-filter.py`.
