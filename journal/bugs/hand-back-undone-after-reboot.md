# `hand-back` on a rebooted host without overlayd reports success, restores no traffic, and is undone later

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** `hand-back` exited 0, 0 of 20 outbound frames were delivered, and the next start of `overlayd` adopted the host
again.

**Cause:** it wrote forwarding entries only if it found a classifier, and took a missing link for a missing adoption record.

**Fix:** it always writes and verifies the entries, finds the record as the hook does, and refuses a managed host whose state
directory it cannot find. It ends by checking that the kernel has the traffic.

**Tests:** `tests/regression/adoption/hand-back-undone-after-reboot.py`,
`test_hand_back_and_the_hook_find_the_record_through_the_configuration`.
