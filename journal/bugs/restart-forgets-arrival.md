# Restart forgets arrival

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** A guest migrates from an unmanaged host while the new host's `overlayd` is down for 8 s. The arrival is never reported. Until the guest sends, it gets no unicast, and nothing from its own host. Remote broadcasts arrive. A restart at once, or an adopted old host, passes.

**Likely cause:** Confirmed by those two variants: src/datapath/migration/moving_port.cc:95 polls the classifier only in an ordered move, and the relay's frames end with the device keeper's 6 s.

**Test:** `tests/regression/cloud/restart-forgets-arrival.py`.
