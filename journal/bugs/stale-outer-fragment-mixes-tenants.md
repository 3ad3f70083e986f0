# A vhost-user uplink joins a stale outer fragment of one tenant to another tenant's packet

Status: fixed. Severity 1. Found by two independent model testers of ports and uplinks. Caused by the fix of [vhost-uplink-drops-outer-fragments](vhost-uplink-drops-outer-fragments.md).

**Trigger:** the underlay loses a first fragment of an unmanaged host, whose 16-bit identification then wraps within 30 s. Without UDP checksums, 20 frames of network a ended in bytes of network b.

**Cause:** an incomplete datagram was kept for 30 s, whatever had arrived since.

**Fix:** it is dropped once 16,384 frames have followed it, on a TAP port too. An outer one is also dropped after 100 ms, or after 2 s if at most 128 frames have followed, so that a
pause of the worker loses nothing. A handover omits expired ones. A count of fragments alone, as in Linux, would miss the unfragmented packets that use identifications too.

**Cost:** fragments that are further apart are lost. As with any IPv4 reassembly, a sender without checksums that wraps within 100 ms on traffic to other hosts can still be mixed (RFC 4963).

**Tests:** `tests/regression/devices/stale-outer-fragment-mixes-tenants.py`, `VhostUplinkTest.StaleOuterFragmentCompletesNoLaterDatagramWithItsIdentification`.
