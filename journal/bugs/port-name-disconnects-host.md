# A bridge port whose name is not valid UTF-8 cuts an adopted host off from the controllers

Status: open. Severity 3. Found by an independent model tester of the operator's tools.

**Trigger:** an unidentified port appears on an adopted bridge, and its name is not valid UTF-8. The script uses `tap-drucker-abüro`
truncated to Linux's 15 bytes, which splits the `ü`. A Latin-1 name does the same.

**Observed:** every stream to a controller ends at the host's first status: 19 joins in 23 s. `status` calls the host "down or cut off", with no error.
It confirms no stage or edit, so `--wait` exits 4, for as long as the port exists. 3 of 3 runs. **Control** (14 bytes): the host stays connected, and the error names the port.

**Cause:** `PortBinder::bind_network` (src/bridge/port_binder.cc) puts the kernel's name into the problem, and `Daemon::get_host_status`
(src/daemon/daemon.cc) copies it into the protobuf `string` `HostStatus.error`. The controller cannot parse that message.

**Test:** `tests/regression/operator/port-name-disconnects-host.py`, an expected failure.
