# `hand-back` on a rebooted host without overlayd reports success, restores no traffic, and is undone later

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** an adopted host reboots, and overlayd does not start, the usual reason for a hand-back. The operator runs `hand-back`.

**Observed:** it prints `the kernel already forwards for h1`, exits 0 and marks the host unmanaged. But:

**Cause:** (1) src/adopt/adoption.cc:116-118 writes the entries only if it finds a classifier. (2) `remove_adoption_record`
(src/bridge/adoption_record.cc:72-78) reaches the record only through a symbolic link in the runtime directory, which a reboot removes,
and takes a missing link for a missing record. `open_classifier` (src/daemon/adopted_ports.cc:64) trusts the record although the tables call
the host unmanaged.

**Test:** `tests/regression/adoption/hand-back-undone-after-reboot.py`, an expected failure.
