# One ARP request on another VLAN redirected an AF_XDP host's tunnel traffic

Status: fixed. Severity 1. Found by two independent model testers, of the core (as xdp-learns-other-vlan-arp) and of ports and uplinks.

**Symptom:** on a trunk, a machine of a tagged VLAN had the address of the gateway or of a peer. After one of its ARP requests,
every packet for that next hop went to the wrong MAC address for 30 s.

**Cause:** the kernel moves a VLAN tag into the metadata before a packet socket sees the frame, and the filter of `ControlSocket`
read only the frame.

**Fix:** the filter rejects a VLAN other than 0, and frames for another MAC address, for ARP and ICMP alike. A handover replaces the
filter of the inherited socket. The XDP program has the same blindness if the NIC strips tags, so the uplink turns `rx-vlan-offload` off when
it opens an interface. That part has not run on a real NIC, and a handover does not apply it, because many drivers reset the link.

**Cost:** the kernel strips the tags of the host's other VLANs in software.

**Tests:** `tests/regression/devices/xdp-arp-from-other-vlan.py`, `tests/regression/core/xdp-learns-other-vlan-arp.py`.
