# `vm add` on an exempt host makes a live `overlayd-geneve` exit with status 3

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** a host is handed over to `overlayd-geneve` while it is cut off from the controllers. Before it rejoins,
a VM of one of its networks is added on an exempt host.

**Observed:** the live process exits 3 as it rejoins, and every frame is lost.

**Cause:** `overlayd` exited whenever a controller refused its build.

**Fix:** only a starting host exits. A live one forwards, shows the refusal as its error and counts as absent.

**Cost:** it gets no tables until it is handed over to `overlayd`, or the VM is removed.

**Test:** `tests/regression/operator/exempt-vm-ends-geneve-host.py`, and `tests/daemon/test_controller_stream.py`.
