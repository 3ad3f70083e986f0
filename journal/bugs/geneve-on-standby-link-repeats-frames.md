# Geneve on standby link repeats frames

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** Geneve starts to arrive on a veth link that is no uplink, under TCP with offloads. 57 to 178 datagrams arrive twice, and the sender emits over 7,000 false `suspected` events. The link never becomes an uplink. With wire-sized packets, only the fast path is lost.

**Likely cause:** Only VXLAN makes a device an uplink (src/bridge/socket_redirect.bpf.cc:42; confirmed). For 2 s the receiver then reports the classifier's outdated last frame (src/datapath/adopted/kernel_receiver.cc:280), and it splits aggregates into another count. Read.

**Test:** `tests/regression/fast_path/geneve-on-standby-link-repeats-frames.py`.
