# Reused tap keeps former address

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** Plain use: a persistent TAP device gets its next guest, with another MAC address, at once. With `--controller-down`, the device stays closed for 2 s without a controller. The new guest is never reported, its frames are dropped, and in most runs no host has an error.

**Cause:** The agent, the classifier and the bridge each kept the previous guest's address across a change of carrier.

**Fix:** The agent keeps a chosen address in a mark with the port's carrier ID. When that changes, the agent removes the bridge's entry and `overlayd` the classifier's confirmation.

**Test:** `tests/regression/cloud/reused-tap-keeps-former-address.py`.
