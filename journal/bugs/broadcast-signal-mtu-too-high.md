# An oversize broadcast is signalled with its first peer's MTU, which does not fit the others

Status: fixed. Severity 2. Found by an independent model tester of a whole cluster under load.

**Trigger:** a guest sends 1,500-byte broadcasts or multicasts. The paths to two peers have MTUs of 1,500 and 1,400. No fault.

**Observed:** 34 of 40 IPv4 broadcasts got only an event with `ip_mtu` 1450, in 2 of 2 runs. Of 8 IPv6 multicasts, 5 got only a packet-too-big with 1450.

**Cause:** `Peer::handle_oversize_frame` (src/datapath/peer_frames.cc) suppressed every signal after the first for a `broadcast_id`, whatever its size limit.

**Fix:** a lower limit gets a further signal ([multicast-too-big-per-peer](multicast-too-big-per-peer.md)), so the last one fits every peer that has refused the frame.

**Rejected:** one signal after all peers have judged the frame. A dead peer would delay it for 6 s.

**Tests:** `Size.TheLastSignalOfABroadcastFitsAllPeers`, `tests/regression/record/broadcast-signal-mtu-too-high.py`.
