# `overlayd`'s repair of its nftables table made libvirt fail to start a guest

Status: fixed for needless transactions. Severity 3. A regression of [stale-port-filter](stale-port-filter.md), found by a chance failure of
`test_libvirt.py` on a loaded machine.

**Observed:** `virsh create` failed with "ebtables v1.8.9 (nf_tables): RULE_DELETE failed (No such file or directory)", while it appended a rule of the guest's `nwfilter`.

**Cause:** ebtables 1.8.9 fails so if any other nftables transaction is concurrent: without Overlay, 100 `nft add table` commands failed 1 of 300 appends.
`overlayd` rewrote its table whenever the ruleset's generation had changed, so each second of libvirt's commands caused such a transaction. That this one was the
concurrent transaction is inferred, not traced.

**Fix:** `overlayd` reads the change notifications, and rewrites the table only if another writer has changed that table.

**Remains:** A port that appears or leaves still needs a transaction, which can meet another program's ebtables command. Linux offers no lock between them, and the
failed command changes nothing and can be repeated.

**Cost:** One more netlink socket, with a buffer of up to 8 MiB.

**Test:** `tests/regression/adoption/port-filter-disturbs-ebtables.py`.
