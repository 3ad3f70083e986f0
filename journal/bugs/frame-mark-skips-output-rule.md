# Rules for tunnel packets did not see a frame's mark

Found by an independent model tester of the datapath. A bridge rule marked a frame, and 50 of 50 datagrams then passed `ip rule fwmark 5 blackhole` and `meta mark 5 drop`. None did under kernel VXLAN.

**Cause:** kernel VXLAN keeps the mark for its route lookup and the `output` hook. The classifier and the workers send without it, and path selection assumed the mark 0.

**Fix:** `overlayd` tries each mark that a routing rule, a firewall rule or an IPsec policy tests. The classifier drops the frames with a mark that would stop or protect their packet.
Dropping every marked frame was rejected, because Proxmox's firewall marks the frames that it accepts. Sending with `SO_MARK` would need the mark of each frame in the relay, the backlog and every repetition.

**Limits:** one peer's restriction drops the mark's frames for all peers. Each comparison is tried alone. A mark that only selects another Ethernet route is still ignored, and a new rule applies once `overlayd` has read it.

**Tests:** `tests/regression/fast_path/frame-mark-skips-output-rule.py`, and `MarkTest`.
