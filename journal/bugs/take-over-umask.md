# `take-over` with umask 027 leaves the host adopted, but unable to attach ports or change rules

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** overlayd runs as its own user with the capabilities of the shipped unit and drop-in. Root runs `take-over` with umask 027
(or 077), the default of hardened servers.

**Observed:** the owner changes, and then the command exits 1 with `read RUNTIME/adoption.json: Permission denied`. A repeat fails in the
same way. overlayd has the traffic but no longer updates the classifier: after `vm set-tags --wait`, 20 of 20 denied frames are delivered,
and a restarted guest sends 0 of 20 frames. Repeated in 3 of 3 runs. The control (umask 022) exits 0, with 0 and 20.

**Cause:** `save_adoption_record` (src/bridge/adoption_record.cc:69) creates the file as root with mode `0644 & ~umask` in overlayd's state
directory. `open_classifier` (src/daemon/adopted_ports.cc:57-59) discards the classifier before it reads the record, and throws on each retry.

**Test:** `tests/regression/adoption/take-over-umask.py`, an expected failure.
