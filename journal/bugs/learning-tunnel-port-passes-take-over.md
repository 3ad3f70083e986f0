# `take-over` accepts an FRR host without `learning off` while its network has no remote VM

**Status:** fixed. **Severity:** 1.

Found by an independent model tester of the clients and connectors.

**Trigger:** An FRR host's VXLAN port lacks `learning off`, and has no remote entry at the take-over. Its guest later migrates to an unmanaged host.

**Observed:** `take-over` succeeds, although docs/platforms/evpn.md says that it refuses the host. After the migration and QEMU's five announcements,
the guest is unreachable until it sends again.

**Cause:** `take-over` detects a routing daemon only by its remote entries. Without one, the guest's entry was sticky, so FRR installed a sticky entry on the new host, whose bridge ignored the announcements.

**Fix:** On a VXLAN device that does not learn, a guest's entries stop being sticky when its move is armed, whatever the bridge port's setting.

**Rejected:** Refusing every such host would refuse OpenStack's l2population, which has the same settings.

**Open:** A migration that no hypervisor announces arms no move, and still meets the sticky entry on such a host.

**Test:** `tests/regression/connectors/learning-tunnel-port-passes-take-over.py`.
