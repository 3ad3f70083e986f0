# Two kinds of `apply` lowered a running VM's usable MTU without `--accept-mtu-reduction`

Status: fixed. Severity 3. Found by an independent model tester of the operator's tools.

**Trigger:** At `switched`, one file renames a VM and gives it 15 tags. Or it lowers the `underlay_mtu` of an unmanaged host.

**Observed:** Exit status 0. In the first case 0 of 50 frames of 1,514 bytes arrived afterwards.

**Cause:** The check matched VMs by name, although hosts match them by VNI and MAC address. It took a listed MTU only from a new host.

**Fix:** It matches by address first, and checks every network of an unmanaged host whose `underlay_mtu` changes.

**Cost:** Such an edit scans all networks.

**Test:** `tests/regression/control/mtu-guard-misses-apply.py`.
