# The output of `nft list ruleset` does not load while overlayd runs

Status: fixed. Severity 3. A lead of an independent model tester of the kernel connectors.

**How it showed:** `nft -f` failed with "Operation not permitted", so none of the operator's rules were loaded.

**Cause:** The output has the tables that overlayd and its device keeper own, and Linux refuses a transaction that names another owner's table.
Without an owner, `flush ruleset` would open the host's stack to the guests.

**Fix:** The names of those tables end with a space, which `nft` prints unquoted and does not read back. The load creates copies under other names, which `nft` owns, so they end with it.

**Cost:** `nft list table` cannot name them. The output of `nft -j` keeps the space, and so is not helped. See also [saved-ruleset-names-removed-port](saved-ruleset-names-removed-port.md).

**Test:** `tests/regression/devices/saved-ruleset-reload-fails.py`.
