# Eviction drops tags of restarted vm

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** docs/maintenance.md:17 says that reporting hosts need no `vm move` before `evict`. A VM with a tag restarts on another host, and the dead one is evicted within 15 s of that, or before it. The VM returns with the default tags, and passes the rule that denied it.

**Likely cause:** The eviction removes declared VMs although another host has reported their ports: src/inventory/edit.cc:770, src/controller/discovery/port_driver.cc:142. Confirmed.

**Test:** `tests/regression/operator/eviction-drops-tags-of-restarted-vm.py`.
