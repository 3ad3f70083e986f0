# A late too-big event for a gateway's multicast names the wrong group

Status: open. Severity 3. The rest of [too-big-event-wrong-destination](too-big-event-wrong-destination.md).

**Trigger:** during a move, a falling MTU drops a gateway's directed copy from an unlisted address, for a group that IP does not imply. The event has ff:ff:ff:ff:ff:ff.

**Cause:** the group is in the copy's trailer, and the header record, the crash log and the handover state have only its first 128 bytes. Adding it to them was not attempted.

**Test:** `tests/regression/devices/late-event-names-wrong-group.py`, an expected failure.
