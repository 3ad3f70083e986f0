# The end of a relay loses one of two identical frames

Status: fixed. Severity 3. Found by a developer who read the code. The rest of [relay-drops-identical-unicast](relay-drops-identical-unicast.md).

**Trigger:** An unmanaged host's guest sends the same frame twice, and the host's entry changes between the two. The direct one reaches the new host first, or within 5 ms of the relayed one.

**Cause:** That is what the two copies of one flooded frame look like, and the new host pairs them. Without the pairing, a flood's first frames would arrive twice.
Where [the copies cannot be told apart](move-repeats-first-flooded-unicast.md), that forces a loss or a repeat. The loss here is the code's choice.

**Fix:** `RelayFilter` is gone. A relayed and a direct frame are paired only [with evidence of a flood](../agent.md#floods-and-identical-frames).

**Test:** `tests/regression/adoption/relay-drops-one-of-two-identical.py`.
