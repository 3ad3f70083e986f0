# A reused TAP device keeps its tags while overlayd is down

Status: fixed. Severity 1. Found by a developer.

**Observed:** A persistent TAP device keeps its programs and its slot when its domain ends. While `overlayd` was down, and otherwise for up to 1 s, the device's next guest
exchanged the frames that the previous one's tags allowed.

**Cause:** Only `overlayd` compared the count of the device's carrier changes with the recorded one, and Linux announces a carrier up to 1 s late.

**Fix:** The libvirt hook makes that comparison before a domain starts and after one has stopped, and the agent at each change of a domain. If `overlayd` runs, they remove the
port's outdated mark, which Linux announces at once, and wait for it to block the port. Otherwise they clear the slot themselves. Only a libvirt domain has such tags.

The first version cleared only the slot. A restarted `overlayd` then gave the new guest 304 queued frames for the old one, because it delivers them before it binds the ports. The relay now loses its slot too.

These ways without a process were rejected without being built:

| Way | Why not |
|---|---|
| The classifier reads the carrier count | That needs helpers which only programs under the GPL may call |
| The classifier compares the socket cookie of the guest's frames | It covers no frame toward the guest |
| A bridge entry or a nexthop object that Linux removes at a carrier loss | That follows the same late announcement, which merges a quick close and open |
| An open descriptor that keeps the device busy | The next domain would fail to start |

**Remains:** libvirt runs no hook for `detach-interface` or `attach-interface`. A device that passes between two running domains, with the same MAC address, depends on the agent or on `overlayd`.

**Test:** `discovery_faults_reused_tap_device_gets_no_frame_while_overlayd_is_down`. Its case with a running `overlayd` also passed before the fix, so no test shows the delay of 1 s.
