# `overlayd status` fails now and then

Status: mitigated, with no test. Severity 3. Several independent model testers saw it once each.

**How it showed:** "no message on admin.sock within 5000 ms", twice at the same step of an adoption test: just after a guest's port was identified, on a machine on which other tests created and deleted devices.

**Cause (not traced):** The main thread answers the request, and also makes the netlink calls that attach a port. Each takes the kernel's RTNL lock, for which waits of 2.9 s were measured on that machine.

**Change:** The client waits 15 s. A daemon that really hangs is reported that much later.
