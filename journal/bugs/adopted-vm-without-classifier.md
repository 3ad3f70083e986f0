# A managed host with adopted VMs but no classifier loses all their frames and reports no error

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** an adopted host reboots with an empty state directory (a reinstallation or a replaced disk; a backup from before the
adoption would do the same). overlayd gets its tables from the controller and goes live.

**Cause:** only `STATE/adoption.json` says that the host is adopted. Without it, `update_ports` calls `set_problems({})`
(src/daemon/adopted_ports.cc:167-169), although the tables call the host managed and give it adopted VMs.

**Test:** `tests/regression/adoption/adopted-vm-without-classifier.py`, an expected failure.
