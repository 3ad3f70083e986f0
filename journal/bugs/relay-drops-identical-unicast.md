# The end of a relay loses an unmanaged sender's identical unicast frames

Status: fixed. Severity 3. Found by an independent model tester of c6aacde.

**Trigger:** A `nolearning` host sends 1,000 identical frames/s through a moved VM's old host, and then runs `sync`.

**Observed:** 3 or 4 of 2,000 frames were lost, in 3 of 4 runs.

**Cause:** `RelayFilter` treated each relayed frame as flooded, so a direct frame that equaled one of the last 5 ms was discarded as its copy.
The last relayed frames [were also overtaken](relay-drops-overtaken-unicast.md).

**Fix:** Contents that the relay has delivered twice without a direct copy are not paired, because the guest repeats them.

**Cost:** If the host begins to flood such a stream, the frames of one round trip and 5 ms arrive twice.

**What remains:** One relayed frame and an equal direct one within 5 ms count as a flood's two copies. [Nothing tells them apart](move-repeats-first-flooded-unicast.md).

**Tests:** `tests/regression/adoption/relay-drops-identical-unicast.py` and `RetiredOldHost.IdenticalFramesAllArriveWhenTheEntryChanges`.
