# The end of a detour repeats VXLAN frames for an adopted host

Status: open. Severity 2. Found by a developer who read the code. The rest of [long-route-change-repeats-frames](long-route-change-repeats-frames.md).

**How it shows:** In 10 detours of 0.3 s, each of 10 frames arrived twice, in 3 of 3 runs. In Geneve, none did.

**Cause:** These frames have [no sequence numbers](adopted-receiver-outage-loss.md). A marker that overtakes them counts as proof of their loss, and the receiver cannot recognize the late original.

**Not tried:** Sequence numbers for adopted hosts, or a receiver that remembers the hashes of the frames that were sent again.

**Test:** `tests/regression/adoption/adopted-receiver-detour-repeats-frames.py`, an expected failure.
