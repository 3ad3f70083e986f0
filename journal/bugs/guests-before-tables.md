# After a reboot, guests have no rules until overlayd is live

Status: fixed. Severity 1. Found by the model that fixed vxlan-removal-drops-rules, by reading.

**How it showed:** on a rebooted adopted host without tables or a controller, denied frames passed between the guests while overlayd ran.

**Cause:** a process that is not live leaves the ports as they are, which is right after a restart. After a reboot they have no classifier.

**Fix:** a process that has installed the classifier blocks every guest port until it is live.

**Cost:** local guests do not reach each other in that time. Before overlayd starts, only the libvirt hook keeps guests from running.

**Test:** `tests/regression/adoption/guests-before-tables.py`.
