# A port in an operator's device group passes the bridge filter with a deleted port's ifindex

Status: open. Severity 1. Found by a developer.

**Trigger:** while `overlayd` is down, a port of an adopted bridge is deleted, and another is created with its ifindex in a device group other than the default one.

**Observed:** the new port receives the bridge's broadcasts.

**Cause:** the filter proves a port's attachment by its device group, which ends with the device. `overlayd` leaves an operator's group alone, because firewalls match on it, and knows such a port only by its ifindex.

**Options, none built:** a set keyed by ifindex and group still admits a successor in the same group, and blocks a running port whose group is changed. Refusing such ports at `take-over` closes it, but cuts them off on the hosts that an earlier release has adopted.

**Test:** `test_new_port_with_a_reused_ifindex_is_blocked_while_overlayd_is_down[7]`, an expected failure.
