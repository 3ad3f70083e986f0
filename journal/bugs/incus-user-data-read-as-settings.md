# Incus user data read as settings

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** An Incus VM's cloud-init user data has a line `volatile.eth0.hwaddr: ...`, which is rare. The inventory gets that address, the VM has no network, and the host has no error.

**Likely cause:** `src/adopt/incus_instances.cc:23` parses `backup.yaml` by lines, and takes a block scalar's text for settings. Confirmed by the reported address.

**Test:** `tests/regression/public_reports/incus-user-data-read-as-settings.py`.
