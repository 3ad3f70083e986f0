# New ports are open between `nft flush ruleset` and the table's restoration

Status: fixed. Severity 1. The rest of [flush-unblocks-new-ports](flush-unblocks-new-ports.md), found in its fix.

**Measured:** with `overlayd` down and a restarted guest, denied frames passed for 0 to 4.7 ms in 10 flushes on a busy machine, with a median of 0.8 ms.

**Not tried:** a copy that the keeper owns, which a flush leaves. No other process can update or delete it, so a slow keeper would block the new guests of a running `overlayd`, of release
0.3.0, or of a host that was handed back. Both tables would also learn ports from the frames that they drop, and only the first sees those. `NFT_TABLE_F_PERSIST` needs Linux 6.9.

**Fix:** The keeper owns a mirror, which judges only the frames that the original has not. See [bridge-isolation](../bridge-isolation.md).

**Test:** `tests/regression/adoption/flush-precedes-restoration.py`.
