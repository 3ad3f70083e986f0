# Tagged vm inherits default tags

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** With `libvirt_tags` and no controller, a new VM with a denied tag reuses the MAC address of a deleted VM that had the default tags. It passes the rules in both directions until a controller answers, although the agent has marked its port.

**Cause:** `overlayd` compared a port's mark only for an entry whose tags differed from the default ones.

**Fix:** In a network that accepts libvirt's tags, the entry of a domain goes only to a port with the mark of that domain's tags, and the agent also marks a domain that has none.

**Cost:** In such a network, a VM with the default tags now also waits for its agent when it starts.

**Test:** `tests/regression/cloud/tagged-vm-inherits-default-tags.py`.
