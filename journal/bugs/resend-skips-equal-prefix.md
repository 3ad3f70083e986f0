# After a fence, lost frames are not resent if their first 128 bytes equal those of the last delivered frame

Status: fixed. Severity 2. Found by an independent model tester of the core.

**How it showed:** a flow whose frames differ only after byte 128 lost 3 to 30 frames when its path died.

**Cause:** the receiver named its last frame by a hash of 128 bytes, and the sender took the newest match for delivered.

**Fix:** replies add a hash of the whole frame, and the sum of the path's hashes, which also counts frames that are equal in every byte.
The sum starts from a new seed whenever the receiver loses it, so that a restart cannot make delivered frames look lost. Where it matches no position,
the newest equal frame still counts as delivered. The hashes of large frames needed no change: their sum counts equal frames, whose signals are equal too.

**Rejected:** a count of consecutive equal frames. It misses alternating ones, and is too low after a restart, which would repeat frames.

**Cost:** both hosts hash every byte of a copied frame. Toward release 0.3.0 the bug remains.

**Tests:** `tests/datapath/resend_test.cc`, `tests/regression/core/resend-skips-equal-prefix.py`.
