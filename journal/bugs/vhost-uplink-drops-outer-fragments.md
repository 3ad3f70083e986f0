# A vhost-user uplink drops the outer fragments of an unmanaged host

Status: fixed. Severity 2. Found by an independent model tester of mixed fleets.

**How it showed:** An unmanaged host's full-size frames with a VLAN tag were lost without a signal, and counted as `drop_invalid_packet`.

**Cause:** Its kernel fragments a VXLAN packet above the uplink's MTU, and no kernel is in front of a vhost-user uplink to reassemble it.

**Fix:** The uplink reassembles with the TAP ports' `FragmentBuffer`, which all workers share. A handover carries the held fragments.

**Cost:** Up to 1 MiB. A handover to 0.3.0 drops incomplete datagrams.

**Test:** `VhostUplinkTest.ReassemblesOuterFragmentsInTheOrderOfCompletion` and `HandoverKeepsOuterFragmentsForAnotherWorker`.
