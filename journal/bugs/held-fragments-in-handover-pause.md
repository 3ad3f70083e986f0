# One tenant's incomplete multicast datagrams stopped a host for over a second in a handover

Status: fixed in part. Severity 2. Found by an independent model tester of ports and uplinks.

**Cause:** every TAP port whose fragments had changed was exported again in the pause, with up to 1 MiB, and its nftables chains were rebuilt.

**Fix:** An export omits datagrams that their sender has abandoned for a later one, and stops after 256 KiB. A port that is imported again shares its
predecessor's rules. Held fragments now also expire without traffic. With 150 ports the pause fell from the tester's 1.4 s to 86 ms, in one run on an overloaded machine.

**Not chosen:** Sending the fragments with the port's position. Release 0.3.0 refuses a position without a packet.

**Cost:** A handover loses the omitted datagrams, uncounted, if they would still have completed.

**Remaining:** The pause still grows with the number of such ports, and with the number of source addresses that a tenant uses. There is no memory limit for all ports together.

**Tests:** `tests/regression/devices/held-fragments-in-handover-pause.py`, `FragmentIsolationTest.ExportOmitsAbandonedDatagrams`.
