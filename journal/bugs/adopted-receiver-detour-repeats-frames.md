# The end of a detour repeats VXLAN frames for an adopted host

Status: fixed. Severity 2. Found by a developer who read the code. The rest of [long-route-change-repeats-frames](long-route-change-repeats-frames.md).

**How it shows:** In 10 detours of 0.3 s, each of 10 frames arrived twice, in 3 of 3 runs. In Geneve, none did.

**Cause:** These frames have [no sequence numbers](adopted-receiver-outage-loss.md). A marker that overtakes them counts as proof of their loss, and the receiver cannot recognize the late original.

**Failed attempt:** With sequence numbers for adopted hosts, 0 of 10 frames arrived twice, but [GRO then reordered and repeated TCP segments](adopted-receiver-outage-loss.md).

**Rejected at first:** A receiver that remembers the hashes of the frames that were sent again. If the original was really lost, it would discard a guest's next identical frame instead,
unless the sender announced each of those too. A fence of 2 s before each repeat would stop a bulk pair, which uses all 16 paths, for that long after every outage.

**Fix:** that fence, with [a spare port](../resend-behind-fence.md) on which the pair continues. 0 of 10 frames then arrived twice.

**Tests:** `Quarantine`, `tests/regression/adoption/adopted-receiver-detour-repeats-frames.py`.
