# A host on a restored disk reaches unmanaged, 0.3.0 or equally outdated peers from its old tables

Status: fixed. Severity 1. The rest of [K9](k9-restored-disk-reused-vni.md), found by a model tester who read its fix.

**Observed:** after outdated witnesses had confirmed its tables, a host sent an unmanaged peer frames of a removed network whose VNI had been reused. The last
left 525 to 546 ms after a current witness was in reach.

**Cause:** such a peer cannot judge the host's tables, and after an objection the host went on forwarding for 500 ms. A peer that was outdated too was asked only once.

**Fix:** an objection suspends forwarding at once, if the objecting peer has a conflict or the tables have a peer that cannot judge them. Frames wait in the
devices until the controller's tables arrive. A peer with provisional tables is asked again every 100 ms while the two exchange messages.

**Cost:** on a host with such a peer, a harmless edit before it has rejoined holds all its frames until then.

**Fix for restored files:** the state file holds the birth time of the inode that it was written to. `cp`, `tar` and `rsync` put the content into another inode, while a
power loss, `chown` and `touch` keep it. A rebooted host with such a file and an unmanaged peer waits for a controller. The leak fell from 897 frames to 0, and a host
on its own disk forwards as before.

**Cost:** a host with an unmanaged peer whose current state file was copied to a new disk also needs a controller for its first start, or the runbook's `cp`.

**Not covered:** a disk image or file system snapshot, a file of 0.3.0, and a file system without birth times. Peers of 0.3.0 are not covered either, because the
tables do not say which release a peer runs.

**Why an image cannot be fixed:** until a current witness answers, the host's disk and all that it hears are the same as after a power loss of it and its witnesses on current
disks. A kernel knows no network names. So a host that sent nothing here would also send nothing there, until a controller returns, which breaks P6. It asks every 100 ms, and
a shorter interval would shrink only the last part of that time.

**Attempt:** a build in which a host with provisional tables and an unmanaged peer held its frames until a controller's tables arrived. The leak fell from 893 frames to 0. But after a power loss
of all three hosts on current disks, without a controller, the unmanaged peer got 0 frames in 4 s instead of 1,988. That breaks P6, and the runbook's promise that hosts forward across restarts
without controllers. The build lacked a release by a witness with current tables, which changes neither run: every witness in reach had rebooted. It was not kept.

**Rejected without an attempt:** never reusing a VNI. The operator chooses VNIs, which must match the kernel hosts', and 0.3.0 accepts one again after its quarantine, so inventories that it accepts would be refused.
A removed VM's address on the unmanaged host would leak in the same way.

**Tests:** `restored-disk-forwards-after-objection.py` in `tests/regression/record`, and `tests/datapath/witness_watch_test.cc`.
`restored-file-reaches-unmanaged-peer.py` and `tests/daemon/test_reboot.py` restore files.
`restored-disk-reaches-unmanaged-peer.py` restores the inodes too.

**In 0.5.0:** every rebooted host with an unmanaged peer waits for a controller, which is the attempt above. P2 outranks P6. The birth time is deleted. See [unconfirmed-state.md](../unconfirmed-state.md).
