# A TAP device that was moved under 0.3.0 is still cut off silently by a restart under systemd

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Trigger:** move a TAP device into its guest under 0.3.0, upgrade by a handover, and later restart with systemd's descriptor store. The
script plays the store as test_port_identity.py does; no real systemd ran.

**Observed** (3 of 3 runs): 0 of 10 pings, a second `tap1` on the host, and no error in `status`.

**Cause:** the device never gets the second mark, since `claim_tap_device` returns for a name that is not local. `is_device_of` then demands
`!has_carrier`, but the descriptor
that systemd holds keeps the carrier on. `open_port` finds no device, drops the stored descriptor and creates a new device. An inherited
descriptor needs no search by marks.

**Fix:** The recorded namespace of [guest-device-with-foreign-mark](guest-device-with-foreign-mark.md) identifies the device, so one without
the second mark need no longer be closed.

**Cost:** None.

**Tests:** `tests/regression/devices/upgraded-moved-tap-restart.py`.
