# A port that was off its bridge at a hand-back later passes the bridge filter

Status: fixed. Severity 1. Found by an independent tester.

**Trigger:** a port leaves its bridge while `overlayd` is down, and the host is handed back. After the next take-over, the port joins another tenant's bridge while `overlayd` is down.

**Observed:** it received 20 of that tenant's 20 broadcasts. A new port received none.

**Cause:** the hand-back detached the programs of every device, but reset the device group only of bridge ports. The filter takes group 20310 as evidence of the programs.

**Fix:** it resets that group on every device.

A hand-back by release 0.4.0, or beside a paused device keeper, leaves the group on all ports. So a take-over also resets it, on every device that is not about to get the programs.

**Test:** `test_port_that_was_off_its_bridge_at_a_hand_back_is_blocked_like_a_new_one`.
