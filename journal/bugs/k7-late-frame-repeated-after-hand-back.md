# K7: a fenced frame that outlives its lease and a hand-back arrives twice

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** One source port from h2 to h1 gets 8 s of delay. h2 fences it and sends the frames again, and h1 is handed back before the originals arrive. The delay is beyond the documented 2 s packet lifetime (W6).

**Observed:** 15 to 17 of 50 frames arrive twice, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** A hand-back waits only for the lease, and the kernel honors no fence (journal/fences.md).

**Failed attempts:**

| Attempt | Result |
|---|---|
| A fence of an unmanaged host lasts 60 s unless a marker lifts it, and `hand-back` waits for that | `hand-back` outlasted the test's 8 s, so the test gave no verdict. 16 of 717 datapath tests failed, among them those for unleased frames that meet a fence. It also only moves the bound |
| A filter outlives the hand-back and drops the fenced source port. It was an nftables rule, added to the test | 0 of 50 frames arrived twice, against 18 without it. After the sender's reboot it dropped 14 of 256 new flows, against none |

**Not tried:** source ports of their own for unleased frames, which would make that filter safe from a sender that has forgotten the fence.

**Test:** `tests/regression/adoption/k7-late-frame-repeated-after-hand-back.py`, an expected failure.

**With the [quarantine](../resend-behind-fence.md):** unchanged. It covers the packet lifetime of 2 s, and the kernel that receives the original after 8 s knows no fence.

**A filter that also requires DF.** The UDP uplink and the classifier now clear DF on unleased packets, so the bit separates a fenced frame from a new one without further ports.
With `ip saddr PEER udp sport PORT ip frag-off & 0x4000 != 0 drop` added by hand before the hand-back, 0 of 50 frames arrived twice. After the sender's restart, 256 of 256 frames
arrived, all without DF. That is one run, and no product code. It is not safe as it stands: the Ethernet uplinks and release 0.4.0 set DF on every packet, so the filter would drop
their new flows after a reboot, as the earlier one did. It needs a flag in the fence request that says "my unleased packets have no DF", a record of the fences that expired without a marker,
and a table that a take-over removes. Those were not built.
