# Too-big events waited for the control thread's netlink calls

Status: fixed. Severity 2. Found by a model tester's recorded promise check, in seed 770013.

**How it showed:** during a machine-wide stall, no host published a too-big event for 11 s while frames flowed. Two hosts were killed with theirs unpublished.

**Cause:** the control thread formatted and wrote the events. It also makes the netlink calls, which wait for the kernel's RTNL lock. The seed was not traced,
but stopping that thread alone has the same effect.

**Fix:** the event stream has its own thread. It shares only the VMs' names with the control thread, under a mutex that is held for no system call.
The old process of a handover joins the thread before the freeze, so the pause is no longer.

**Not chosen:** moving the netlink calls to another thread. They are spread over the ports, the isolation tables and the adopted bridges, which all share the tables.

**Test:** `test_event_does_not_wait_for_the_control_thread` in `tests/daemon/test_devices.py`.
