# With omit_tags_to_fit, a falling MTU refuses packets that fit, with a signal that contradicts itself

Status: open. Severity 2. Found by an independent model tester of the core.

**Trigger:** A network with `omit_tags_to_fit`, and a VM with 15 tags that sends 1,480-byte packets with DF. The path MTU falls from
1,600 to 1,560, which carries 1,510-byte packets without the option.

**Observed:** Each of them (20, 18 and 20 in 3 of 3 runs) is answered with ICMP fragmentation-needed for an MTU of 1,510, which
is above the packet's size. The guest is told that a packet is too big for an MTU that it fits. The signals also count in
`too_big_late`.

**Cause:** `Measurement::is_exceeded_by()` (src/datapath/header_log.h:99) compares the size with the tags, while
`LargeFrames::get_loss_handler()` (src/datapath/large_frames.cc:170-176) computes the signalled MTU from `min_overhead`, without them.

**Test:** `tests/regression/core/late-signal-for-fitting-frame.py`, an expected failure.
