# Hand back repeat skips failed host

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** `rollback --hand-back` fails on a host, here for one paused peer, and asks to be repeated. The repeat skips that host and exits 0, and `status` shows it as unmanaged, but `overlayd` has its traffic. Stopping `overlayd`, as docs/adoption.md then permits, cuts off its VMs. One full disk leaves every host in that state.

**Likely cause:** The host is marked unmanaged, which clears `adoption`, before the owner changes: src/adopt/adoption.cc:192, src/inventory/edit.cc:317. The command selects hosts by that record: src/controller/adoption/fleet_service.cc:236. Confirmed.

**Test:** `tests/regression/operator/hand-back-repeat-skips-failed-host.py`.
