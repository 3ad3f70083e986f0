# The output of `nft list ruleset` does not load after a guest's port is gone

Status: fixed. Severity 3. Found while fixing [saved-ruleset-reload-fails](saved-ruleset-reload-fails.md).

**Observed:** `nft -f` fails with "Interface does not exist", and changes nothing. Saving only the operator's own tables avoids it.

**Cause:** Linux lists every table, and `nft` prints an ifindex as the device's name, which it must resolve again when it loads the file.

**Failed attempt:** The table's keys were the ifindexes with bit 30 set, which `nft` prints as numbers. The test passed. But a ruleset that was saved before a hand-back then loaded afterwards too,
and its stale table cut off a restarted guest: 0 of 20 frames arrived from a local and from a remote guest, and nothing would repair it. The refusal is the milder fault.

**Fix:** The keys of that attempt, and a loaded copy of the table has no effect, which `saved-ruleset-outlasts-adoption.py` checks. See [bridge-isolation](../bridge-isolation.md).

The script missed a second cause: the table that isolates each relay named it, in a set and in a netdev hook. Relays now have their own IP and ARP rules without a name, and
`saved-ruleset-fails-at-boot.py` loads the ruleset in an empty namespace of Linux 6.1. The netdev hooks of `tap` ports still name devices, which only Linux 6.16 or later loads while they are missing.

**Failed attempts for `tap` ports:** On Debian's 6.1, `nft -f` also refuses a chain for a missing device in a dormant table, in the `inet` family, and in a list of devices that has `lo` too.
So no form of that hook loads. It cannot be replaced by a set in a later hook, as for the relays, because it must mark the frames before a macvlan device or a bridge takes them.
A tc program could do that, and was not built: the device keeper has no `CAP_BPF`, and before Linux 6.6 it needs a `clsact` qdisc, which conflicts with a guest's `ingress` qdisc.
`saved-ruleset-names-tap-port.py` is an expected failure for this.

**Test:** `tests/regression/adoption/saved-ruleset-names-removed-port.py`.
