# AF_XDP keeps packets in the ring of a link that is down, and sends them whenever it returns

Status: open. Severity 2. Found by an independent model tester of ports and uplinks.

**Trigger:** an AF_XDP uplink on an `active-backup` bond. The active member is set down (`ip link set eth1 down`) under traffic, and
up again 10 s later.

**Observed:** when the member returns, the frames from the moment of its failure are delivered, 10 s late: number 124 came after
number 1218, and 19 and 70 frames were out of order in 2 of 2 runs with two flaps each. Their age has no limit. Without a bond, a link that was down for 8 s
delivered frames that were 8.05 s old, ahead of the hold queue's.

**Cause:** while the device is down, `send()` on the AF_XDP socket fails with `ENETDOWN` and consumes no descriptor.
`Socket::run_transmission` (src/io/xdp/socket.cc:185) ignores that, and `reserve_frames` keeps filling the ring, up to 512 packets.
Only the `Transmitter`'s own backlog has the 1 s limit. `EthernetUplink::reopen_device` moves to the other member and leaves the
ring as it is. The next `Socket::start` (line 95) or send on that socket transmits its contents.

**Test:** `tests/regression/devices/xdp-stale-ring.py`, an expected failure.
