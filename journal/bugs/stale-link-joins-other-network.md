# A renamed VM's link leads its guest into another tenant's network at a start

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Trigger:** rename the running vhost-user VM vm1 to `web`. While `overlayd` is down, remove `web` and add a `web` in another network. The
old guest reconnects to vm1.sock during the start.
The script retries every 10 ms and has 40 TAP ports to be deterministic. The window is the creation of the later ports, about 10 ms for each
TAP port here, so QEMU's 1 s retry would hit it only sometimes.

**Observed** (3 of 3 runs): network a's guest stays connected to network b's port and gets 20 of 20 frames. No error in `status`.

**Cause:** the link vm1.sock -> web.sock stays until `update_directory`, at the end of `create_missing_ports`, while the new web.sock
already listens. `admit_process` looks only for
the key (web, pid), and the record has (vm1, pid). Remove wrong links before any socket is created or renamed.

**Fix:** The links of renamed VMs are removed before any socket is created or renamed, and restored afterwards.

**Cost:** A renamed VM's guest that reconnects in that moment has to try again.

**Tests:** `tests/regression/devices/stale-link-joins-other-network.py`.
