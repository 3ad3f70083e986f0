# One early frame from a listed further address blocks a named port for good

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** In a network without rules, a port had its VM's `interface` name and no `fe` address. Its guest sent only from an `extra_macs` address, once before `vm add`. 0 of 20 frames passed afterwards.

**Cause:** Any source other than the VM's `mac` counted as the sign of another VM.

**Fix:** A source that the VM with the port's name may use does not count: one of its `extra_macs`, or a gateway's unlisted address. Any other source still does.

**Test:** `tests/regression/adoption/further-address-blocks-named-port.py`.
