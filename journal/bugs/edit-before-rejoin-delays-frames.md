# An edit holds the frames of a rebooted host until it has rejoined

Status: fixed. Severity 3. Found by a chance failure of `test_only_a_current_disk_forwards_after_a_reboot`.

**How it showed:** all hosts had rebooted without a controller. It returned, and a network was removed before they had all rejoined. Six frames of another network took up to 421 ms, which breaks P7. None was lost.

**Cause:** a witness that had the edit objected to the provisional tables of a host that did not have it yet, and that blocked the pair until the host had applied the controller's tables.
The rest of the delay was probably the removal of a TAP device, which precedes the end of the block.

**Fix:** the request lists the host's VMs in the networks that the two share. The objection blocks the pair only if the peer has one of those VNIs under
another name, or one of those VMs with other tags. A removed network or VM is no conflict, because the peer drops its frames.

**Rejected:** ending the block before the devices are removed would forward from the old tables meanwhile.

**Cost:** a request takes up to 1 KiB, and both hosts scan their tables for it. With over 55 such VMs, any change to them still blocks the pair. A host with
[a peer that cannot judge its tables](restored-disk-reaches-unmanaged-peer.md) holds all frames, because it cannot tell an edit from a restored disk.

**Tests:** `tests/datapath/witness_watch_test.cc`. The test above no longer waits for the rejoin before its edit.
