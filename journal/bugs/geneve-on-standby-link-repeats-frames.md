# Geneve on standby link repeats frames

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** Geneve starts to arrive on a veth link that is no uplink, under TCP with offloads. 57 to 178 datagrams arrive twice, and the sender emits over 7,000 false `suspected` events. The link never becomes an uplink. With wire-sized packets, only the fast path is lost.

**Cause:** Only VXLAN made a device an uplink. And a packet that missed the classifier left no trace in the path's record, so the receiver reported an outdated last frame.

**Fix:** The raw socket's filter, which sees every tunnel packet for the host, reports the device of a Geneve packet too. It also flags the path's record for each packet without a verdict, as a punt does.

**Test:** `tests/regression/fast_path/geneve-on-standby-link-repeats-frames.py`.
