# Upgrade step 6 forgets the `--uplink` of an adoption under 0.2.0, and inbound traffic stops

Status: open. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** the host's address is on a device other than `lo` on which no packet arrives, such as a dummy device in a routed underlay. It
was adopted under 0.2.0 with `--uplink eth0`. After the upgrade the operator runs "`overlay-adopt take-over` once more", as CHANGELOG.md
says, without the option. Within 0.3.0, a repeated command keeps the first one's uplinks.

**Observed:** exit 0, no error on the host, and every frame toward it is lost from then on: 2,698 of 2,698, 2,690 of 2,690, 2,704 of 2,704. 4 of 4 runs.
**Control** (the option is repeated): 0 of 2,700 lost.

**Cause:** `select_record` (src/adopt/adoption.cc:146) takes earlier uplinks only from the adoption record, which 0.2.0 did not write. The
new classifier goes on the device that has the address, and the previous one is detached from the real uplinks (line 99).

**Test:** `tests/regression/operator/upgrade-forgets-uplinks.py`, an expected failure.
