# A new port's first broadcasts from a further address are lost

Status: fixed. Severity 2. Found by an independent model tester of mixed fleets.

**How it showed:** In the first 55 ms after an adopted VM's arrival, 11 frames from an `extra_macs` address were counted as
`drop_spoofed_source`, and two broadcasts from its own address were repeated.

**Cause:** The classifier relays a frame with the index of its source address as soon as the port is identified. The workers got the slots and
indexes only after the control thread had bound all ports.

**Fix:** A worker that reads a frame of a slot or an index that it does not know waits for the update in progress.

**Cost:** That worker stops for the rest of the update.

**Test:** `tests/regression/adoption/new-port-drops-further-address.py`.
