# A late too-big event for a gateway's multicast names the wrong group

Status: fixed. Severity 3. The rest of [too-big-event-wrong-destination](too-big-event-wrong-destination.md), which an independent model tester of tenants' features found.

**Trigger:** during a move, a falling MTU drops a gateway's directed copy from an unlisted address, for a group that IP does not imply. The event had ff:ff:ff:ff:ff:ff.

**Cause:** the group is in the copy's trailer, and the header record, the crash log and the handover state had only its first 128 bytes.

**Fix:** they and `SmallFrameLosses` keep the trailer. The event's sizes no longer count it.

**Cost:** 8 bytes for each record, and a new version of the crash log.

**Test:** `tests/regression/devices/late-event-names-wrong-group.py`.
