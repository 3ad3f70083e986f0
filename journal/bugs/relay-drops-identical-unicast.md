# The end of a relay loses an unmanaged sender's identical unicast frames

Status: open, with no attempt in code. Severity 3. Found by an independent model tester of c6aacde.

**Trigger:** A `nolearning` host sends 1,000 identical frames/s through a moved VM's old host, and then runs `sync`.

**Observed:** 3 or 4 of 2,000 frames are lost, in 3 of 4 runs. Numbered frames all arrive.

**Cause (from the code):** `RelayFilter::admit_relayed_frame` treats each relayed frame as flooded, so a direct frame that equals one of the last 5 ms is discarded as its copy.
Without that, a sender that floods has its frames repeated.

**Test:** `tests/regression/adoption/relay-drops-identical-unicast.py`, an expected failure that depends on timing.
