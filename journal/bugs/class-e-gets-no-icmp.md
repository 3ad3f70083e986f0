# Guests with addresses in 240.0.0.0/4 got no ICMP

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Symptom:** a TCP connection between such guests hung once its packets no longer fit at the cutover.

**Cause:** `is_unicast_host` followed RFC 1812, but Linux treats 240.0.0.0/4 and, since 5.3, 0.0.0.0/8 as unicast.

**Fix:** only 0.0.0.0, loopback, multicast and 255.255.255.255 get no reply.

**Test:** `tests/regression/devices/class-e-gets-no-icmp.py`.
