# Reused tap keeps former address

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use: a persistent TAP device gets its next guest, with another MAC address, at once. With `--controller-down`, the device stays closed for 2 s without a controller. The new guest is never reported, its frames are dropped, and in most runs no host has an error.

**Likely cause:** Read: src/adopt/port_reporter.cc:109 and 134 keep the confirmed address by ifindex across a change of carrier, and src/adopt/port_discovery.cc:45 lets it replace all other evidence. A gap of a few milliseconds after the first VM's removal also failed, in 2 of 3 runs.

**Test:** `tests/regression/cloud/reused-tap-keeps-former-address.py`.
