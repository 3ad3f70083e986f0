# Frames wait 2 s if their receiver is adopted while VXLAN is filtered

Status: fixed for frames that are over 2 s old, and open for newer ones. Found by the simulation, as "P7 uncontained delay". The held frames arrive, in order.

**Trigger:** The underlay drops VXLAN to an unmanaged host, a managed host sends to it, and the host is then adopted. Geneve works from
then on, but the lanes that have just sent VXLAN hold their frames until 2 s after their last one.

**Cause:** Frames to an unmanaged host cannot be sent again, because its kernel reports no deliveries. A path that may hold such a frame gets
2 s to answer before it is fenced (`Path::get_fence_time`), and the sender cannot tell a filtered path from a slow one.

**Considered, not built:** An earlier fence discards the frames of a path that is only slow, which turns this delay into loss. Copies do not help: the new
overlayd does not know which frames its kernel delivered, so sending them again would repeat some.

**Attempt, not kept:** fencing at once while the whole format is unreachable. Seeds 25, 7116177 and 7143659 then pass, as do the datapath tests and
2,800 directed seeds. But the simulated kernel stops 2 s before `overlayd` starts. After a real take-over the receiver refuses that fence for 2 s
(`FenceHandler::fence_paths`), so only the simulation would gain. Elsewhere the rule would discard frames without copies whenever a whole format is slow.
A fix needs the classifier to record each path's last frame before the take-over, and the sender to keep copies for an unmanaged host.

**Partial fix:** the wait counted from the path's last frame, although only the frames without copies matter. It now ends when those are 2 s old. 1,500 seeds with `--faults filter` then passed.
The wait after a real take-over remains, and the simulation allows it only with `--share-kernel-port`.

**Test:** `simulation_adoption_beside_filter` fails on any late frame.
