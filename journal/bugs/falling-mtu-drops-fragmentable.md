# IPv4 packets without DF are lost, not fragmented, when a path's MTU falls

Status: fixed. Severity 2. Found by an independent model tester of the core.

**Trigger:** a guest sends 200 packets/s of 1,450 bytes without DF. The path's MTU falls to 1,400 for good, without ICMP.

**Observed:** 8 of 800 packets lost in 2 of 2 runs. The guest gets nothing, and its host counts `too_big_late` 8, which is only a host event.
If the host had itself fragmented for the earlier MTU, the receiver gets the short last fragments without the first ones (seen in 6 fault runs).

**Cause:** `LargeFrames::get_loss_handler` (src/datapath/transport/large_frames.cc) turns every lost large frame into a signal, and `build_too_big_reply`
makes no ICMP without DF. Only `Peer::handle_oversize_frame` fragments. Sending a copy late would reorder it behind smaller frames of its flow, so
a full fix needs such a flow to wait for the receipt, or to be fragmented to 1,200 bytes. ICMP in spite of the missing DF would at least tell the guest.

**Fix:** No change of its own. Since f73498d the frames that a falling MTU has dropped are sent again, and are then fragmented. The script
lost 0 of 800 packets in one run.

**Cost:** None beyond that commit's.

**Tests:** `tests/regression/core/falling-mtu-drops-fragmentable.py`.
