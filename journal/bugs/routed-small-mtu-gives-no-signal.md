# Oversize frames between adopted hosts get no signal behind a router with a smaller MTU

Status: fixed. Severity 2. Found by a tester. Release 0.4.0 has it too.

**Observed:** A Linux router with `mtu lock 1400` on its routes lies between two adopted hosts whose uplinks have 1,600. Datagrams of 1,450 bytes neither arrive nor get a
too-big signal within 10 s, with one worker or two, and at 5 or 1,000 datagrams a second. Kernel VXLAN delivers them in fragments. Small frames still pass.
The sender meanwhile sends over 50,000 control messages a second, and `hand-back` fails because `overlayd` still holds frames.

**Clues:** The sender's status has `min_path_mtu` 0, no active format, and rising `held` and `too_big_suspected`, so the measurement of the path seems never to end.
In a fleet of three hosts, the host that was adopted first did measure 1,400 and gave signals; the one that was adopted last did not.

**Cause:** a confirmation alternates a size with the one below it. The UDP uplink sent each pair as one segmented datagram, a veth passed that on whole, and the router dropped all of it for its first segment.
The smaller probe therefore never arrived, and the measurement never ended.

**Fix:** a control message shares no datagram with a larger packet. The script's sender then needed 168 control messages instead of 455,390.
