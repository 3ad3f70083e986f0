# A move loses frames from an unmanaged host that runs an idle overlayd

Status: fixed. Severity 1. Found by an independent model tester. 8 to 16 frames were lost in each of three seeds, with no fault.

**Cause.** Before its `take-over`, a host runs an `overlayd` that carries no frame. It still asked the new host for the grant of its VMs' routes. The new host
took that for a drain, although the kernel went on sending to the old host, and retired the old host 10 ms after the arrival instead of 6 s. What the old host
queued after the last pull was lost. The regression scripts start no `overlayd` on their unmanaged hosts, and so missed it.

**Fix.** `Arrival` ignores the grants of a source on an unmanaged host. The request stays, because a host forwards with `overlayd` shortly before the tables call it managed.

**The 6,295 `wrong_tag` findings were the checker's error.** They were the frames that the old host then relayed in Geneve. A kernel's frame has no tags, the receiver applies
those of the inventory as it does to a direct one, and adding them would make a full-size frame too large. The checker now expects exactly no tags on such a frame.

**Tests.** `scenarios/move-beside-unmanaged-sender.toml`, `scenarios/move-beside-host-without-agent.toml` for the relayed frames, and `AGrantForItsIdleOverlaydRetiresNoHost`.
