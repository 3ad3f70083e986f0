# Upgrade step 6 is refused if a remote VM was removed since the adoption

Status: open. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** a host is adopted under 0.2.0, after `sync` wrote its forwarding entries. Any VM of its networks on another host is then
removed. After the upgrade, the operator repeats `take-over` (CHANGELOG.md, step 6). In a real fleet this is nearly every host.

**Observed:** exit 3: "vxlan7 leads to MAC address 02:00:00:00:00:03, which no VM of VNI 7 has; add it to the inventory". That is untrue: the
device has been down since the adoption. `hand-back` exits 3 too. `--ignore-mac` for each removed VM, or `--force`, proceeds, but `--force`
also skips the checks that matter. 4 of 4 runs. **Control** (no VM is removed): both exit 0.

**Cause:** `is_adopted` (src/adopt/adoption.cc:65) is false under 0.2.0's classifier, so all checks run, including
`check_remote_entries` (src/adopt/preconditions.cc:105). Nothing has updated those entries since the adoption.

**Test:** `tests/regression/operator/repeated-take-over-refused.py`, an expected failure.
