# A reused TAP device keeps its tags while overlayd is down

**Test:** `discovery_faults_reused_tap_device_gets_no_frame_while_overlayd_is_down`, an expected failure.

A persistent TAP device keeps its programs and its slot when its domain ends. Only `overlayd` compares the count of its carrier changes with the recorded one.
While it is down, the device's next guest exchanges frames with the local guests that the previous one's tags allowed.

The classifier cannot compare the count itself, because `__sk_buff` does not have it.
