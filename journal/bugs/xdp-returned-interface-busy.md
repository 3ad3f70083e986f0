# An AF_XDP uplink stayed down after its interface had left the namespace and returned

Status: fixed. Severity 3. Found by an independent model tester of ports and uplinks.

**Symptom:** "attach the XDP program: Device or resource busy", until a restart.

**Cause:** the move unbinds the sockets but leaves the XDP link on the device, and the old adapter held that link while the new one was made.

**Fix:** `Adapter::make_replacement` detaches the old programs first.

**Test:** `tests/regression/devices/xdp-returned-interface-busy.py`.
