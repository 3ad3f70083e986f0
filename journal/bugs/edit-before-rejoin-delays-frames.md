# An edit holds the frames of a rebooted host until it has rejoined

Status: open. Severity 3. Found by a chance failure of `test_only_a_current_disk_forwards_after_a_reboot`.

**How it showed:** all hosts had rebooted without a controller. It returned, and a network was removed before they had all rejoined. Six frames of another network took up to 421 ms, which breaks P7. None was lost.

**Cause:** a witness that had the edit objected to the provisional tables of a host that did not have it yet, and that blocks the pair until the host has applied the controller's tables.
The log shows one such objection. The rest of the delay was probably the removal of a TAP device, which precedes the end of the block.

**Not tried:** ending the block once the obsolete ports are detached, and blocking only the networks whose tables differ.

**Test:** none yet. The test above is about restored disks, and now waits for the hosts to rejoin before its edit.
