# The output of `nft list ruleset` does not load after a guest's port is gone

Status: open. Severity 3. Found while fixing [saved-ruleset-reload-fails](saved-ruleset-reload-fails.md).

**Observed:** `nft -f` fails with "Interface does not exist", and changes nothing. Saving only the operator's own tables avoids it.

**Cause:** Linux lists every table, and `nft` prints an ifindex as the device's name, which it must resolve again when it loads the file.

**Not tried:** Sets that declare the wrong byte order would print as numbers. A reload of `bridge overlayd` would then block every guest until overlayd repairs it, which is worse than the refusal.

**Test:** `tests/regression/adoption/saved-ruleset-names-removed-port.py`, an expected failure.
