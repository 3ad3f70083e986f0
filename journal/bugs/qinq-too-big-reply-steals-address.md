# A too-big reply with two VLAN tags takes a shared address from its local owner

Status: fixed. Severity 2. Found by an independent model tester of the kernel connectors.

**How it showed:** After a restart of overlayd and one QinQ jumbo frame, the remote backup got the client's frames instead of the local master.

**Cause:** `would_too_big_reply_move_address` expected IP behind the Ethernet header, but Linux removes only the outer tag.

**Fix:** It skips the inner tags. The classifier's fragment parsers need no change: they serve connection tracking, which does not look behind an inner tag.

**Test:** `tests/regression/adoption/qinq-too-big-reply-steals-address.py`.
