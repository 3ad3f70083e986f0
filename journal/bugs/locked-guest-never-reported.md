# Locked guest never reported

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** A running Proxmox guest has a leftover `lock: migrate` when its host joins. It is never added, no host has an error, and another host's take-over cuts it off.

**Cause:** The controller dropped a leaving port that the inventory did not have on its host.

**Fix:** A leaving port adds its VM, and claims one that runs nowhere else. It still starts no live move.

**Test:** `tests/regression/cloud/locked-guest-never-reported.py`.
