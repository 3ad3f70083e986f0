# Unicast that an unmanaged host floods only after a move's arrival can arrive twice

Status: open. Severity 3. Found by a developer. The rest of [move-repeats-flooded-unicast](move-repeats-flooded-unicast.md).

**Trigger:** The source has flooded nothing to the VM in the last 4.5 s, and floods between the arrival and the old host's retirement. Its first frame arrives twice.

**Cause:** One copy through the old host and then an equal direct one are also what two identical frames look like when the sender changes its entry.

**Tried:** Pairing them in every case (6b1f8a6) [lost 3 of 600 identical frames](identical-unicast-lost-in-move.md) of a sender that did not flood. A repeat is the smaller harm.

**Test:** `tests/regression/adoption/move-repeats-first-flooded-unicast.py`, an expected failure.
