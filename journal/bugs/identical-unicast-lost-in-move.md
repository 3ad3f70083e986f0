# A live move loses an unmanaged sender's identical unicast frames

Status: fixed. Severity 3. Found by an independent model tester of adoption. A regression of 6b1f8a6.

**How it showed:** 597 of 600 identical frames arrived from a host that flooded nothing.

**Cause:** The new host took a direct frame for the second copy of an equal one that it had pulled up to 5 ms earlier.

**Fix:** It does so only for a source that was seen to flood in the last 4.5 s: the armed port has refused its unicast, or a pair of its copies has arrived.

**Cost:** A flooding source without that evidence [has its first frames repeated](move-repeats-first-flooded-unicast.md), as all were before 6b1f8a6.

**Test:** `tests/regression/adoption/identical-unicast-lost-in-move.py`.
