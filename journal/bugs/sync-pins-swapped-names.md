# `sync` gives a VM's frames to another guest for good, and `take-over` then gives that guest the VM's identity

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** two guests restarted with each other's TAP names, and one got all 20 frames for the other, also after
`take-over` under tag rules.

**Cause:** `sync` wrote a sticky entry on a port's name alone, and that entry then counted as traffic from the guest.

**Fix:** `sync` pins a local VM only to a port with its `fe` address, or to one that cannot learn, and removes other sticky
entries of listed addresses. Sticky entries are no evidence for `import`, `take-over` or `overlayd`.

**Rejected:** a static entry that is not sticky. It survives the loss of the carrier, so a persistent TAP device would pass it to
its next guest.

**Cost:** the bridge floods frames for a silent guest without an `fe` address, as any Linux bridge does. Under tag rules,
`take-over` refuses such a port until the guest has sent.

**Tests:** `tests/regression/adoption/sync-pins-swapped-names.py`, `SyncPinsALocalVmOnlyToAPortWithItsAddress`.
