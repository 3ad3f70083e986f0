# `sync` cuts off a VM that the cloud migrates between unmanaged hosts

Status: fixed. Severity 1. Found by an independent model tester.

**Cause.** `sync` took the inventory as the authority. It pinned every remote VM to the VXLAN device with a sticky entry, undid what the kernel had learned, and removed
hosts without a listed VM from the flood list.

**Fix.** It [writes entries only where nothing else does](../agent.md#which-entries-the-agent-writes), and none is sticky.

**What remains.** Adopted hosts reach such a VM only after `vm move --cold`. An unannounced migration from a managed host cuts the VM off from the `nolearning` hosts that
have the agent's entry for it, and `--force` on a `nolearning` device does the same for any VM.
An adopted host takes a declared address only from its listed host, and without reports nothing [tells a migration from a false address](../present-reports.md#what-stays).
`test_unannounced_migration_of_a_declared_vm_keeps_its_network` is an expected failure.

**Tests.** `tests/regression/platforms/sync-cuts-off-migrated-vm.sh`, `tests/regression/adoption/agent-leaves-other-entries.py`.
