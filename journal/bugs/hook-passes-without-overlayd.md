# After a reboot, the libvirt hook lets domains start while overlayd has never run

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** after a reboot without `overlayd`, the hook exited 0, and 20 of 20 denied frames passed between two guests.

**Cause:** the hook reached the adoption record only through a link that a running `overlayd` creates.

**Fix:** without the link it takes the state directory from `overlayd`'s configuration (`--config`), or else looks in the default
one. If it cannot tell, it cancels a domain that has an interface on a VXLAN bridge.

**Cost:** a hook with its own `--runtime-directory` also needs `--config` on an unmanaged host where `overlayd` has not run.

**Tests:** `tests/regression/adoption/hook-passes-without-overlayd.py`,
`test_hand_back_and_the_hook_find_the_record_through_the_configuration`.
