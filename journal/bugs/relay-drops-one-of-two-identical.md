# The end of a relay loses one of two identical frames

Status: open. Severity 3. Found by a developer who read the code. The rest of [relay-drops-identical-unicast](relay-drops-identical-unicast.md).

**Trigger:** An unmanaged host's guest sends the same frame twice, and the host's entry changes between the two. The direct one reaches the new host first, or within 5 ms of the relayed one.

**Cause:** That is what the two copies of one flooded frame look like, and [nothing tells them apart](move-repeats-first-flooded-unicast.md). Without the pairing, a flood's first frames would arrive twice.

**Test:** `tests/regression/adoption/relay-drops-one-of-two-identical.py`, an expected failure that depends on timing.
