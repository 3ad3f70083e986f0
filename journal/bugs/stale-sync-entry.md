# The sticky entries of `sync` outlive `take-over`, and make a reused address unreachable for good

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** a VM that was remote at the last `sync` is removed after the adoption. Its address is then shared by two VMs, one of them on this host.

**Observed** after the local VM has sent from it: 0 of 20 frames from a remote and 0 of 20 from a local guest. Repeated in 3 of 3 runs.
The control (a new address) gets 20 and 20. The same happened for such an address behind a local `is_gateway` VM (one run).

**Cause:** `sync` writes a static, sticky bridge entry on the VXLAN device for every remote VM (src/adopt/fdb_sync.cc:20, src/bridge/netlink.cc:177).
Nothing removes it after `take-over`, and overlayd replaces only those of exclusive addresses (src/bridge/port_binder.cc:291-294).

**Test:** `tests/regression/adoption/stale-sync-entry.py`, an expected failure.
