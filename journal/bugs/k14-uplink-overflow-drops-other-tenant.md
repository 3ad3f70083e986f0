# K14: a flood that overflows a worker's uplink costs another tenant frames

Status: fixed, together with [k14-unmanaged-sender-loses-frames](k14-unmanaged-sender-loses-frames.md). Severity 2. Found by an independent model tester of resource exhaustion.

**Trigger:** Guests on four hosts flood a VM on h2 (one worker) with 1,400-byte frames for 5 s. Another tenant sends 500 frames/s from h1 to h2.

**Observed:** It loses 197 and 526 of about 2,515 frames, with a median delay of 55 to 72 ms, in 2 of 2 runs. `drop_receive_socket` was 202,179 in the first.

**Cause:** All tenants share the worker's receive socket, and nothing slowed the senders.

**Fix:** Once the socket is half full, the worker sends its heaviest sources a rate limit (`SenderLimits`), and their hosts drop the excess. The limit follows from the measured read rate,
so the backlog after a pause does not limit a source that sends more slowly.

**Rejected:** A classic socket filter cannot tell the packets of a GRO run apart, and eBPF needs a further capability. The socket's growth is no usable trigger, because Linux
releases its memory in large steps. Pausing the guest's port would delay its frames for other hosts.

**Measured:** With a load average of 60 to 130 on 32 cores, 8 of 10 runs lost nothing, with a median delay of 0.4 to 32 ms and a maximum of 81 to 215 ms. The other two lost 96 and 219 frames,
probably because the worker lacked CPU time, which was not traced. Before, 2 of 2 runs lost 446 and 960. No idle machine was available.

**Cost:** A burst above the read rate that would have fitted into the socket's second half can now lose frames. A new message type, which 0.3.0 is not sent. Four system calls for each 1,024 packets received.

**Tests:** `tests/regression/stress/k14-uplink-overflow-drops-other-tenant.py` and `SenderLimitsTest`.

**After that fix,** on a lightly loaded machine, 3 of 7 runs still lost 5 to 20 of the other tenant's 2,510 frames, with up to 9,613 socket drops. The flood's onset probably outruns the first limits.

**Second fix:** after an overflow the receiver used to skip every gap. It now skips only those of a host that is over 512 frames ahead on a path, and requests the others' frames
until they arrive, for up to 500 ms. That needs nothing from the flood's hosts. At a load average of 130 to 165, the script lost nothing in 7 of 8 single runs (the other lost 8 frames)
and in 4 of 6 that ran in pairs. With `--unmanaged-flood`, four runs lost 0, 0, 0 and 5 frames, beside four of the previous build with 97 to 640. Four further runs lost 0, 52, 106 and 482.

**Its cost:** in an overflow, a light sender's frames wait up to 500 ms behind a gap, and a worker holds up to 16 MiB behind gaps. `RetransmissionTest.*WhileTheUplinkOverflows` test it.
