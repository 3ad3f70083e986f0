# A TAP device in its guest's namespace is cut off for good by a restart of overlayd

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Trigger:** `ip link set tap1 netns GUEST`, and later any restart of `overlayd`: SIGTERM, a crash, a change of `workers`, or a
return to 0.2.0. A handover keeps the descriptor and works.

**Observed:** 0 of 20 pings are answered 10 s after the restart, in 3 of 3 runs. The guest's `tap1` stays `NO-CARRIER`.
`overlayd` has created a second `tap1` in the host's namespace and delivers the VM's frames to it. Neither `overlayd status` nor
`overlayctl status` shows an error. Every guest of the host that is attached in this way is affected at once.

**Cause:** src/io/tap/port.cc:249 looks the name up only in the daemon's namespace, takes the device for missing, and creates a
new one. Nothing records that the device exists elsewhere, although `StackIsolation::isolate_device` sees the move
(`find_local_name` returns "").

**Fix:** A starting host looks for a missing device by its marks, under other names and in every namespace that has an ID in its own. It
attaches there with `setns`. The shipped unit may not do that, so `overlayd` also gives systemd the descriptor of each moved device
(`FDSTORE`). If neither works, the port fails with the remedy, and no second device is created.

**Not chosen, or wrong at first:** Granting `CAP_SYS_ADMIN` to every host. Storing every TAP descriptor, with which an earlier release could not attach after a downgrade.

**Cost:** The unit has `FileDescriptorStoreMax=`. systemd drops the descriptors at `systemctl stop`, though not at a restart, and gets one up to a second after the move.

**Tests:** `tests/regression/devices/moved-tap-restart.py`, and `tests/daemon/test_port_identity.py`, which plays systemd's part itself.
