# After a reboot, the libvirt hook lets domains start while overlayd has never run

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** an adopted host reboots, and overlayd fails before it has opened its runtime directory (an invalid configuration, a broken
package). `Before=libvirtd.service` only orders the units, so libvirt starts its domains.

**Cause:** src/adopt/libvirt_hook.cc:79 decides whether the host is adopted by `RUNTIME/adoption.json`, a symbolic link that only a running
overlayd creates (src/daemon/adopted_ports.cc:58).

**Test:** `tests/regression/adoption/hook-passes-without-overlayd.py`, an expected failure.
