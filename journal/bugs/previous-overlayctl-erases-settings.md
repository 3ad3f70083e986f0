# `export` and `apply` with `overlayctl` 0.2.0 erased the settings that 0.3.0 added

Status: fixed for `apply`. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** The controllers are current, and an operator's machine still has `overlayctl` 0.2.0. It exports the inventory and applies that file.

**Observed:** Both commands exited 0. `extra_macs`, `rate_limit_mbit` and `exempt` were gone, and 0 of 50 frames reached the further address.

**Cause:** The old client ignores the fields that it does not know, and no upgrade step replaced it.

**Fix:** The current client marks its `apply`. An unmarked one is refused if it would erase all of those settings. The changelog has the upgrade step.

**Rejected:** Refusing the export. The requests of 0.2.0 and 0.3.0 are the same bytes, so that would end the backups of a correct 0.3.0 client. What 0.2.0 prints therefore still
lacks the settings.

**Cost:** `overlayctl` 0.3.0 cannot remove the last of those settings with `apply`. `vm set` still does.

**Test:** `tests/regression/control/previous-overlayctl-erases-settings.py`.
