# Incus user data read as settings

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**How it showed:** An Incus VM's cloud-init user data has a line `volatile.eth0.hwaddr: ...`, which is rare. The inventory gets that address, the VM has no network, and the host has no error.

**Cause:** The agent read `backup.yaml` line by line.

**Fix:** It parses the file with yaml-cpp, once for each content.

**Test:** `tests/regression/public_reports/incus-user-data-read-as-settings.py`.
