# A vhost-user uplink does not reassemble fragments from different routers, and drops a later fragment's congestion mark

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Cause:** a datagram's key included the Ethernet header, which suits only a TAP port. The result had the first fragment's ECN field.

**Fix:** an uplink's key has only the fields of RFC 791. A mark on any fragment is the datagram's (RFC 3168), on a TAP port too.

**Test:** `tests/regression/devices/vhost-uplink-fragments-from-two-routers.py`, also with `--ecn`.
