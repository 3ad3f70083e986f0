# Removing the package leaves guests' bridges closed

Status: fixed. Severity 3. Found by reading the package's scripts.

**Cause:** the tables `overlayd-guests` outlast `overlayd`, and `prerm` did not delete them. They stayed until a reboot.

**Fix:** `prerm` deletes them with `nft`, which the package recommends.

**Test:** `tests/regression/operator/removal-leaves-guest-tables.sh`.
