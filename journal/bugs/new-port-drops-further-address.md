# A new port's first broadcasts from a further address are lost

Status: fixed. Severity 2. Found by an independent model tester of mixed fleets.

**How it showed:** In the first 55 ms after an adopted VM's arrival, 11 frames from an `extra_macs` address were counted as
`drop_spoofed_source`, and two broadcasts from its own address were repeated.

**Cause:** The classifier relays a frame with the index of its source address as soon as the port is identified. The workers got the slots and
indexes only after the control thread had bound all ports.

**Fix:** A worker that reads a frame of a slot or an index that it does not know waits for the update in progress.

**Cost:** That worker stops for the rest of the update.

**Test:** `tests/regression/adoption/new-port-drops-further-address.py`.

**Later failures:** At a load average above 100, the script failed in 8 of 16 runs, also with `--control`. It put the new port on the bridge, took it off, and waited 0.3 s. If `overlayd` was slower than that, the port's
first frames passed by its earlier identification, and the next ones were sent while it was on no bridge. In the two traced runs, the port's own `rx_dropped` had all but two of the lost frames.
The script now starts with a port that has never been on a bridge, and passed 16 of 16 runs under the same load.
