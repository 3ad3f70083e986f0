# A moved TAP device loses frames in a restart of an overlayd that may enter namespaces

Status: fixed. Severity 2. The rest of [tap-restart-loses-frames](tap-restart-loses-frames.md), found in its fix. The shipped unit does not have it, because systemd and the keeper hold such a device there.

**Cause:** a process that can open the device again gives the keeper no descriptor of it.

**Not tried:** keeping it for 6 s, as a local one. A held device has a carrier, by which `TapDevices::find_device` takes an unrecorded device for that of another host.

**Fix:** the keeper holds every moved device, whatever `overlayd`'s privileges. The objection was wrong: a device that the keeper holds is never unrecorded,
because its descriptor names its namespace. A keeper whose socket file is deleted closes everything, so the carrier ends when nobody can fetch the device.

**Test:** `tests/regression/core/moved-tap-restart-loses-frames.py`.
